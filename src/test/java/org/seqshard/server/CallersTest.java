package org.seqshard.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.RunningQueryRoutes.Running;
import org.seqshard.server.routes.UserRoutes.Granted;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Readiness;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

/** Who a node takes a caller for, and what it tells each one. */
class CallersTest {
  private static final String ENDLESS =
      """
      SELECT max(a.chrom_start + b.chrom_start + c.chrom_start) FROM matches a, matches b, matches c
      WHERE a.motif = 'AC' AND b.motif = 'CA' AND c.motif = 'GA'
      """;

  private static final AtomicInteger USERS = new AtomicInteger();
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new TestCluster(folder, 3);
    cluster.load(new Cohort(CohortSpec.related(7, 20_000)).samples(0, 2));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  private static String grant(String user, String role) {
    Call grant = Call.post("/v1/users").with("name", user).with("role", role);
    return cluster.client().send(grant).json(Granted.class).token();
  }

  private static SeqshardException refusal(Client client, URI node, Call call) {
    return assertThrows(SeqshardException.class, () -> client.send(node, call).bytes());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/v1/query|SELECT sample FROM samples",
        "/v1/backup|{}",
        "/v1/changes?since=1|{\"samples\": [], \"remove\": [\"nobody\"]}"
      })
  void requestThatIsStillBeingSentDoesNotOutliveItsToken(String target, String body)
      throws IOException {
    String user = "late" + USERS.incrementAndGet();
    String head =
        "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
            .formatted(target, grant(user, "admin"), body.length());
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.url(0).getPort())) {
      var reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertEquals("HTTP/1.1 100 Continue", reply.readLine());
      assertEquals("", reply.readLine());

      cluster.client().send(Call.delete("/v1/users").with("name", user)).close();
      socket.getOutputStream().write(body.getBytes(UTF_8));

      assertEquals("HTTP/1.1 401 Unauthorized", reply.readLine());
    }
  }

  @Test
  void nodeThatIsCutOffDoesNotCallATokenUnknown(@TempDir Path folder) throws IOException {
    try (var pair = new TestCluster(folder, 2);
        var newer = new Client(List.of(pair.url(0)), "granted-while-it-was-cut-off")) {
      pair.stop(1);
      assertTrue(
          Patience.await(
              Duration.ofMinutes(1), () -> !new Readiness(pair.client()).serves(pair.url(0))));

      assertEquals(
          ErrorCode.NO_QUORUM, refusal(newer, pair.url(0), Client.queryCall("SELECT 1")).code());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void callGetsThroughABalancerThatTakesTheNodesInTurn(int nodes) throws IOException {
    var balancer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var turn = new AtomicInteger();
    balancer.createContext(
        "/",
        exchange -> {
          try (exchange) {
            URI node = cluster.url(turn.getAndIncrement() % nodes);
            var call =
                (HttpURLConnection) node.resolve(exchange.getRequestURI()).toURL().openConnection();
            call.setRequestProperty(
                "Authorization", exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(call.getResponseCode(), 0);
            try (var in =
                call.getResponseCode() == 200 ? call.getInputStream() : call.getErrorStream()) {
              in.transferTo(exchange.getResponseBody());
            }
          }
        });
    balancer.start();
    var url = URI.create("http://127.0.0.1:" + balancer.getAddress().getPort());
    try (var client = Client.ofNamedUrls(List.of(url), cluster.token(), null)) {
      for (int call = 0; call < 4; call++) {
        assertEquals(1, client.versions().versions().getLast().version());
      }
    } finally {
      balancer.stop(0);
    }
  }

  @Test
  void greetingWithAnUnknownTokenIsAudited() throws IOException {
    try (var stranger = new Client(List.of(cluster.url(1)), "unknown")) {
      assertEquals(
          ErrorCode.UNAUTHENTICATED,
          refusal(stranger, cluster.url(1), Call.get("/v1/status")).code());
    }
    Path audit = cluster.folder(1).resolve("audit.log");

    assertTrue(
        Patience.await(
            Duration.ofMinutes(1),
            () -> Files.exists(audit) && Files.readString(audit).contains("GET /hello")));
  }

  @Test
  void queryOfANodesNextRunHasAnotherId(@TempDir Path folder) throws IOException {
    try (var alone = new TestCluster(folder, 1)) {
      alone.load(new Cohort(CohortSpec.related(7, 20_000)).samples(0, 2));
      String before = idOfFirstQueryAfterRestart(alone);

      assertNotEquals(before, idOfFirstQueryAfterRestart(alone));
    }
  }

  private static String idOfFirstQueryAfterRestart(TestCluster alone) throws IOException {
    alone.stop(0);
    alone.start(0);
    try (var client = new Client(List.of(alone.url(0)), alone.token())) {
      Thread.startVirtualThread(() -> refusal(client, alone.url(0), Client.queryCall(ENDLESS)));
      Call list = Call.get("/v1/queries");
      assertTrue(
          Patience.await(
              Duration.ofMinutes(1), () -> client.send(list).json(Running[].class).length == 1));
      return client.send(list).json(Running[].class)[0].id();
    }
  }

  @Test
  void oneUsersFailuresDoNotPushOutAnothers() {
    URI node = cluster.url(2);
    Call failing = Client.queryCall("SELECT '");
    try (var quiet = new Client(List.of(node), grant("quiet", "reader"))) {
      for (int label = 0; label < 1000; label++) {
        var _ = refusal(cluster.client(), node, failing.with("label", label));
        if (label % 50 == 0) {
          var _ = refusal(quiet, node, failing.with("label", label));
        }
      }

      for (int label = 0; label < 1000; label += 50) {
        String cause = quiet.send(Call.get("/v1/query/failure").with("label", label)).text();
        assertTrue(cause.contains("never closed"), cause);
      }
    }
  }

  @Test
  void misspeltParameterIsRefused() {
    for (Call call :
        List.of(
            Client.queryCall("SELECT 1").with("at", 0),
            Call.post("/v1/pins").with("name", "paper").with("at", 0),
            Call.post("/v1/versions/keep").with("count", 10).with("day", 90),
            Call.post("/v1/purge").with("verify", true),
            new Call("POST", "/v1/purge", BodyPublishers.ofString("verify=true")),
            Call.post("/v1/pins", Map.of("version", 0)).with("name", "paper"),
            Client.queryCall("SELECT 1").with("version", 0).with("version", 1),
            Call.post("/v1/purge").with("end_pins", "ture"),
            Call.get("/v1/fasta").with("sample", "S").with("version", 1))) {
      assertEquals(
          ErrorCode.BAD_INPUT,
          refusal(cluster.client(), cluster.url(0), call).code(),
          call.target());
    }
  }

  @Test
  void queryMayStartWithAByteOrderMark() {
    var call = new Call("POST", "/v1/query", BodyPublishers.ofString("\ufeffSELECT 1 AS a"));

    assertEquals("a\n1\n", cluster.client().send(call).text());
  }
}
