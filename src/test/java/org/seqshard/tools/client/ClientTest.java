package org.seqshard.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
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
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Outcome;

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
                  .write(Json.write(Map.of("newest_index", index.incrementAndGet())));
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

  @Test
  void nodeOfAnEarlierReleaseIsSentNoChange() throws IOException {
    HttpServer node = server();
    var changes = new AtomicInteger();
    node.createContext("/v1/versions", exchange -> reply(exchange, 200, "{\"index\": 7}"));
    node.createContext(
        "/v1/users", exchange -> reply(exchange, 200, "%d".formatted(changes.incrementAndGet())));

    try (var client = new Client(List.of(url(node)), "token")) {
      var refusal =
          assertThrows(SeqshardException.class, () -> client.grant("admin", true, true, "new"));

      assertTrue(refusal.getMessage().contains("earlier release"), refusal::getMessage);
      assertEquals(0, changes.get());
    } finally {
      node.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"200|null", "499|{\"error\": {\"code\": \"CANCELLED\", \"message\": \"m\"}}"})
  void falseListenerIsPassedOver(int status, String greeting) throws IOException {
    HttpServer node = server();
    node.createContext("/v1/query", exchange -> reply(exchange, 200, "answer"));
    HttpServer other = server();
    other.removeContext("/hello");
    other.createContext("/hello", exchange -> reply(exchange, status, greeting));

    try (var client = new Client(List.of(url(other), url(node)), "token")) {
      assertEquals("answer", client.query("SELECT 1").text());
      assertEquals("answer", client.query("SELECT 1").text());
    } finally {
      node.stop(0);
      other.stop(0);
    }
  }

  @Test
  @Timeout(300)
  void queryWhoseConnectionIsDroppedInSilenceEnds() throws IOException {
    HttpServer node = server();
    node.createContext("/health", exchange -> reply(exchange, 200, "{}"));
    node.createContext("/v1/query", _ -> {});

    try (var client = new Client(List.of(url(node)), "token")) {
      Call query = Client.queryCall("SELECT 1").with("timeout", 1);

      assertEquals(
          ErrorCode.UNAVAILABLE,
          assertThrows(SeqshardException.class, () -> client.send(query)).code());
    } finally {
      node.stop(0);
    }
  }

  @Test
  @Timeout(120)
  void changeIsSentAgainOnceNoNodeHasItAndNotBefore() throws IOException {
    HttpServer node = server();
    var tries = new CopyOnWriteArrayList<URI>();
    var questions = new AtomicInteger();
    node.createContext("/health", exchange -> reply(exchange, 200, "{}"));
    node.createContext("/v1/versions", exchange -> reply(exchange, 200, "{\"newest_index\": 1}"));
    node.createContext(
        "/v1/calls",
        exchange ->
            reply(exchange, 200, "{\"open\": %b}".formatted(questions.incrementAndGet() == 2)));
    node.createContext(
        "/v1/changes",
        exchange -> {
          tries.add(exchange.getRequestURI());
          if (tries.size() > 1) {
            reply(exchange, 200, "{\"version\": 7, \"changed\": true}");
          }
        });

    try (var client = new Client(List.of(url(node)), "token")) {
      assertEquals(7, client.administer(Call.post("/v1/changes"), Outcome.class).version());

      assertEquals(List.of(tries.getFirst(), tries.getFirst()), tries);
      assertEquals(4, questions.get());
    } finally {
      node.stop(0);
    }
  }

  @Test
  @Timeout(120)
  void changeLeavesANodeThatIsCutOffOnlyForOneThatIsNot() throws IOException {
    List<HttpServer> nodes = List.of(server(), server());
    var tries = new CopyOnWriteArrayList<HttpExchange>();
    var looksAtOther = new AtomicInteger();
    for (HttpServer node : nodes) {
      node.createContext("/health", exchange -> reply(exchange, 200, "{}"));
      node.createContext("/v1/versions", exchange -> reply(exchange, 200, "{\"newest_index\": 1}"));
      node.createContext("/v1/calls", exchange -> reply(exchange, 200, "{\"open\": true}"));
      node.createContext(
          "/ready",
          exchange -> {
            boolean other = !tries.getFirst().getLocalAddress().equals(node.getAddress());
            int status = other && looksAtOther.incrementAndGet() > 1 ? 200 : 503;
            reply(exchange, status, "{\"error\": {\"code\": \"NO_QUORUM\"}}");
          });
      node.createContext(
          "/v1/changes",
          exchange -> {
            tries.add(exchange);
            if (tries.size() > 1) {
              reply(exchange, 200, "{\"version\": 7, \"changed\": true}");
            }
          });
    }

    try (var client = new Client(nodes.stream().map(ClientTest::url).toList(), "token")) {
      assertEquals(7, client.administer(Call.post("/v1/changes"), Outcome.class).version());

      assertEquals(tries.getFirst().getRequestURI(), tries.getLast().getRequestURI());
      assertEquals(3, looksAtOther.get());
    } finally {
      nodes.forEach(node -> node.stop(0));
    }
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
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
