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
import org.junit.jupiter.params.provider.CsvSource;

class FoundingMarkTest {
  @ParameterizedTest
  @CsvSource({
    "token, secret, token",
    "node/token, secret, secret",
    "node/token, node/secret, node/token",
    ", new/secret, new/secret"
  })
  void markLiesOutsideTheFolderIfItCan(
      String token, String secret, String marked, @TempDir Path root) throws IOException {
    Path dir = Files.createDirectory(root.resolve("node"));
    Path tokenFile = token == null ? null : root.resolve(token);

    var mark = FoundingMark.of(dir, tokenFile, root.resolve(secret), "db1:7401").orElseThrow();
    Files.createDirectories(root.resolve("new"));
    mark.make();

    assertTrue(Files.exists(root.resolve(marked + ".founded-db1-7401")));
  }

  @Test
  void markThatCannotBeReadLeavesTheSeeds(@TempDir Path folder) throws IOException {
    Files.createDirectory(folder.resolve("token.founded-db1-7401"));

    var mark = new FoundingMark(folder.resolve("token"), "db1:7401");

    assertEquals(List.of("db2:7401"), mark.addedTo(List.of("db2:7401")));
  }
}
