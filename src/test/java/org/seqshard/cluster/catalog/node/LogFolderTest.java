package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.Syncs;

class LogFolderTest {
  @Test
  void noChangeIsDoneBeforeTheFolderOfItsSegmentIsSynced(@TempDir Path root) throws IOException {
    try (var nodes = new Nodes(root, 2)) {
      List<Path> synced = Syncs.during(() -> nodes.commit(0));

      for (String node : List.of("node-0", "node-1")) {
        assertTrue(
            synced.stream()
                .anyMatch(path -> path.startsWith(root.resolve(node)) && path.endsWith("current")),
            synced.toString());
      }
    }
  }

  @Test
  void namesOfTheCatalogsFolderAndOfThoseAboveAreSynced(@TempDir Path temporary)
      throws IOException {
    Path root = temporary.toRealPath();

    List<Path> synced = Syncs.during(() -> new NodeFolder(root.resolve("node/catalog")));

    assertTrue(synced.containsAll(List.of(root.resolve("node"), root)), synced.toString());
  }
}
