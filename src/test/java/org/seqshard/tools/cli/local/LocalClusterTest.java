package org.seqshard.tools.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ChildJvm;
import org.seqshard.common.Disk;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.cli.Main;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.MockNode;

class LocalClusterTest {
  @TempDir Path home;

  /** In a process of its own, which notes the cluster as the last one in this home. */
  private int tryUp(Path dir, String option) throws IOException, InterruptedException {
    return ChildJvm.start("-Duser.home=" + home, Main.class, "up", "--dir=" + dir, option)
        .waitFor();
  }

  private void up(Path dir, String option) throws IOException, InterruptedException {
    assertEquals(0, tryUp(dir, option));
  }

  private static void down(Path dir) throws IOException {
    try (var cluster = new LocalCluster(new ClusterFolder(dir))) {
      cluster.down();
    }
  }

  @Test
  void restartRefusesNodesOfAnEarlierRelease(@TempDir Path dir) throws IOException {
    var old = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    old.createContext(
        "/v1/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(Json.write(Map.of("index", 7, "problems", List.of())));
          }
        });
    MockNode.greeting(old).start();
    var folder = new ClusterFolder(dir);
    folder.save(new LocalLayout(old.getAddress().getPort(), List.of(1), true));
    Files.writeString(folder.tokenFile(), "token");

    try (var cluster = new LocalCluster(folder)) {
      var refusal = assertThrows(SeqshardException.class, () -> cluster.restart(null, _ -> {}));

      assertTrue(refusal.getMessage().contains("seqshard down"), refusal::getMessage);
    } finally {
      old.stop(0);
    }
  }

  /** The first is the one that would be given the flag. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void recoveryGoesOnWithoutANodeThatCannotStart(int broken, @TempDir Path dir)
      throws IOException, InterruptedException {
    try {
      up(dir, "--port=" + Ports.freeBlock(12));
      down(dir);
      Disk.delete(dir.resolve("node-" + broken));
      Files.createFile(dir.resolve("node-" + broken));

      assertEquals(4, tryUp(dir, "--recover"));

      var folder = new ClusterFolder(dir);
      try (var client = new Client(folder.urls(), folder.token())) {
        assertEquals(0, client.versions().versions().getLast().version());
      }
    } finally {
      down(dir);
    }
  }

  @Test
  void recoveryIsLeftToTheLastNodeToStartEvenIfTheFirstHasNoFolder(@TempDir Path dir)
      throws IOException, InterruptedException {
    try {
      up(dir, "--port=" + Ports.freeBlock(12));
      down(dir);
      Disk.delete(dir.resolve("node-0"));

      up(dir, "--recover");

      List<ProcessHandle> byStart =
          IntStream.range(0, 3)
              .mapToObj(
                  node -> new NodeProcess(new ClusterFolder(dir), node).running().orElseThrow())
              .sorted(Comparator.comparing(node -> node.info().startInstant().orElseThrow()))
              .toList();
      for (ProcessHandle node : byStart) {
        // The handle cuts a long command line short.
        String command = Files.readString(Path.of("/proc/" + node.pid(), "cmdline"));
        assertEquals(node.equals(byStart.getLast()), command.contains("--recover"));
      }
    } finally {
      down(dir);
    }
  }
}
