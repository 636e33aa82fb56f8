package org.seqshard.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Disk;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.cli.local.Ports;
import picocli.CommandLine;

class NodeCommandTest {
  private static final String SERVES = "serves at";

  private final List<Process> started = new ArrayList<>();

  /** The empty hosts file takes the place of every name service. */
  private Process start(Path folder, String... options) throws IOException {
    var command =
        Lists.newArrayList(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-Djdk.net.hosts.file=" + Files.writeString(folder.resolve("hosts"), ""),
            "--class-path=" + System.getProperty("java.class.path"),
            Main.class.getName(),
            "node");
    command.addAll(List.of(options));
    started.add(new ProcessBuilder(command).redirectErrorStream(true).start());
    return started.getLast();
  }

  @AfterEach
  void killAll() {
    started.forEach(node -> node.destroyForcibly().onExit().join());
  }

  private static String firstLine(Process node, String pattern) {
    return node.inputReader()
        .lines()
        .filter(Pattern.compile(pattern).asPredicate())
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({"true, token", "false, token", "false, secret"})
  void founderWithoutSeedsWaitsForTheVotersOfItsMark(
      boolean emptied, String marked, @TempDir Path folder) throws IOException {
    int port = Ports.freeBlock(4);
    Path dir = folder.resolve("founder");
    Path copy = Files.createDirectory(folder.resolve("copy"));
    String secret = "--secret-file=" + folder.resolve("secret");
    String[] founder = {
      "--create",
      "--copies=1",
      "--dir=" + dir,
      "--port=" + port,
      marked.equals("token") ? "--token-file=" + folder.resolve("token") : "--host=127.0.0.1",
      // As when all nodes share one list.
      emptied ? "--zone=" : "--join=127.0.0.1:" + (port + 1),
      secret
    };
    String[] other = {
      "--join=127.0.0.1:" + (port + 1),
      "--dir=" + folder.resolve("other"),
      "--port=" + (port + 2),
      secret
    };
    if (!emptied) {
      firstLine(start(folder, founder), SERVES);
      killAll();
      FileUtils.copyDirectory(dir.toFile(), copy.toFile());
    }
    firstLine(start(folder, founder), SERVES);
    firstLine(start(folder, other), SERVES);
    File mark = folder.resolve(marked + ".founded-127.0.0.1-" + (port + 1)).toFile();
    var _ = Patience.await(Duration.ofSeconds(60), () -> mark.length() > 0);
    killAll();
    Disk.delete(dir);
    Files.move(copy, dir);

    Process again = start(folder, founder);
    String said = firstLine(again, SERVES + "|WARN.*127.0.0.1:" + (port + 3));
    assertFalse(said.contains(SERVES), said);
    start(folder, other);
    firstLine(again, SERVES);
  }

  @Test
  void emptyNodeThatIsToldWhomToJoinDoesNotAskTheVotersOfItsMark(@TempDir Path folder)
      throws IOException {
    int port = Ports.freeBlock(6);
    String oldVoter = "127.0.0.1:" + (port + 3);
    String told = "127.0.0.1:" + (port + 5);
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(40));
    Files.writeString(folder.resolve("secret.founded-127.0.0.1-" + (port + 1)), oldVoter);

    Process node =
        start(
            folder,
            "--dir=" + folder.resolve("node"),
            "--port=" + port,
            "--secret-file=" + secret,
            "--join=" + told);

    String said = firstLine(node, oldVoter + "|WARN.*" + told);
    assertFalse(said.contains(oldVoter), said);
  }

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

  @ParameterizedTest
  @ValueSource(strings = {"--host=db1", "--bind=db1"})
  void failedLookUpIsNoMistakeInTheOptions(String option, @TempDir Path folder)
      throws IOException, InterruptedException {
    Process node = start(folder, "--dir=" + folder.resolve("node"), option);

    String said = new String(node.getInputStream().readAllBytes(), UTF_8);

    assertEquals(ExitCode.UNAVAILABLE, node.waitFor(), said);
    assertTrue(said.contains("db1"), said);
  }

  /** A link to itself fails a look-up as a failing disk does. */
  @ParameterizedTest
  @ValueSource(strings = {"--create", "--recover"})
  void secretThatCannotBeLookedUpIsNotTakenForMissing(String option, @TempDir Path folder)
      throws IOException {
    Path secret = Files.createSymbolicLink(folder.resolve("secret"), Path.of("secret"));
    try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String port = "--peer-port=" + taken.getLocalPort();

      assertEquals(ExitCode.FAILED, Main.run("node", option, "--dir=" + folder, port));
    }
    assertTrue(Files.isSymbolicLink(secret));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void founderMakesNoSecretBesideASeedThatRuns(boolean marked, @TempDir Path folder)
      throws IOException {
    try (var seed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String other = "127.0.0.1:" + seed.getLocalPort();
      Files.writeString(folder.resolve("token.founded-127.0.0.1-" + taken.getLocalPort()), other);
      int exitCode =
          Main.run(
              "node",
              "--create",
              "--dir=" + folder,
              "--peer-port=" + taken.getLocalPort(),
              marked ? "--token-file=" + folder.resolve("token") : "--join=" + other);

      assertEquals(ExitCode.BAD_REQUEST, exitCode);
    }
    assertFalse(Files.exists(folder.resolve("secret")));
    assertFalse(Files.exists(folder.resolve("token")));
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
