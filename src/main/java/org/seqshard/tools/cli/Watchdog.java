package org.seqshard.tools.cli;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.takeUninterruptibly;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Supplier;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Security;
import org.seqshard.ingest.transfer.Stalls;
import org.seqshard.server.Node;
import org.slf4j.LoggerFactory;

/**
 * Keeps {@code jvm/watchdog.sh} running beside a node, for the hangs that {@link HungDisk} cannot
 * end. A thread that waits for a mapped page reaches no safepoint, so the JVM cannot halt, and its
 * next collection stops every Java thread. Thread-safe.
 */
final class Watchdog {
  private static final String SECRET = "SEQSHARD_WATCHDOG_SECRET";
  private static final Duration RESTART_AFTER = Duration.ofMinutes(1);

  /** The question is the first call of a cold JVM. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final BlockingQueue<Integer> beats = new ArrayBlockingQueue<>(1);

  /** The script's question: exits with 0 if most of these nodes have working disks. */
  static void main(String[] nodes) {
    var peers = new Peers(new Security(requireNonNull(System.getenv(SECRET))));
    System.exit(Stalls.mostWork(peers, List.of(nodes), PATIENCE) ? ExitCode.OK : ExitCode.FAILED);
  }

  /** Due every second, with the seconds of the limit that the disk has used up. Never waits. */
  void beat(int usedSeconds) {
    var _ = beats.offer(usedSeconds);
  }

  void start(int seconds, String secret, Supplier<List<String>> others) {
    Thread.ofPlatform().daemon().name("watchdog").start(() -> keepFed(seconds, secret, others));
  }

  private void keepFed(int seconds, String secret, Supplier<List<String>> others) {
    while (true) {
      try (Writer script = launch(seconds, secret).outputWriter(UTF_8)) {
        while (true) {
          int used = takeUninterruptibly(beats);
          script.append(used + " " + String.join(" ", others.get()) + "\n").flush();
        }
      } catch (IOException | RuntimeException e) {
        // First, since a signal that stops the node may have reached the script too.
        sleepUninterruptibly(RESTART_AFTER);
        LoggerFactory.getLogger(Node.class).warn("Starting the watchdog again", e);
      }
    }
  }

  private static Process launch(int seconds, String secret) throws IOException {
    var command =
        new ProcessBuilder(
            "bash",
            "-c",
            "eval \"$SEQSHARD_WATCHDOG\"",
            "watchdog",
            String.valueOf(seconds),
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            Watchdog.class.getName());
    String script = Resources.toString(Resources.getResource("jvm/watchdog.sh"), UTF_8);
    command.environment().put("SEQSHARD_WATCHDOG", script);
    command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    command.environment().put(SECRET, secret);
    return command.redirectOutput(Redirect.DISCARD).redirectError(Redirect.INHERIT).start();
  }
}
