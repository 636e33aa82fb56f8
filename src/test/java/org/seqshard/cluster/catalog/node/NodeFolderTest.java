package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFolderTest {
  @Test
  void damagedIdentityIsReplacedForGood(@TempDir Path folder) throws IOException {
    var _ = new NodeFolder(folder);
    Files.writeString(folder.resolve("identity"), "damaged");

    long drawn = new NodeFolder(folder).identity();

    assertEquals(drawn, new NodeFolder(folder).identity());
  }

  @Test
  void startDeletesTheCatalogThatACrashLeftHalfSaved(@TempDir Path folder) throws IOException {
    Path draft = Files.writeString(folder.resolve(".draft123"), "a purged sample's name");

    var _ = new NodeFolder(folder);

    assertFalse(Files.exists(draft));
  }
}
