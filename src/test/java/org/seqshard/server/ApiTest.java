package org.seqshard.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.catalog.LateChanges;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.CallState;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.server.routes.RunningQueryRoutes.Running;
import org.seqshard.server.routes.UserRoutes.Granted;
import org.seqshard.tools.client.Answer;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

/** The HTTP API of a whole cluster. */
class ApiTest {
  private static final List<SampleInput> SAMPLES =
      new Cohort(CohortSpec.related(7, 20_000)).samples(0, 4);
  private static final String ENDLESS =
      """
      SELECT max(a.chrom_start + b.chrom_start + c.chrom_start) FROM matches a, matches b, matches c
      WHERE a.motif = 'AC' AND b.motif = 'CA' AND c.motif = 'GA'
      """;

  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new TestCluster(folder, 3);
    cluster.load(SAMPLES.subList(0, 3));
    cluster.client().send(Call.post("/v1/pins").with("name", "paper")).close();
    cluster.load(SAMPLES.subList(3, 4));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  private static SeqshardException refusal(Client client, Call call) {
    return assertThrows(SeqshardException.class, () -> client.send(call).bytes());
  }

  private static Client reader(String name, int node) {
    Call grant = Call.post("/v1/users").with("name", name);
    return new Client(
        List.of(cluster.url(node)), cluster.client().send(grant).json(Granted.class).token());
  }

  private static List<Running> running(Client client) {
    return List.of(client.send(Call.get("/v1/queries")).json(Running[].class));
  }

  private static void awaitRunning(int queries) {
    assertTrue(
        Patience.await(Duration.ofMinutes(1), () -> running(cluster.client()).size() == queries));
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 3", "paper, 1, 3", ", 2, 4"})
  void everyNodeReadsTheVersionAskedForAndNamesIt(String asked, long version, int samples) {
    String sql =
        "SELECT sample, count(*) FROM matches WHERE motif = 'GATTAC' AND mismatches <= 1 GROUP BY sample";
    for (int node = 0; node < 3; node++) {
      Answer answer =
          cluster.client().send(cluster.url(node), Client.queryCall(sql).with("version", asked));

      assertEquals(version, answer.version());
      assertEquals(
          TestCluster.reference(SAMPLES.subList(0, samples), sql),
          answer.text().lines().skip(1).sorted().toList());
    }
  }

  private static Call conversion(String format, List<String> types, Object rows) {
    var columns = types.stream().map(type -> Map.of("name", "c", "type", type)).toList();
    return Call.post("/v1/convert", Map.of("columns", columns, "rows", rows))
        .with("format", format);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tsv", "csv", "json", "bed", "arrow", "table"})
  void convertedAnswerIsWhatItsQueryGives(String format) throws IOException {
    Call query =
        Client.queryCall(
            """
            SELECT locus, strand, tags, s.attributes, NULL, bases > 5, 9007199254740993, -1e-7 * bases,
              CAST('NaN' AS DOUBLE), 'é\t"' FROM regions JOIN samples s USING (sample)
            ORDER BY locus, strand LIMIT 5
            """);
    Client client = cluster.client();
    Map<?, ?> answer = client.send(query.with("format", "json")).json(Map.class);
    answer.remove("row_count");

    assertArrayEquals(
        client.send(query.with("format", format)).bytes(),
        client.send(Call.post("/v1/convert", answer).with("format", format)).bytes());
  }

  @ParameterizedTest
  @ValueSource(strings = {"tsv", "csv", "json", "bed", "arrow"})
  void previewComesBesideTheWholeAnswer(String format) throws IOException {
    String sql = "SELECT locus, sample FROM regions ORDER BY locus, sample LIMIT ";
    Call query = Client.queryCall(sql + 5).with("format", format);
    Client client = cluster.client();
    var file = new ByteArrayOutputStream();
    var preview = new ByteArrayOutputStream();

    var mixed = ByteBuffer.wrap(client.send(query.with("preview", "2")).bytes());
    while (mixed.hasRemaining()) {
      int length = mixed.getInt();
      var piece = new byte[Math.abs(length)];
      mixed.get(piece);
      (length < 0 ? preview : file).write(piece);
    }

    assertArrayEquals(client.send(query).bytes(), file.toByteArray());
    assertArrayEquals(
        client.send(Client.queryCall(sql + 2).with("format", "json")).bytes(),
        preview.toByteArray());
  }

  @ParameterizedTest
  @ValueSource(strings = {"integer", "real", "boolean", "text", "locus", "list", "map", "date"})
  void valueOfAnotherTypeIsNotConverted(String type) {
    Call call = conversion("arrow", List.of(type), List.of(List.of(List.of(1))));

    assertEquals(ErrorCode.BAD_INPUT, refusal(cluster.client(), call).code());
  }

  @Test
  void conversionThatWouldFillTheMemoryIsRefused() {
    Call call = conversion("arrow", Collections.nCopies(400_000, "map"), List.of());

    assertEquals(ErrorCode.TOO_LARGE, refusal(cluster.client(), call).code());
  }

  @Test
  void motifListComesAsJson() {
    var body =
        Map.of(
            "sql",
            "SELECT DISTINCT name FROM matches JOIN motifs USING (motif) ORDER BY name",
            "motifs",
            List.of(
                Map.of("name", "short", "motif", "ACG"),
                Map.of("motif", "GAT"),
                Map.of("motif", "GATTACA".repeat(9))));

    assertEquals("name\nGAT\nshort\n", cluster.client().send(Call.post("/v1/query", body)).text());
  }

  @Test
  void nullSampleInAChangeIsTheCallersMistake() {
    Call change = Call.post("/v1/changes", Map.of("samples", Collections.singletonList(null)));

    var error = assertThrows(SeqshardException.class, () -> cluster.client().send(change));
    assertEquals(ErrorCode.BAD_INPUT, error.code());
  }

  @Test
  void queryLongerThanALightBodyIsReadWhole() {
    assertEquals(
        List.of("4"), cluster.query("SELECT count(*)" + " ".repeat(100_000) + "FROM samples"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          format=xml     | SELECT 1                     | BAD_QUERY
          format=bed     | SELECT 1                     | BAD_QUERY
          search=guess   | SELECT 1                     | BAD_QUERY
          timeout=0      | SELECT 1                     | BAD_INPUT
          version=99     | SELECT 1                     | UNKNOWN_NAME
          version=draft  | SELECT 1                     | UNKNOWN_NAME
          format=tsv     | ''                           | BAD_QUERY
          format=tsv     | {}                           | BAD_QUERY
          format=tsv     | {"sql": 1, "other": 2}       | BAD_INPUT
          format=tsv     | {"sql": "1", "motifs": [null]} | BAD_QUERY
          """)
  void mistakeIsRefusedWithItsCode(String parameter, String body, ErrorCode code) {
    var call = new Call("POST", "/v1/query?" + parameter, BodyPublishers.ofString(body));

    assertEquals(code, refusal(cluster.client(), call).code());
  }

  @Test
  void refusedBatchAddsNothing() {
    var bad =
        new SampleInput(
            "bad", List.of(), Map.of(), InputFile.ofText("bad.fa", ">c\nAC\nA?\n"), Map.of());
    var good = new Cohort(CohortSpec.related(7, 20_000)).sample(4);

    var failure = assertThrows(SeqshardException.class, () -> cluster.load(List.of(good, bad)));

    assertTrue(failure.getMessage().startsWith("bad.fa:3: "), failure::getMessage);
    assertEquals(List.of("4"), cluster.query("SELECT count(*) FROM samples"));
  }

  @Test
  void readerCanQueryButNotChangeUntilRevoked() {
    try (Client ann = reader("ann", 2)) {
      assertEquals("n\n4\n", ann.query("SELECT count(*) AS n FROM samples").text());
      assertEquals(ErrorCode.FORBIDDEN, refusal(ann, Call.post("/v1/changes", Map.of())).code());
      assertEquals(
          ErrorCode.CONFLICT,
          refusal(cluster.client(), Call.post("/v1/users").with("name", "ann")).code());

      cluster.client().send(cluster.url(0), Call.delete("/v1/users").with("name", "ann")).close();

      assertEquals(ErrorCode.UNAUTHENTICATED, refusal(ann, Client.queryCall("SELECT 1")).code());
    }
  }

  @Test
  void adminsCallThatIsReadLateUndoesNothingNewer() {
    Client client = cluster.client();
    String node = cluster.url(2).toString();
    Call grant = Call.post("/v1/users").with("name", "dan");
    long seen = client.versions().index();
    client.grant("dan", false, false, Tokens.generate());
    client.administer(Call.post("/v1/versions/keep").with("count", 50), Object.class);
    // Before the node changes, whose drawn port may give it this user's slot.
    client.send(Call.post("/v1/users").with("name", "other").with("since_index", seen)).close();
    client.administer(Call.delete("/v1/drain").with("node", node), Object.class);

    for (Call late :
        List.of(
            grant.with("replace", true),
            Call.delete("/v1/users").with("name", "dan"),
            Call.post("/v1/drain").with("node", node),
            Call.post("/v1/pins").with("name", "late"),
            Call.delete("/v1/pins").with("name", "paper"),
            Call.post("/v1/versions/keep").with("count", 1),
            Call.post("/v1/purge").with("end_pins", true))) {
      var refusal = refusal(client, late.with("since_index", seen));
      assertEquals(LateChanges.REFUSAL, refusal.getMessage(), late.target());
    }
  }

  @Test
  void revokedUserComesBackOnlyForAClientThatSawTheRevocation() {
    Client client = cluster.client();
    Call grant = Call.post("/v1/users").with("name", "fay");
    client.send(grant).close();
    client.send(Call.delete("/v1/users").with("name", "fay")).close();

    assertEquals(ErrorCode.CONFLICT, refusal(client, grant).code());
    client.grant("fay", false, false, Tokens.generate());
    client.send(grant.with("replace", true)).close();
  }

  @Test
  void adminsCallWhoseClientHasHungUpIsNotMade() throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.url(0).getPort())) {
      String call =
          "DELETE /v1/pins?name=paper HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(cluster.token());
      socket.getOutputStream().write(call.getBytes(UTF_8));
      socket.shutdownOutput();
      var _ = socket.getInputStream().readAllBytes();
    }

    assertTrue(
        cluster.client().versions().versions().stream().anyMatch(v -> v.pins().contains("paper")));
  }

  @Test
  void everyNodeKnowsACallForAsLongAsOneIsAtWorkOnIt() throws IOException {
    URI node = cluster.url(0);
    Call question = Call.get("/v1/calls").with("id", "mine");
    IntPredicate isOpenAt =
        i -> cluster.client().send(cluster.url(i), question).json(CallState.class).open();
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      String head =
          "POST /v1/changes HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nSeqshard-Call: mine\r\nContent-Length: 9\r\n\r\n"
              .formatted(cluster.client().credentials().token());
      socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));

      assertTrue(Patience.await(Duration.ofMinutes(1), () -> isOpenAt.test(0) && isOpenAt.test(1)));
    }

    assertTrue(Patience.await(Duration.ofMinutes(1), () -> !isOpenAt.test(0) && !isOpenAt.test(1)));
  }

  @Test
  void queryIsSeenAndCancelledFromAnotherNodeButNotByAnotherReader() {
    try (Client bob = reader("bob", 1);
        Client eve = reader("eve", 1)) {
      var ending =
          CompletableFuture.supplyAsync(
              () -> refusal(bob, Client.queryCall(ENDLESS)), Thread::startVirtualThread);
      awaitRunning(1);
      Call cancel = Call.delete("/v1/queries").with("id", running(bob).getFirst().id());

      assertEquals(List.of(), running(eve));
      assertEquals(ErrorCode.NOT_FOUND, refusal(eve, cancel).code());
      cluster.client().send(cluster.url(2), cancel).close();

      assertEquals("The query was cancelled by admin.", ending.join().getMessage());
    }
    awaitRunning(0);
  }

  @Test
  void queryStopsWhenItsClientLeaves() {
    try (Client leaving = reader("leaving", 0)) {
      Thread.startVirtualThread(() -> refusal(leaving, Client.queryCall(ENDLESS)));
      awaitRunning(1);
    }

    awaitRunning(0);
  }

  @Test
  void metricsCountRequestsAndDescribeTheCluster() {
    cluster.client().send(cluster.url(1), Client.queryCall("SELECT 1")).bytes();

    String metrics = cluster.client().send(cluster.url(1), Call.get("/metrics")).text();

    assertTrue(metrics.contains("\nseqshard_samples 4.0\n"), metrics);
    assertTrue(metrics.contains("\nseqshard_ranges_unavailable 0.0\n"), metrics);
    assertTrue(
        metrics.contains("seqshard_requests_seconds_count{call=\"POST /v1/query\",outcome=\"OK\"}"),
        metrics);
  }
}
