package org.seqshard.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.net.OwnDisk;
import org.seqshard.common.ChildJvm;
import org.seqshard.index.store.DiskWatch;
import org.seqshard.server.TestCluster;

class HungDiskTest {
  @TempDir Path folder;

  /** A process whose probe is a pipe that nobody reads, and so hangs. */
  static final class Victim {
    private Victim() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Path probe = Path.of(arguments[0]);
      var own = new OwnDisk();
      own.beginComparison(Duration.ZERO);
      HungDisk.watch(
          DiskWatch.of(probe, 2), probe, own, () -> System.out.println("hung up"), new Watchdog());
      System.out.println();
      var _ = System.in.read();
      own.setSilenceShared(false);
      Thread.sleep(300_000);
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

  @Test
  void nodeHangsUpOnItsClientsAndEndsIfAWriteHangs() throws IOException, InterruptedException {
    String probe = folder.resolve("probe").toString();
    assertEquals(0, new ProcessBuilder("mkfifo", probe).start().waitFor());
    Process victim = ChildJvm.start("-XX:+UseSerialGC", Victim.class, probe);
    try {
      assertEquals('\n', victim.getInputStream().read());
      assertFalse(victim.waitFor(8, TimeUnit.SECONDS), "while it cannot compare its disk");
      victim.getOutputStream().close();
      assertTrue(victim.waitFor(120, TimeUnit.SECONDS));
      assertEquals(ExitCode.FAILED, victim.exitValue());
      assertEquals("hung up", victim.inputReader(UTF_8).readLine());
    } finally {
      victim.destroyForcibly();
    }
  }
}
