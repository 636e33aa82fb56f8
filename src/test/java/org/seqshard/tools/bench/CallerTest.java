package org.seqshard.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.seqshard.tools.client.Credentials;
import org.seqshard.tools.client.MockNode;

class CallerTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final List<HttpServer> servers = new ArrayList<>();

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    exchange.getResponseHeaders().add("Seqshard-Version", "7");
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  private URI node(HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0, "/", handler);
    server.setExecutor(Thread::startVirtualThread);
    MockNode.greeting(server).start();
    servers.add(server);
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private URI node(int status, String body) throws IOException {
    return node(exchange -> reply(exchange, status, body));
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  private static Caller.Outcome ask(URI... nodes) throws Exception {
    var credentials = new Credentials("token", SSLContext.getDefault(), false);
    try (var health = new NodeHealth(credentials, PATIENCE);
        var caller = new Caller(0, List.of(nodes), credentials, PATIENCE, health)) {
      return caller.ask("SELECT 1", System.nanoTime() + Duration.ofMinutes(1).toNanos());
    }
  }

  @Test
  void pausedBrokenAndUnreadyNodesAreLeft() throws Exception {
    try (var paused = new ServerSocket(0, 10, LOOPBACK)) {
      URI cutsItsAnswer =
          node(
              exchange -> {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write('x');
                exchange.getResponseBody().flush();
                throw new IOException("cut");
              });

      Caller.Outcome outcome =
          ask(
              URI.create("http://127.0.0.1:" + paused.getLocalPort()),
              cutsItsAnswer,
              node(503, "{\"error\":{\"code\":\"UNAVAILABLE\"}}"),
              node(200, "rows"));

      var reply = requireNonNull(outcome.reply());
      assertEquals(
          List.of(200, 7L, "rows"), List.of(reply.status(), reply.version(), reply.body()));
    }
  }

  @Test
  void slowQueryOnAHealthyNodeIsNotSentAgain() throws Exception {
    var checked = new CompletableFuture<Boolean>();
    URI slow =
        node(
            exchange -> {
              if (exchange.getRequestURI().getPath().equals("/health")) {
                checked.complete(true);
              }
              reply(exchange, 200, "checked " + checked.join());
            });

    assertEquals(1, ask(slow, node(200, "other")).tries());
  }

  @Test
  void refusalCostsNoConnection() throws Exception {
    Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();
    URI busy =
        node(
            exchange -> {
              if (exchange.getRequestMethod().equals("POST")) {
                connections.add(exchange.getRemoteAddress());
              }
              reply(exchange, 429, "{\"error\":{\"code\":\"OVERLOADED\"}}");
            });
    var credentials = new Credentials("token", SSLContext.getDefault(), false);

    try (var health = new NodeHealth(credentials, PATIENCE);
        var caller = new Caller(0, List.of(busy), credentials, PATIENCE, health)) {
      for (int i = 0; i < 3; i++) {
        long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        assertEquals("OVERLOADED", caller.ask("SELECT 1", deadline).error());
      }
    }

    assertEquals(1, connections.size());
  }

  @Test
  void overloadIsAFailure() throws Exception {
    URI busy = node(429, "{\"error\":{\"code\":\"OVERLOADED\"}}");

    assertEquals(new Caller.Outcome(busy, 1, null, "OVERLOADED"), ask(busy, node(200, "rows")));
  }
}
