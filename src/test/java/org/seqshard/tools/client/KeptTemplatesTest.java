package org.seqshard.tools.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.seqshard.common.Json;
import org.seqshard.common.api.KeptTemplate;

class KeptTemplatesTest {
  private static final long BYTES = 1000;

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  private URI node(KeptTemplate kept, Runnable beforeListing) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    servers.add(server);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (exchange.getRequestURI().getPath().endsWith("templates")) {
              beforeListing.run();
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(Json.write(List.of(kept)));
          }
        });
    MockNode.greeting(server).start();
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static KeptTemplate offered(URI... nodes) {
    try (var client = new Client(List.of(nodes), "token")) {
      return new KeptTemplates(client).offerFor(BYTES).orElseThrow().kept();
    }
  }

  @Test
  void nodeThatIsFarLaterThanTheRestIsNotAwaited() throws IOException {
    var common = new KeptTemplate("common", 0, BYTES);
    var better = new KeptTemplate("better", 1, BYTES);
    assertEquals(better, offered(node(better, () -> {})));
    var others = new CountDownLatch(2);
    var began = Stopwatch.createStarted();
    Runnable dawdle =
        () -> {
          Uninterruptibles.awaitUninterruptibly(others);
          Uninterruptibles.sleepUninterruptibly(began.elapsed().plus(Duration.ofSeconds(4)));
        };

    assertEquals(
        common,
        offered(
            node(common, others::countDown),
            node(common, others::countDown),
            node(better, dawdle)));
  }
}
