package org.seqshard.tools.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.cluster.net.OwnDisk;
import org.seqshard.common.ChildJvm;
import org.seqshard.index.store.DiskWatch;
import org.seqshard.server.TestCluster;

class HungDiskTest {
  @TempDir Path folder;

  /** A process whose probe is a pipe that nobody reads, and so hangs. */
  static final class Victim {
    private Victim() {}

    @SuppressWarnings("restricted")
    public static void main(String[] arguments) throws Throwable {
      Path probe = Path.of(arguments[0]);
      // Like a wait for a mapped page, a critical call keeps the JVM from its next safepoint.
      boolean reading = arguments[1].equals("read");
      var linker = Linker.nativeLinker();
      MethodHandle sleep =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("sleep"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT),
              reading ? new Linker.Option[] {Linker.Option.critical(false)} : new Linker.Option[0]);
      var _ = (int) sleep.invokeExact(0);
      var _ =
          Executors.newSingleThreadScheduledExecutor()
              .scheduleWithFixedDelay(System::gc, 0, 100, TimeUnit.MILLISECONDS);
      var own = new OwnDisk();
      boolean comparing = arguments[1].equals("write, uncompared");
      if (comparing) {
        own.beginComparison(Duration.ZERO);
      }
      HungDisk.watch(DiskWatch.of(probe, 2), probe, own, () -> System.out.println("hung up"));
      System.out.println();
      if (comparing) {
        var _ = System.in.read();
        own.setSilenceShared(false);
      }
      var _ = (int) sleep.invokeExact(300);
    }
  }

  @Test
  void nodeHangsUpOnItsClientsAndEndsIfAWriteHangs() throws IOException, InterruptedException {
    assertEnds("write", 120);
  }

  @Test
  @ExpectedToFail("journal/bugs/kb9-hung-read-keeps-node-alive.md")
  void nodeEndsIfAReadHangs() throws IOException, InterruptedException {
    assertEnds("read", 8);
  }

  @Test
  void nodeWaitsWhileItCannotCompareItsDisk() throws IOException, InterruptedException {
    Process victim = start("write, uncompared");
    try {
      assertEquals('\n', victim.getInputStream().read());
      assertFalse(victim.waitFor(8, TimeUnit.SECONDS));

      victim.getOutputStream().close();
      assertHangsUpAndEnds(victim, 120);
    } finally {
      victim.destroyForcibly();
    }
  }

  @Test
  void nodeThatHasHungUpRefusesConnections() throws IOException {
    try (var cluster = new TestCluster(folder, 1)) {
      int port = cluster.url(0).getPort();
      new Socket(InetAddress.getLoopbackAddress(), port).close();

      cluster.node(0).hangUp();

      assertThrows(
          ConnectException.class, () -> new Socket(InetAddress.getLoopbackAddress(), port).close());
    }
  }

  private Process start(String hanging) throws IOException, InterruptedException {
    String probe = folder.resolve("probe").toString();
    assertEquals(0, new ProcessBuilder("mkfifo", probe).start().waitFor());
    return ChildJvm.start("-XX:+UseSerialGC", Victim.class, probe, hanging);
  }

  private void assertEnds(String hanging, int seconds) throws IOException, InterruptedException {
    Process victim = start(hanging);
    try {
      assertEquals('\n', victim.getInputStream().read());
      assertHangsUpAndEnds(victim, seconds);
    } finally {
      victim.destroyForcibly();
    }
  }

  private static void assertHangsUpAndEnds(Process victim, int seconds)
      throws IOException, InterruptedException {
    assertTrue(victim.waitFor(seconds, TimeUnit.SECONDS));
    assertEquals(ExitCode.FAILED, victim.exitValue());
    assertEquals("hung up", victim.inputReader(UTF_8).readLine());
  }
}
