package org.seqshard.query.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.query.gateway.Account;
import org.seqshard.wire.LocateWork;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.RangeRead;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardAsk;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/** Work on a shard is refused, and the node lives, when others hold the heap. */
class ShardLimitsTest {
  private static final long BUDGET_BYTES = 64 << 20;

  private static final int FLOOD = 200;

  @TempDir static Path folder;
  private static LoadCluster cluster;

  @BeforeAll
  static void load() {
    cluster = new LoadCluster(folder, 1, LoadCluster.SETTINGS.toBuilder().setMinCopies(1).build());
    String many =
        IntStream.range(0, 40_000)
            .mapToObj(i -> "a\t%d\t%d\tn%d\n".formatted(i % 50, 50 + i % 47, i))
            .collect(Collectors.joining());
    var tracks = Map.of("many", track(many), "gene", track("a\t10\t90\n"));
    var fasta = InputFile.ofText("s.fa", ">a\n" + "ACGT".repeat(25));
    cluster.load(List.of(new SampleInput("s", List.of(), Map.of(), fasta, tracks)));
  }

  private static TrackInput track(String bed) {
    return new TrackInput(InputFile.ofText("t.bed", bed), RegionOptions.DEFAULT);
  }

  @AfterAll
  static void close() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT name, count(*) FROM regions WHERE track = 'many' GROUP BY name",
        "SELECT name, locus FROM regions WHERE track = 'many'",
        "SELECT a.name, count(*) FROM regions a JOIN regions b ON overlapping(a.locus, b.locus)"
            + " WHERE a.track = 'many' AND b.track = 'gene' GROUP BY a.name"
      })
  void largeWorkIsRefusedOnlyWhileOthersHoldTheMemory(String query) {
    List<ShardRequest> requests = ShardRequests.of(cluster, List.of(query), folder.resolve("s"));
    var budget = new MemoryBudget(BUDGET_BYTES, BUDGET_BYTES);

    try (var _ = exhaust(budget)) {
      assertEquals(List.of("OVERLOADED"), errors(requests, budget));
    }
    // Together these would pass the budget, had any kept what it took.
    for (int i = 0; i < 20; i++) {
      assertEquals(List.of(), errors(requests, budget));
    }
  }

  @Test
  void censusIsAnsweredWhileOthersHoldTheMemory() {
    String census =
        "SELECT sample, count(*) FROM matches WHERE motif = 'ACGTACGTACGT'"
            + " AND inside(locus, 'gene') GROUP BY sample";
    List<ShardRequest> requests = ShardRequests.of(cluster, List.of(census), folder.resolve("s"));
    var budget = new MemoryBudget(BUDGET_BYTES, BUDGET_BYTES);

    try (var _ = exhaust(budget)) {
      assertEquals(List.of(), errors(requests, budget));
    }
  }

  /** The small budget runs out before the places do. */
  @ParameterizedTest
  @ValueSource(longs = {BUDGET_BYTES, Long.MAX_VALUE})
  void oneUsersStalledListingsRefuseNobodyElse(long totalBytes) throws InterruptedException {
    String listing = "SELECT chrom_start FROM regions WHERE track = 'many'";
    ShardRequest request =
        ShardRequests.of(cluster, List.of(listing), folder.resolve("s")).stream()
            .filter(asked -> ShardRequests.send(cluster.nodes.getFirst().shard, asked).size() > 5)
            .findAny()
            .orElseThrow();
    var budget = new MemoryBudget(BUDGET_BYTES, totalBytes);
    try (var shard = new ShardService(cluster.nodes.getFirst().store, Rumours.NONE, budget)) {
      var firstAnswers = new LinkedBlockingQueue<ShardAnswer>();
      StreamObserver<ShardAsk> asks = shard.read(ShardRequests.observer(firstAnswers::add));
      var ofAda = ShardAsk.newBuilder().setRequest(request.toBuilder().setUser("ada").setWindow(1));
      Set<String> errors = new TreeSet<>();
      for (int call = 1; call <= FLOOD; call++) {
        asks.onNext(ofAda.setCall(call).build());
        errors.add(firstAnswers.take().getErrorCode());
      }

      assertEquals(Set.of("", "OVERLOADED"), errors);
      assertEquals(
          "",
          ShardRequests.send(shard, request.toBuilder().setUser("bob").build())
              .getLast()
              .getErrorCode());
      asks.onError(new IllegalStateException("the gateway has gone"));
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "UNRECOGNIZED")
  void lookInADirectoryStopsWhenItIsCancelled(LocateWork.Report report) {
    int sample = cluster.catalog.state().dataset().sample("s").getId();
    var work = LocateWork.newBuilder().setReport(report).addSamples(sample).addChroms("b").build();
    List<RangeRead> reads =
        cluster.catalog.state().ranges(RangeKind.BIN_RANGE).stream()
            .map(
                range ->
                    RangeRead.newBuilder()
                        .setFileSet(range.getId())
                        .addAllFiles(range.getFilesList())
                        .build())
            .toList();
    List<Target> targets =
        new OpenRanges(cluster.nodes.getFirst().store).open(reads, ShardReply.newBuilder());
    var cancellation = new Cancellation();
    cancellation.cancel(ErrorCode.CANCELLED, "Enough.");

    assertThrows(SeqshardException.class, () -> Locator.locate(work, targets, cancellation));
  }

  private static MemoryBudget.Account exhaust(MemoryBudget budget) {
    MemoryBudget.Account others = budget.new Account();
    others.holdAfresh(budget, "others").add(BUDGET_BYTES - (64 << 10));
    return others;
  }

  private List<String> errors(List<ShardRequest> requests, MemoryBudget budget) {
    try (var shard = new ShardService(cluster.nodes.getFirst().store, Rumours.NONE, budget)) {
      return requests.stream()
          .map(request -> ShardRequests.send(shard, request).getLast().getErrorCode())
          .filter(code -> !code.isEmpty())
          .distinct()
          .toList();
    }
  }
}
