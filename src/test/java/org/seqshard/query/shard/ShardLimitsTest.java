package org.seqshard.query.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.common.MemoryBudget;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.query.gateway.Account;
import org.seqshard.wire.ShardRequest;

/** Work on a shard is refused, and the node lives, when others hold the heap. */
class ShardLimitsTest {
  private static final long BUDGET_BYTES = 64 << 20;

  @TempDir Path folder;
  private LoadCluster cluster;

  @BeforeEach
  void load() {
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

  @AfterEach
  void close() {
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
