package org.seqshard.tools.cli;

import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.Resources;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ChildJvm;
import org.seqshard.common.Patience;
import org.seqshard.server.TestCluster;

class WatchdogTest {
  private static final int LIMIT_SECONDS = 5;

  @TempDir Path folder;

  /**
   * Stands still in a critical call, which keeps the JVM from its next safepoint as a wait for a
   * mapped page does. Like that wait, one for a spawned process that opens a pipe is
   * uninterruptible.
   */
  static final class Victim {
    private Victim() {}

    public static void main(String[] arguments) throws Throwable {
      var watchdog = new Watchdog();
      watchdog.beat(0);
      watchdog.start(LIMIT_SECONDS, arguments[1], () -> List.of(arguments[2]));
      MethodHandle sleep = critical("sleep", JAVA_INT);
      MethodHandle open =
          critical(
              "posix_spawn_file_actions_addopen", ADDRESS, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT);
      MethodHandle spawn =
          critical("posix_spawn", ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS);
      Arena arena = Arena.global();
      var actions = arena.allocate(256, 8);
      var none = arena.allocate(ADDRESS);
      var _ = open.invoke(actions, 0, arena.allocateFrom(arguments[0]), 0, 0);
      var _ = Patience.await(Duration.ofMinutes(1), Victim::isWatched);
      var _ =
          Executors.newSingleThreadScheduledExecutor()
              .scheduleWithFixedDelay(System::gc, 2000, 100, TimeUnit.MILLISECONDS);
      Thread.sleep(1000);
      System.out.println();
      var _ =
          Files.exists(Path.of(arguments[0]))
              ? spawn.invoke(NULL, arena.allocateFrom("/bin/true"), actions, NULL, none, none)
              : sleep.invoke(300);
    }

    private static boolean isWatched() {
      return ProcessHandle.current().children().findAny().isPresent();
    }

    @SuppressWarnings("restricted")
    private static MethodHandle critical(String name, MemoryLayout... parameters) {
      var linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name),
          FunctionDescriptor.of(JAVA_INT, parameters),
          Linker.Option.critical(false));
    }
  }

  private final class Hung implements AutoCloseable {
    final Process process;
    private final List<ProcessHandle> started;

    Hung(TestCluster others, boolean byDisk) throws IOException, InterruptedException {
      String pipe = folder.resolve("pipe").toString();
      if (byDisk) {
        run("mkfifo", pipe);
      }
      Path options = folder.resolve("options");
      Files.writeString(
          options,
          optionsOf("all") + optionsOf("node") + "-XX:ErrorFile=" + folder.resolve("report"));
      process = ChildJvm.start("@" + options, Victim.class, pipe, others.secret(), others.name(0));
      assertEquals('\n', process.getInputStream().read());
      assertTrue(
          Patience.await(
              Duration.ofMinutes(1), () -> process.children().count() == (byDisk ? 2 : 1)));
      started = process.children().toList();
    }

    void assertLivesOn() throws InterruptedException {
      assertFalse(process.waitFor(3 * LIMIT_SECONDS, SECONDS));
    }

    void assertEnds() throws InterruptedException {
      assertTrue(process.waitFor(120, SECONDS));
      assertEquals(ExitCode.FAILED, process.exitValue());
    }

    @Override
    public void close() {
      process.destroyForcibly();
      started.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static String optionsOf(String kind) throws IOException {
    return Resources.toString(
        Resources.getResource("jvm/" + kind + ".options"), StandardCharsets.UTF_8);
  }

  private static void run(String... command) throws IOException, InterruptedException {
    assertEquals(0, new ProcessBuilder(command).start().waitFor());
  }

  @Test
  void nodeEndsIfAReadHangsButNotWhileOtherDisksDoToo() throws IOException, InterruptedException {
    try (var others = new TestCluster(folder, 1)) {
      others.node(0).disk().setSilentSeconds(20);
      try (var node = new Hung(others, true)) {
        node.assertLivesOn();

        others.node(0).disk().setSilentSeconds(0);

        node.assertEnds();
      }
    }
  }

  @Test
  void pausedNodeIsNotEnded() throws IOException, InterruptedException {
    try (var others = new TestCluster(folder, 1);
        var node = new Hung(others, true)) {
      run("bash", "-c", "kill -STOP " + node.process.pid());

      node.assertLivesOn();
      assertFalse(Files.exists(folder.resolve("report")));
    }
  }

  @Test
  void nodeThatStandsStillForNoDiskIsNotEnded() throws IOException, InterruptedException {
    try (var others = new TestCluster(folder, 1);
        var node = new Hung(others, false)) {
      node.assertLivesOn();
    }
  }
}
