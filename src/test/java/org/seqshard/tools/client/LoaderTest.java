package org.seqshard.tools.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
import org.seqshard.common.Json;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.GenomeReceipt;
import org.seqshard.common.api.KeptTemplate;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.TemplateReceipt;
import org.seqshard.common.api.TrackReceipt;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.wire.PackedPiece;

/** The loader against two stand-in nodes that fail as each test tells them to. */
class LoaderTest {
  private static final Fault HANG_UP = HttpExchange::close;

  private final List<HttpServer> nodes = new ArrayList<>();
  private final Queue<Fault> uploadFaults = new ConcurrentLinkedQueue<>();
  private final Queue<Fault> commitFaults = new ConcurrentLinkedQueue<>();
  private final List<Upload> uploads = new CopyOnWriteArrayList<>();
  private final Queue<Fault> trackFaults = new ConcurrentLinkedQueue<>();
  private final Queue<Fault> templateFaults = new ConcurrentLinkedQueue<>();
  private final List<String> templates = new CopyOnWriteArrayList<>();
  private final Set<ByteBuffer> madeTemplates = new CopyOnWriteArraySet<>();
  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicLong emptyUploads = new AtomicLong();
  private final List<String> discarded = new CopyOnWriteArrayList<>();

  private final AtomicBoolean pieceFails = new AtomicBoolean();
  private volatile byte[] lastTemplate = new byte[0];
  private volatile byte[] kept = new byte[0];

  private record Upload(int port, String text) {}

  private interface Fault {
    void strike(HttpExchange exchange) throws IOException;
  }

  @BeforeEach
  void start() throws IOException {
    for (int i = 0; i < 2; i++) {
      var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      node.createContext("/", this::answer);
      MockNode.greeting(node).start();
      nodes.add(node);
    }
  }

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.stop(0));
  }

  private List<URI> urls() {
    return nodes.stream()
        .map(node -> URI.create("http://127.0.0.1:" + node.getAddress().getPort()))
        .toList();
  }

  private void answer(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    switch (exchange.getRequestURI().getPath()) {
      case "/v1/uploads/packed-genome" -> {
        sentBytes.addAndGet(body.length);
        emptyUploads.addAndGet(body.length == 0 ? 1 : 0);
        String name =
            PackedPiece.parseDelimitedFrom(new ByteArrayInputStream(body))
                .getContigs(0)
                .getHeader();
        uploads.add(new Upload(exchange.getLocalAddress().getPort(), name));
        replyUnless(uploadFaults.poll(), exchange, new GenomeReceipt(name, 1, 1));
      }
      case "/v1/uploads/template", "/v1/uploads/template-copy" -> {
        templates.add(String.valueOf(exchange.getRequestURI().getQuery()));
        if (body.length > 0) {
          lastTemplate = body;
          madeTemplates.add(ByteBuffer.wrap(body));
        }
        replyUnless(templateFaults.poll(), exchange, new TemplateReceipt("t", 3));
      }
      case "/v1/uploads/templates" ->
          reply(
              exchange,
              200,
              kept.length == 0 ? List.of() : List.of(new KeptTemplate("t", 3, kept.length)));
      case "/v1/uploads/template-piece" -> {
        try (exchange) {
          if (!pieceFails.getAndSet(false)) {
            exchange.sendResponseHeaders(200, kept.length);
            exchange.getResponseBody().write(kept);
          }
        }
      }
      case "/v1/uploads/track" ->
          replyUnless(trackFaults.poll(), exchange, new TrackReceipt("track", 1, 0));
      case "/v1/versions" ->
          reply(
              exchange, 200, Map.of("newest_index", 9, "versions", List.of(Map.of("version", 6))));
      case "/v1/changes" -> replyUnless(commitFaults.poll(), exchange, new Outcome(7, true));
      case "/v1/uploads/discard" -> {
        discarded.addAll(List.of(Json.readReply(body, String[].class)));
        reply(exchange, 200, Map.of());
      }
      default -> reply(exchange, 200, urls());
    }
  }

  private static void replyUnless(Fault fault, HttpExchange exchange, Object value)
      throws IOException {
    if (fault == null) {
      reply(exchange, 200, value);
    } else {
      fault.strike(exchange);
    }
  }

  private static void reply(HttpExchange exchange, int status, Object value) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(Json.write(value));
    }
  }

  private static Fault refusal(ErrorCode code, String... uploads) {
    var error = Map.of("code", code, "message", "No.", "uploads", uploads);
    return exchange -> reply(exchange, code.httpStatus(), Map.of("error", error));
  }

  private static SampleInput sample(InputFile fasta) {
    return new SampleInput(fasta.name(), List.of(), Map.of(), fasta, Map.of());
  }

  private Outcome load(Duration patience, List<SampleInput> samples) {
    try (var client = new Client(urls().subList(0, 1), "token", null, patience)) {
      return Loader.load(client, samples);
    }
  }

  private Outcome load(Duration patience, String... texts) {
    return load(
        patience,
        Stream.of(texts)
            .map(text -> sample(InputFile.ofText(text, ">" + text + "\nACGT")))
            .toList());
  }

  private Outcome load(String... texts) {
    return load(Duration.ofMinutes(5), texts);
  }

  private long nodesUsed() {
    return uploads.stream().map(Upload::port).distinct().count();
  }

  @Test
  void uploadsSpreadOverNodesThatTheUserDidNotName() {
    load("a", "b");

    assertEquals(2, nodesUsed());
  }

  @Test
  void uploadAsksForNoInterimReplyWhichCouldComeTooLate() {
    List<String> expectations = new CopyOnWriteArrayList<>();
    uploadFaults.add(
        exchange -> {
          expectations.add(String.valueOf(exchange.getRequestHeaders().get("Expect")));
          exchange.close();
        });

    load("a");

    assertEquals(List.of("null"), expectations);
  }

  @Test
  void uploadMovesToAnotherNodeWhenItsNodeDies() {
    uploadFaults.add(HANG_UP);

    assertEquals(7, load("a").version());
    assertEquals(2, nodesUsed());
  }

  @Test
  void fileIsReadAgainForANodeThatHasRestartedSinceItsGreeting() {
    uploadFaults.add(refusal(ErrorCode.UNAUTHENTICATED));
    try (var client = new Client(urls(), "token")) {
      urls().forEach(node -> client.send(node, Call.get("/v1/nodes")).close());

      Loader.load(client, List.of(sample(InputFile.ofText("a", ">a\nACGT"))));
    }

    assertEquals(List.of("a", "a"), uploads.stream().map(Upload::text).toList());
    assertEquals(0, emptyUploads.get());
  }

  @Test
  void onlyWhatWasLostIsSentAgain() {
    commitFaults.add(refusal(ErrorCode.UPLOAD_LOST, "b"));

    load("a", "b", "c");

    assertEquals(List.of("a", "b", "b", "c"), uploads.stream().map(Upload::text).sorted().toList());
  }

  @Test
  void allThatWasLostIsSentAgainHowFewAnErrorNames() {
    String[] names = IntStream.range(0, 15).mapToObj(i -> "s" + i).toArray(String[]::new);
    Stream.of(names).forEach(name -> commitFaults.add(refusal(ErrorCode.UPLOAD_LOST, name)));

    assertEquals(7, load(names).version());
    assertEquals(30, uploads.size());
  }

  @Test
  void commitWhoseReplyIsLostIsSettledByRepeatingIt() {
    commitFaults.addAll(List.of(HANG_UP, refusal(ErrorCode.NO_QUORUM)));

    assertEquals(7, load("a").version());
    assertEquals(1, uploads.size());
  }

  @Test
  void loadThatDoesNotFitTheDisksIsNotRepeatedAndGivesUpItsUploads() {
    var full = FullDisk.refusal(new IOException("No space left on device"));
    Map<String, Object> error = new HashMap<>(full.details());
    error.putAll(Map.of("code", full.code(), "message", full.getMessage()));
    commitFaults.add(reply -> reply(reply, 503, Map.of("error", error)));

    var failure = assertThrows(SeqshardException.class, () -> load("a"));

    assertEquals(full.getMessage(), failure.getMessage());
    assertEquals(List.of("a"), discarded);
  }

  @Test
  void refusalAfterALostReplyCountsOnlyIfTheIdIsVoid() {
    var voided = Map.of("code", ErrorCode.CONFLICT, "message", "No.", Outcome.VOID, true);
    commitFaults.addAll(List.of(HANG_UP, refusal(ErrorCode.CONFLICT)));
    commitFaults.addAll(List.of(HANG_UP, reply -> reply(reply, 409, Map.of("error", voided))));

    var unsettled = assertThrows(SeqshardException.class, () -> load("a"));
    var settled = assertThrows(SeqshardException.class, () -> load("a"));

    assertEquals(ErrorCode.OUTCOME_UNKNOWN, unsettled.code());
    assertEquals(ErrorCode.CONFLICT, settled.code());
  }

  @Test
  void commitThatCannotBeSettledIsCalledUnknownAndKeepsItsUploads() {
    commitFaults.add(HANG_UP);

    var failure = assertThrows(SeqshardException.class, () -> load(Duration.ZERO, "a"));

    assertEquals(ErrorCode.OUTCOME_UNKNOWN, failure.code());
    assertEquals(List.of(), discarded);
  }

  @Test
  void refusedBatchLeavesNoUploadsBehind() {
    commitFaults.add(refusal(ErrorCode.CONFLICT));

    assertEquals(ErrorCode.CONFLICT, assertThrows(SeqshardException.class, () -> load("a")).code());
    assertEquals(List.of("a"), discarded);
  }

  @Test
  void fileThatFailsHalfWayIsNeverSentAsWhole() {
    var failing =
        new InputStream() {
          private int left = 100;

          @Override
          public int read() throws IOException {
            if (left-- == 0) {
              throw new IOException("bad sector");
            }
            return 'A';
          }

          @Override
          public int read(byte[] into, int from, int length) throws IOException {
            into[from] = (byte) read();
            return 1;
          }
        };
    var samples = List.of(sample(new InputFile("a.fa", 200_000, () -> failing)));

    var failure = assertThrows(SeqshardException.class, () -> load(Duration.ofMinutes(5), samples));

    assertTrue(failure.getMessage().matches("a.fa: .*bad sector.*"), failure::getMessage);
    assertEquals(List.of(), uploads);
  }

  @Test
  void batchOverALimitIsRefusedUnsentAndByADryRun() {
    var fasta = InputFile.ofText("f", ">c\nACGT\n");
    var samples =
        List.of(new SampleInput("s", List.of(), Map.of("a", "x".repeat(20_000)), fasta, Map.of()));

    var dry =
        assertThrows(SeqshardException.class, () -> DryRun.problems(samples, Progress.SILENT));
    var real = assertThrows(SeqshardException.class, () -> load(Duration.ofMinutes(5), samples));

    assertEquals(
        List.of(ErrorCode.TOO_LARGE, ErrorCode.TOO_LARGE), List.of(dry.code(), real.code()));
    assertEquals(List.of(), uploads);
  }

  private static List<SampleInput> genomes(int from, int to, boolean related) {
    return IntStream.range(from, to)
        .mapToObj(
            i -> {
              var text = new StringBuilder(">g" + i + "\n");
              new SplittableRandom(related ? 0 : i)
                  .ints(GenomeCoder.SMALLEST_FILE_BYTES, 0, 4)
                  .forEach(base -> text.append("ACGT".charAt(base)));
              return sample(InputFile.ofText("g" + i, text.toString()));
            })
        .toList();
  }

  @Test
  void relativesTravelAsDeltasAndTheirTemplateOnceToANode() {
    load(Duration.ofMinutes(5), genomes(0, 12, true));

    assertEquals(12, uploads.size());
    assertTrue(templates.size() <= nodes.size(), templates::toString);
    assertTrue(sentBytes.get() < 1000, sentBytes::toString);
  }

  private void keepTemplateOf(List<SampleInput> samples) {
    load(Duration.ofMinutes(5), samples);
    kept = lastTemplate;
    templates.clear();
    sentBytes.set(0);
  }

  @Test
  void laterSenderFetchesAKeptTemplateThoughAHolderFails() {
    keepTemplateOf(genomes(0, 3, true));
    pieceFails.set(true);

    load(Duration.ofMinutes(5), genomes(3, 9, true));

    assertEquals(List.of(), templates);
    assertTrue(sentBytes.get() < 1000, sentBytes::toString);
  }

  @Test
  void keptTemplateOfAnotherSpeciesIsNotUsed() {
    keepTemplateOf(genomes(1, 4, false));

    load(Duration.ofMinutes(5), genomes(0, 6, true));

    assertTrue(templates.contains("null"), templates::toString);
    assertTrue(sentBytes.get() < 1000, sentBytes::toString);
  }

  @Test
  void unrelatedGenomesTravelWholeAndMakeFewTemplates() {
    load(Duration.ofMinutes(5), genomes(0, 12, false));

    assertEquals(12, uploads.size());
    assertTrue(madeTemplates.size() <= 2, templates::toString);
    assertTrue(templates.size() <= madeTemplates.size() * nodes.size(), templates::toString);
  }

  /** One at a time they never queue at a node, which is the only cause for a further transfer. */
  @Test
  void templatesOfUnrelatedGenomesTravelOnceUnlessGenomesQueue() {
    try (var client = new Client(urls().subList(0, 1), "token", null, Duration.ofMinutes(5));
        var loader = new Loader(client, 12, Progress.SILENT, SentSamples.UNNOTED)) {
      genomes(0, 12, false).forEach(genome -> loader.batch(List.of(genome)).commit(false));
    }

    assertEquals(12, uploads.size());
    assertEquals(2, madeTemplates.size());
    assertEquals(2, templates.size(), templates::toString);
  }

  @Test
  void lostTemplateIsSentAgainUnlessAPurgeTookIt() {
    try (var client = new Client(urls().subList(0, 1), "token", null, Duration.ofMinutes(5));
        var loader = new Loader(client, 4, Progress.SILENT, SentSamples.UNNOTED)) {
      loader.batch(genomes(0, 1, true)).commit(false);
      uploadFaults.add(refusal(ErrorCode.UPLOAD_LOST));
      loader.batch(genomes(1, 2, true)).commit(false);
      assertEquals(List.of("null", "purged=3"), templates);

      uploadFaults.add(refusal(ErrorCode.UPLOAD_LOST));
      templateFaults.add(refusal(ErrorCode.CONFLICT));
      loader.batch(genomes(2, 3, true)).commit(false);
      assertEquals(List.of("null", "purged=3", "purged=3", "null"), templates);
    }
  }

  @Test
  void genomeOfALargeTrackIsSentAgainOnlyIfLostAndCountsOnce() {
    var track =
        new TrackInput(InputFile.ofText("t.bed", "#".repeat(2 << 20)), RegionOptions.DEFAULT);
    InputFile fasta = genomes(0, 1, true).getFirst().fasta();
    var samples = List.of(new SampleInput("a", List.of(), Map.of(), fasta, Map.of("t", track)));
    trackFaults.addAll(List.of(refusal(ErrorCode.OVERLOADED), refusal(ErrorCode.UPLOAD_LOST)));
    var counted = new AtomicLong();
    var progress =
        new Progress() {
          @Override
          public void sent(long bytes) {
            counted.addAndGet(bytes);
          }
        };

    try (var client = new Client(urls().subList(0, 1), "token", null, Duration.ofMinutes(5));
        var loader = new Loader(client, 4, progress, SentSamples.UNNOTED)) {
      loader.batch(samples).commit(false);
    }

    assertEquals(2, uploads.size());
    assertEquals(Loader.bytes(samples), counted.get());
  }

  @Test
  void stoppedSenderSendsOnlyWhatIsNewOrChangedOrLost(@TempDir Path folder) throws IOException {
    List<SampleInput> samples = new ArrayList<>();
    for (String name : List.of("a", "b", "c", "d")) {
      samples.add(
          sample(
              InputFile.of(name, Files.writeString(folder.resolve(name), ">" + name + "\nACGT"))));
    }
    Path notes = folder.resolve("sent");
    try (var client = new Client(urls().subList(0, 1), "token", null, Duration.ofMinutes(5))) {
      try (var stopped =
          new Loader(client, 4, Progress.SILENT, SentSamples.in(notes, Progress.SILENT))) {
        stopped.batch(samples.subList(0, 3)).upload();
      }
      uploads.clear();
      samples.set(
          1, sample(InputFile.of("b", Files.writeString(folder.resolve("b"), ">b\nACGTT"))));
      commitFaults.add(refusal(ErrorCode.UPLOAD_LOST, "c"));

      try (var again =
          new Loader(client, 4, Progress.SILENT, SentSamples.in(notes, Progress.SILENT))) {
        assertEquals(7, again.batch(samples).commit(false).version());
      }
    }

    assertEquals(List.of("b", "c", "d"), uploads.stream().map(Upload::text).sorted().toList());
  }

  @Test
  void dryRunReportsEveryBadFile() {
    var samples =
        Stream.of(">c\nAC?\n", ">c\nACGT\n", "ACGT\n")
            .map(text -> sample(InputFile.ofText("f" + text.length(), text)))
            .toList();

    List<String> problems = DryRun.problems(samples, Progress.SILENT);

    assertEquals(List.of("f7:2", "f5:1"), problems.stream().map(p -> p.substring(0, 4)).toList());
  }
}
