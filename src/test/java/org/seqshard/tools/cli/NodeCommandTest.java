package org.seqshard.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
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

  /** The empty hosts file takes the place of every name service. */
  @ParameterizedTest
  @ValueSource(strings = {"--host=db1", "--bind=db1"})
  void failedLookUpIsNoMistakeInTheOptions(String option, @TempDir Path folder)
      throws IOException, InterruptedException {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + Files.createFile(folder.resolve("hosts")),
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName(),
                "node",
                "--dir=" + folder.resolve("node"),
                option)
            .redirectErrorStream(true)
            .start();

    String said = new String(node.getInputStream().readAllBytes(), UTF_8);

    assertEquals(ExitCode.UNAVAILABLE, node.waitFor(), said);
    assertTrue(said.contains("db1"), said);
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
