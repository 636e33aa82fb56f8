package org.seqshard.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.seqshard.common.Json;

class ClientTest {
  @Test
  void silentNodeGetsAnotherTurnWhenNoOtherAnswers() throws IOException {
    HttpServer slow = server();
    HttpServer failing = server();
    var calls = new AtomicInteger();
    slow.createContext("/health", _ -> {});
    slow.createContext(
        "/v1/query",
        exchange -> {
          if (calls.incrementAndGet() > 1) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("answer".getBytes(UTF_8));
            exchange.close();
          }
        });
    failing.createContext("/", exchange -> exchange.close());

    try (var client = new Client(List.of(url(slow), url(failing)), "token")) {
      assertEquals("answer", client.query("SELECT 1").text());
    } finally {
      slow.stop(0);
      failing.stop(0);
    }
  }

  @Test
  void tryAfterALostReplyNamesTheSameIdAndIndex() throws IOException {
    HttpServer node = server();
    var index = new AtomicInteger();
    List<String> tries = new CopyOnWriteArrayList<>();
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (exchange.getRequestMethod().equals("POST")) {
              tries.add(exchange.getRequestURI().getQuery());
            }
            if (exchange.getRequestMethod().equals("GET") || tries.size() > 1) {
              exchange.sendResponseHeaders(200, 0);
              exchange
                  .getResponseBody()
                  .write(Json.write(Map.of("index", index.incrementAndGet())));
            }
          }
        });

    try (var client = new Client(List.of(url(node)), "token")) {
      client.administer(Call.post("/v1/purge"), Object.class);
    } finally {
      node.stop(0);
    }

    assertEquals(List.of(tries.getFirst(), tries.getFirst()), tries);
    assertTrue(tries.getFirst().matches("change_id=.+&since_index=1"), tries::toString);
  }

  private static HttpServer server() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    MockNode.greeting(server).start();
    return server;
  }

  private static URI url(HttpServer server) {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }
}
