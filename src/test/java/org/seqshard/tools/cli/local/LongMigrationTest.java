package org.seqshard.tools.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.RestoreSystemProperties;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.tools.client.MockNode;

/**
 * A stand-in node serves after some looks at its status, and {@code up} gives it no time at all.
 */
@RestoreSystemProperties
class LongMigrationTest {
  private final AtomicInteger looksLeft = new AtomicInteger(3);

  @TempDir Path dir;

  @Test
  void upWaitsForAsLongAsTheMigrationGoesOn() throws IOException {
    upBeside(List.of(ClusterStatus.MIGRATING));

    assertEquals(0, looksLeft.get());
  }

  @Test
  void upAlsoWaitsWhileCopiesLackThatAreMadeOnlyAfterTheMigration() throws IOException {
    upBeside(List.of("Ranges that have yet to get all 3 copies: 7.", ClusterStatus.MIGRATING));

    assertEquals(0, looksLeft.get());
  }

  @Test
  void upGivesUpAMigrationThatKeepsFailing() {
    var failure =
        assertThrows(
            SeqshardException.class,
            () -> upBeside(List.of(ClusterStatus.MIGRATING, "It keeps failing.")));

    assertTrue(failure.getMessage().startsWith("Node 0 does not serve."), failure.getMessage());
  }

  private void upBeside(List<String> problems) throws IOException {
    System.setProperty("user.home", dir.toString());
    var folder = new ClusterFolder(dir);
    var node = new NodeProcess(folder, 0);
    var port =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.freeBlock(4)), 0);
    port.createContext("/", exchange -> answer(exchange, problems));
    MockNode.greeting(port).start();
    String mark = "-Dseqshard.node=" + dir.toRealPath().resolve("node-0");
    Process process = new ProcessBuilder("bash", "-c", "read", mark, "node").start();
    try (var cluster = new LocalCluster(folder, Duration.ZERO)) {
      Files.createDirectory(node.folder());
      Files.createFile(node.log());
      Files.writeString(dir.resolve("node-0.pid"), String.valueOf(process.pid()));
      Files.writeString(folder.tokenFile(), "token");
      folder.save(LocalLayout.empty(port.getAddress().getPort()).grownTo(1).asFounded());
      assertTrue(Patience.await(Duration.ofMinutes(1), () -> node.running().isPresent()));

      cluster.up(1, null, List.of(), false);
    } finally {
      process.destroyForcibly();
      port.stop(0);
    }
  }

  private void answer(HttpExchange exchange, List<String> problems) throws IOException {
    Object reply = "ready";
    int status = 200;
    if (exchange.getRequestURI().getPath().equals("/v1/status")) {
      looksLeft.decrementAndGet();
      reply = new ClusterStatus(1, 1, 1, 1, List.of(), List.of(), List.of(), problems);
    } else if (looksLeft.get() > 0) {
      reply = Map.of("error", Map.of("code", ErrorCode.UNAVAILABLE, "message", "Not yet."));
      status = ErrorCode.UNAVAILABLE.httpStatus();
    }
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(Json.write(reply));
    }
  }
}
