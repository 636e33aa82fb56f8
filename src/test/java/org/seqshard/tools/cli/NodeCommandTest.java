package org.seqshard.tools.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.cli.local.Ports;
import picocli.CommandLine;

class NodeCommandTest {
  @ParameterizedTest
  @ValueSource(strings = {"--host=db_1", "--join=db_1:7401"})
  void nameThatNoUrlCanHoldIsRefusedBeforeAnythingIsMade(String option, @TempDir Path folder) {
    Path dir = folder.resolve("node");
    var command =
        CommandLine.populateCommand(new NodeCommand(), "--create", "--dir=" + dir, option);

    var refusal = assertThrows(SeqshardException.class, command::call);

    assertEquals(ErrorCode.BAD_INPUT, refusal.code());
    assertTrue(refusal.getMessage().contains("letters, digits, hyphens"), refusal.getMessage());
    assertFalse(Files.exists(dir));
  }

  @Test
  void firstStartThatFailsLeavesNoMarkOfAFounding(@TempDir Path folder) throws IOException {
    Path tokens = folder.resolve("tokens");
    int port = Ports.freeBlock(2);
    try (var _ = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
      var command =
          CommandLine.populateCommand(
              new NodeCommand(),
              "--create",
              "--dir=" + folder.resolve("node"),
              "--port=" + port,
              "--token-file=" + tokens.resolve("token"));

      assertThrows(SeqshardException.class, command::call);
    }

    try (var files = Files.list(tokens)) {
      assertEquals(List.of(tokens.resolve("token")), files.toList());
    }
  }
}
