package org.seqshard.tools.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingMarkTest {
  @ParameterizedTest
  @ValueSource(strings = {"secret", "new/secret"})
  void markIsFoundByEitherFileAlone(String secretName, @TempDir Path root) throws IOException {
    Path token = root.resolve("token");
    Path secret = root.resolve(secretName);

    var marks = FoundingMark.beside(token, secret, "db1:7401").toList();
    Files.createDirectories(root.resolve("new"));
    marks.forEach(FoundingMark::make);

    assertTrue(FoundingMark.beside(token, null, "db1:7401").anyMatch(FoundingMark::exists));
    assertTrue(FoundingMark.beside(null, secret, "db1:7401").anyMatch(FoundingMark::exists));
  }

  @Test
  void markThatCannotBeReadLeavesTheSeeds(@TempDir Path folder) throws IOException {
    Files.createDirectory(folder.resolve("token.founded-db1-7401"));

    var mark = new FoundingMark(folder.resolve("token"), "db1:7401");

    assertEquals(List.of(), mark.besides(List.of("db2:7401")));
  }
}
