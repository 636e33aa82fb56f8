package org.seqshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.helidon.webserver.WebServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.TokenHash;
import org.seqshard.tools.cli.local.Ports;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;

@Timeout(120)
class HttpServiceTest {
  @TempDir Path folder;
  private HttpService service;
  private Client client;
  private Duration longestSilence = Exchange.LONGEST_STALL;
  private final CompletableFuture<ErrorCode> ending = new CompletableFuture<>();

  private void serve(Access access, Route.Handler handler) {
    prepare(0, access, handler);
    service.open();
    client = new Client(List.of(URI.create("http://127.0.0.1:" + service.port())), "ann");
  }

  private void prepare(int port, Access access, Route.Handler handler) {
    Route.Handler observed =
        exchange -> {
          try {
            handler.handle(exchange);
          } catch (SeqshardException e) {
            ending.complete(e.code());
            throw e;
          }
        };
    var greeter = new Greeter(_ -> true, _ -> true, _ -> TokenHash.of("ann"));
    service =
        new HttpService(
            new HttpService.Port(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                null,
                longestSilence),
            List.of(Route.post("/it", access, observed), greeter.route()),
            bearer -> caller(greeter.token(bearer)),
            folder.resolve("audit.log"),
            new SimpleMeterRegistry());
  }

  private static Caller caller(String token) {
    if (token.equals("unconfirmed")) {
      return new Caller("bob", Access.ADMIN, false, 0);
    }
    if (!token.equals("ann")) {
      throw new SeqshardException(ErrorCode.UNAUTHENTICATED, "Unknown token.");
    }
    return new Caller("ann", Access.READER, true, 0);
  }

  @AfterEach
  void stop() {
    client.close();
    service.close();
  }

  private Socket post(String headers, String body) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), service.port());
    socket.getOutputStream().write(request(headers, body));
    return socket;
  }

  private static byte[] request(String headers, String body) {
    return ("POST /it HTTP/1.1\r\nHost: node\r\n" + headers.replace("\n", "\r\n") + "\r\n" + body)
        .getBytes(UTF_8);
  }

  private static String replyOn(Socket socket) throws IOException {
    try (socket) {
      var reply = new StringBuilder();
      while (!reply.toString().endsWith("}}")) {
        int next = socket.getInputStream().read();
        assertTrue(next >= 0, reply::toString);
        reply.append((char) next);
      }
      return reply.toString();
    }
  }

  private static void awaitCancellation(Exchange exchange) {
    var cancelled = new CompletableFuture<Boolean>();
    exchange.cancellation().onCancel(() -> cancelled.complete(true));
    cancelled.join();
    exchange.cancellation().check();
  }

  private static void writeForEver(OutputStream out) throws IOException {
    while (true) {
      out.write(new byte[1 << 16]);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "POST /it HT",
        "POST /it HTTP/1.1\r\nHost: no",
        "POST /it HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\nhalf"
      })
  void clientThatFallsSilentIsDropped(String sent) throws IOException {
    longestSilence = Duration.ofMillis(100);
    serve(Access.ANYONE, exchange -> exchange.sendJson(exchange.body().length));

    try (var socket = new Socket(InetAddress.getLoopbackAddress(), service.port())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(sent.getBytes(UTF_8));

      assertFalse(new String(socket.getInputStream().readAllBytes(), UTF_8).contains("200 OK"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "deflate", "identity"})
  void encodedBodyIsRefusedWithTheCause(String encoding) throws IOException {
    serve(Access.ANYONE, exchange -> exchange.sendJson(exchange.body().length));

    String reply = replyOn(post("Content-Encoding: " + encoding + "\nContent-Length: 1\n", "x"));

    assertTrue(reply.startsWith("HTTP/1.1 400"), reply);
    assertTrue(reply.contains("BAD_INPUT") && reply.contains("Content-Encoding"), reply);
  }

  @Test
  void requestThatIsNoHttpIsNotTakenForAnEncodedOne() throws IOException {
    serve(Access.ANYONE, exchange -> exchange.sendJson(exchange.body().length));

    String reply = replyOn(post("no header\n", ""));

    assertTrue(reply.contains("not valid HTTP"), reply);
  }

  @Test
  void clientThatIsIdleAfterASlowRequestIsDropped() throws IOException {
    longestSilence = Duration.ofMillis(100);
    serve(
        Access.ANYONE,
        exchange -> {
          exchange.requireClientWaits();
          exchange.sendJson(List.of());
        });

    try (var socket = post("", "")) {
      socket.setSoTimeout(60_000);

      assertTrue(new String(socket.getInputStream().readAllBytes(), UTF_8).contains("200 OK"));
    }
  }

  @Test
  void failureAfterTheFirstChunkStillHasItsStatusLine() throws IOException {
    serve(
        Access.ANYONE,
        exchange ->
            exchange.send(
                "text/plain",
                out -> {
                  out.write(new byte[200 << 10]);
                  out.write(new byte[100 << 10]);
                  throw new SeqshardException(ErrorCode.CANCELLED, "Cancelled.");
                }));

    try (var socket = post("", "")) {
      assertTrue(
          new String(socket.getInputStream().readAllBytes(), UTF_8).startsWith("HTTP/1.1 200"));
    }
  }

  @Test
  void urlThatCannotBeReadGetsAnErrorInJson() throws IOException {
    serve(Access.ANYONE, exchange -> exchange.sendJson(List.of()));
    var socket = new Socket(InetAddress.getLoopbackAddress(), service.port());
    socket.getOutputStream().write("GET /it?a=gi|1 HTTP/1.1\r\nHost: node\r\n\r\n".getBytes(UTF_8));

    assertTrue(replyOn(socket).contains("BAD_INPUT"));
  }

  @Test
  void portThatHasShutIsOpenedAgain() throws ReflectiveOperationException {
    serve(Access.ANYONE, exchange -> exchange.sendJson(List.of()));
    // What Helidon does itself when an accept fails.
    var server = HttpService.class.getDeclaredField("server");
    server.setAccessible(true);
    ((WebServer) server.get(service)).stop();

    assertTrue(Patience.await(Duration.ofMinutes(1), () -> answers("[]")));
  }

  @Test
  void healthCheckOverHttp10IsAnswered() throws IOException {
    serve(Access.ANYONE, exchange -> exchange.sendJson(List.of("alive")));

    String reply = replyToHttp10("");

    assertTrue(reply.startsWith("HTTP/1.1 200") && reply.endsWith("[\"alive\"]"), reply);
  }

  @Test
  void queryOverHttp10IsToldWhatToUse() throws IOException {
    serve(Access.READER, exchange -> exchange.sendJson(List.of()));

    String reply =
        replyToHttp10("Host: node\r\nConnection: close\r\nAuthorization: Bearer ann\r\n");

    assertTrue(reply.startsWith("HTTP/1.1 400") && reply.contains("Use HTTP/1.1"), reply);
  }

  private String replyToHttp10(String headers) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), service.port())) {
      socket.getOutputStream().write(("POST /it HTTP/1.0\r\n" + headers + "\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8).strip();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 262_144, 262_145, 3_000_000})
  void bodyOfAnySizeComesBackWhole(int size) {
    serve(
        Access.READER,
        exchange -> {
          byte[] body = exchange.body();
          exchange.send("text/plain", out -> new ByteArrayInputStream(body).transferTo(out));
        });
    String text = "0123456".repeat(size).substring(0, size);

    assertEquals(text, client.send(new Call("POST", "/it", BodyPublishers.ofString(text))).text());
    var chunked =
        BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(text.getBytes(UTF_8)));
    assertEquals(text, client.send(new Call("POST", "/it", chunked)).text());
  }

  @Test
  void longReplyEndsAsWholeForAClientThatAsksToClose() throws IOException {
    serve(
        Access.ANYONE,
        exchange ->
            exchange.send(
                "text/plain", out -> new ByteArrayInputStream(new byte[1 << 20]).transferTo(out)));

    try (Socket socket = post("Connection: close\nContent-Length: 0\n", "")) {
      assertTrue(
          new String(socket.getInputStream().readAllBytes(), UTF_8).endsWith("\r\n0\r\n\r\n"));
    }
  }

  @Test
  void tokenThatNoMajorityHasConfirmedStartsNoCall() throws IOException {
    serve(Access.ADMIN, exchange -> exchange.sendJson(Map.of("made", Map.of())));

    String reply = replyOn(post("Authorization: Bearer unconfirmed\nContent-Length: 0\n", ""));

    assertTrue(reply.startsWith("HTTP/1.1 503") && reply.contains("NO_QUORUM"), reply);
  }

  @Test
  void failureInAShortAnswerKeepsItsStatusAndDetails() {
    serve(
        Access.READER,
        exchange ->
            exchange.send(
                "text/plain",
                out -> {
                  out.write("rows".getBytes(UTF_8));
                  out.close();
                  throw new SeqshardException(
                      ErrorCode.RANGES_UNAVAILABLE,
                      "Gone.",
                      Map.of("missing_ranges", List.of(7)),
                      null);
                }));

    var failure = assertThrows(SeqshardException.class, () -> client.send(Call.post("/it")));

    assertEquals(ErrorCode.RANGES_UNAVAILABLE, failure.code());
    assertEquals(Map.of("missing_ranges", List.of(7)), failure.details());
  }

  @Test
  void failureAfterRowsWereSentBreaksTheTransfer() {
    serve(
        Access.READER,
        exchange ->
            exchange.send(
                "text/plain",
                out -> {
                  out.write(new byte[1 << 20]);
                  out.close();
                  throw new SeqshardException(ErrorCode.RANGES_UNAVAILABLE, "Gone.");
                }));

    var failure =
        assertThrows(SeqshardException.class, () -> client.send(Call.post("/it")).bytes());

    assertEquals(ErrorCode.UNAVAILABLE, failure.code());
  }

  @Test
  void clientThatLeavesCancelsWorkThatWritesNothing() throws IOException {
    serve(
        Access.READER,
        exchange -> {
          exchange.body();
          awaitCancellation(exchange);
        });

    post("Authorization: Bearer ann\nContent-Length: 3\n", "sql").close();

    assertEquals(ErrorCode.CANCELLED, ending.join());
  }

  @ParameterizedTest
  @ValueSource(strings = {"CANCELLED", "UNAVAILABLE"})
  void workThatIsDoneIsReportedThoughItWasCancelledMeanwhile(ErrorCode reason) {
    serve(
        Access.READER,
        exchange -> {
          exchange.cancellation().cancel(reason, "Too late.");
          exchange.sendJson(List.of("made"));
        });

    assertEquals("[\"made\"]", client.send(Call.post("/it")).text());
  }

  @Test
  void portThatWasTakenIsOpenedOnceItIsFree() throws IOException {
    int port = Ports.freeBlock(1);
    client = new Client(List.of(URI.create("http://127.0.0.1:" + port)), "ann");
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      prepare(port, Access.ANYONE, exchange -> exchange.sendJson(List.of()));
      assertThrows(SeqshardException.class, service::open);
      assertThrows(SeqshardException.class, service::open);
    }

    assertTrue(Patience.await(Duration.ofMinutes(1), () -> answers("[]")));
  }

  private boolean answers(String text) {
    try {
      return client.send(Call.post("/it")).text().equals(text);
    } catch (SeqshardException _) {
      return false;
    }
  }

  @Test
  void connectionGoesOnAfterItWasWatched() {
    serve(
        Access.READER,
        exchange -> {
          exchange.body();
          exchange.setTimeout(Duration.ZERO);
          awaitCancellation(exchange);
        });

    for (int request = 0; request < 3; request++) {
      var failure =
          assertThrows(SeqshardException.class, () -> client.send(Call.post("/it", "sql")));
      assertEquals(ErrorCode.DEADLINE_EXCEEDED, failure.code());
    }
  }

  @Test
  void deadlineFreesAWriteThatNobodyReads() throws IOException {
    serve(
        Access.READER,
        exchange -> {
          exchange.setTimeout(Duration.ZERO);
          exchange.send("text/plain", HttpServiceTest::writeForEver);
        });

    try (var _ = post("Authorization: Bearer ann\n", "")) {
      assertEquals(ErrorCode.DEADLINE_EXCEEDED, ending.join());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Content-Length: 100\n|>chr1", "Transfer-Encoding: chunked\n|5\r\n>chr1\r\n"})
  void bodyThatIsCutShortNeverLooksWhole(String request) throws IOException {
    serve(Access.READER, exchange -> exchange.bodyStream(1000).readAllBytes());
    String[] parts = request.split("\\|", 2);

    post("Authorization: Bearer ann\n" + parts[0], parts[1]).close();

    assertEquals(ErrorCode.CANCELLED, ending.join());
  }

  @Test
  void oversizedBodyIsRefusedBeforeItIsSent() throws IOException {
    serve(Access.READER, Exchange::body);

    String reply = replyOn(post("Authorization: Bearer ann\nContent-Length: 9000000000\n", ""));

    assertTrue(reply.startsWith("HTTP/1.1 413") && reply.contains("16 MiB"), reply);
  }

  @Test
  void refusalReachesAClientThatIsStillSending() {
    serve(
        Access.READER,
        exchange -> {
          var _ = exchange.bodyStream(Long.MAX_VALUE).read();
          throw new SeqshardException(ErrorCode.BAD_INPUT, "Line 1 is bad.");
        });
    var upload = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[50 << 20]));

    var failure =
        assertThrows(SeqshardException.class, () -> client.send(new Call("POST", "/it", upload)));

    assertEquals("Line 1 is bad.", failure.getMessage());
  }

  @Test
  void uploadThatWaitsForLeaveIsRefusedBeforeItIsSent() throws IOException {
    serve(Access.ADMIN, Exchange::body);

    String headers = "Authorization: Bearer ann\nExpect: 100-continue\nContent-Length: 1048576\n";
    String reply = replyOn(post(headers, ""));

    assertTrue(reply.startsWith("HTTP/1.1 403"), reply);
  }

  @Test
  void uploadThatIsSentAtOnceStillHearsItsRefusal() {
    serve(Access.ADMIN, Exchange::body);
    var file = new ByteArrayInputStream(new byte[1 << 20]);

    var failure =
        assertThrows(
            SeqshardException.class,
            () -> client.send(new Call("POST", "/it", BodyPublishers.ofInputStream(() -> file))));

    assertEquals(ErrorCode.FORBIDDEN, failure.code());
  }

  @Test
  void overloadSaysWhenToComeBack() throws IOException {
    serve(
        Access.READER,
        _ -> {
          throw new SeqshardException(ErrorCode.OVERLOADED, "Busy.");
        });

    String reply = replyOn(post("Authorization: Bearer ann\n", ""));

    assertTrue(reply.startsWith("HTTP/1.1 429") && reply.contains("Retry-After: 1"), reply);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Authorization: Bearer bob\n", "Authorization: Basic ann\n"})
  void routeNeverRunsWithoutAKnownToken(String header) throws IOException {
    serve(Access.READER, _ -> ending.complete(ErrorCode.INTERNAL));

    assertTrue(replyOn(post(header, "")).startsWith("HTTP/1.1 401"));
    assertFalse(ending.isDone());
  }

  @Test
  void errorOfTheJvmIsReportedLikeAnyOtherFailure() throws IOException {
    serve(
        Access.ANYONE,
        _ -> {
          throw new InternalError("a mapped file was cut short");
        });

    assertTrue(replyOn(post("Connection: close\n", "")).contains("\"code\":\"INTERNAL\""));
  }

  @Test
  void periodicWorkGoesOnAfterAFailure() throws IOException {
    var failed = new CompletableFuture<Boolean>();
    Object unwritable =
        new AbstractList<String>() {
          @Override
          public String get(int index) {
            failed.complete(true);
            throw new IllegalStateException("This cannot be written.");
          }

          @Override
          public int size() {
            return 1;
          }
        };
    serve(
        Access.READER,
        exchange -> {
          exchange.note("sql", failed.isDone() ? "later" : unwritable);
          exchange.sendJson(Map.of());
        });
    client.send(Call.post("/it")).close();
    assertTrue(failed.join());
    client.send(Call.post("/it")).close();

    Path log = folder.resolve("audit.log");
    assertTrue(
        Patience.await(Duration.ofMinutes(1), () -> Files.readString(log).contains("later")));
  }

  @Test
  void auditLogHasOneLineARequestAndNoToken() throws IOException {
    serve(
        Access.READER,
        exchange -> {
          exchange.note("sql", "SELECT\n1");
          exchange.sendJson(Map.of());
        });
    client.send(Call.post("/it")).close();
    replyOn(post("Authorization: Bearer hunter2\n", ""));
    service.awaitRequests(Duration.ofMinutes(1));
    service.close();

    List<String> lines = Files.readAllLines(folder.resolve("audit.log"));

    assertEquals(2, lines.size());
    assertTrue(
        lines.stream().anyMatch(l -> l.contains("\"user\":\"ann\"") && l.contains("SELECT\\n1")),
        lines::toString);
    assertTrue(lines.stream().anyMatch(l -> l.contains("UNAUTHENTICATED")));
    assertFalse(lines.toString().contains("hunter2"));
  }
}
