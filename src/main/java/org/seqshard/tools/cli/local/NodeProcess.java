package org.seqshard.tools.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.seqshard.common.OwnerOnly;

/** The process of one node of a local cluster, which outlives the command that started it. */
record NodeProcess(ClusterFolder cluster, int index) {
  /** Job control gives the node a process group of its own, out of reach of the terminal's keys. */
  private static final String DETACH =
      "set -m; umask 077; nohup \"$@\" </dev/null >>\"$0\" 2>&1 & echo $!";

  private static final int LOG_LINES_SHOWN = 5;

  Path folder() {
    return cluster.path().resolve("node-" + index);
  }

  Path log() {
    return cluster.path().resolve("node-" + index + ".log");
  }

  private Path pidFile() {
    return cluster.path().resolve("node-" + index + ".pid");
  }

  /** Marks the process, since its id alone may have passed to another since it died. */
  private String mark() throws IOException {
    return "-Dseqshard.node=" + cluster.path().toRealPath().resolve("node-" + index);
  }

  Optional<ProcessHandle> running() {
    try {
      String mark = mark() + " ";
      return process(Files.readString(pidFile()))
          .filter(process -> process.info().commandLine().orElse("").contains(mark));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void start(int cores, List<String> nodeArguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("bash", "-c", DETACH, log().toString()));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(mark());
    command.addAll(jvmOptions("all"));
    command.addAll(jvmOptions("node"));
    command.add("-XX:ActiveProcessorCount=" + cores);
    Optional.ofNullable(System.getProperty("seqshard.nodeCache"))
        .ifPresent(cache -> command.add("-XX:AOTCache=" + cache));
    command.addAll(
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToList(System.getenv().getOrDefault("SEQSHARD_JAVA_OPTIONS", "")));
    command.addAll(
        List.of(
            "-cp", System.getProperty("java.class.path"), "org.seqshard.tools.cli.Main", "node"));
    command.add("--dir=" + folder());
    command.addAll(nodeArguments);
    Process shell = new ProcessBuilder(command).start();
    try (var pid = shell.getInputStream()) {
      remember(new String(pid.readAllBytes(), UTF_8));
    }
  }

  /** No command could find the node without its id, so it must not go on. */
  private void remember(String pid) throws IOException {
    try {
      OwnerOnly.write(pidFile(), pid);
    } catch (IOException e) {
      process(pid).ifPresent(ProcessHandle::destroyForcibly);
      throw e;
    }
  }

  private static Optional<ProcessHandle> process(String pid) {
    return Optional.ofNullable(Longs.tryParse(pid.strip())).flatMap(ProcessHandle::of);
  }

  private static List<String> jvmOptions(String kind) throws IOException {
    return Resources.readLines(Resources.getResource("jvm/" + kind + ".options"), UTF_8).stream()
        .filter(line -> line.startsWith("-"))
        .toList();
  }

  void forget() throws IOException {
    Files.deleteIfExists(pidFile());
  }

  String endOfLog() throws IOException {
    List<String> lines = new String(Files.readAllBytes(log()), UTF_8).lines().toList();
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
  }
}
