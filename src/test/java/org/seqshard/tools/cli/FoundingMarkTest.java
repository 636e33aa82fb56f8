package org.seqshard.tools.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundingMarkTest {
  @Test
  void markThatCannotBeReadLeavesTheSeeds(@TempDir Path folder) throws IOException {
    Files.createDirectory(folder.resolve("token.founded-db1-7401"));

    var mark = new FoundingMark(folder.resolve("token"), "db1:7401");

    assertEquals(List.of("db2:7401"), mark.addedTo(List.of("db2:7401")));
  }
}
