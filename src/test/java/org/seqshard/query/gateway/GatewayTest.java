package org.seqshard.query.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.wire.Command;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Range;
import org.seqshard.wire.Scan;

class GatewayTest {
  private static final SampleInput SAMPLE =
      new SampleInput(
          "s",
          List.of(),
          Map.of(),
          InputFile.ofText("s.fa", ">a\nCCGATTACAGATTCCGATTACAGATTCC"),
          Map.of());

  private static final long BUDGET_BYTES = 64 << 20;

  @TempDir Path folder;

  @Test
  void queryGoesOnWithReplicasThatItsStateDoesNotName() {
    try (var cluster = new LoadCluster(folder, 2)) {
      var _ = cluster.load(List.of(SAMPLE));
      LoadCluster.Node later = cluster.nodes.getLast();
      later.kill();
      var record = cluster.catalog.state().nodes().get(later.name);
      var empty = requireNonNull(record).toBuilder().setBoot(record.getBoot() + 1);
      cluster.catalog.submit(MemoryCatalog.joining(JoinNode.newBuilder().setNode(empty))).orThrow();
      CatalogState held = cluster.catalog.state();
      assertTrue(held.ranges().stream().allMatch(range -> range.getReplicasCount() == 1));

      later = later.restart();
      cluster.nodes.getFirst().kill();

      Engine engine = engine(later, cluster, held, new Cancellation(), Account.NONE);
      assertEquals(2L, hits(engine, "GATTACAGATT"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workFindsTheFormerReplicasOfARangeThatHasMoved(boolean ended) throws IOException {
    try (var cluster = new LoadCluster(folder, 4)) {
      LoadCluster.Node node = cluster.nodes.getFirst();
      LoadCluster.Node gone = cluster.nodes.getLast();
      gone.kill();
      var other =
          new SampleInput("t", List.of(), Map.of(), InputFile.ofText("t", ">b\nAC"), Map.of());
      var _ = cluster.load(List.of(SAMPLE, other));
      var whole = new ByteArrayOutputStream();
      cluster.backups().write(Optional.empty(), Set.of(), whole);
      var image = cluster.catalog.state().toImage().toBuilder();
      image.getRangesBuilderList().forEach(range -> range.clearReplicas().addReplicas(gone.name));
      CatalogState held = CatalogState.of(image.build());

      try (var _ = cluster.catalog.at(node.name).hold()) {
        if (ended) {
          var _ = cluster.commit(new Change(null, false, List.of("t")));
          var _ = node.purge(false, Optional.empty());
        }
        cluster.catalog.shown = _ -> held;

        Engine engine = engine(node, cluster, held, new Cancellation(), Account.NONE);
        assertEquals(2L, hits(engine, "GATTACAGATT"));
        var fasta = new ByteArrayOutputStream();
        node.loads.exportGenome("t", null, () -> fasta);
        assertEquals(">b\nAC\n", fasta.toString(UTF_8));
        var backup = new ByteArrayOutputStream();
        cluster.backups().write(Optional.empty(), Set.of(), backup);
        assertArrayEquals(whole.toByteArray(), backup.toByteArray());
      }
    }
  }

  @Test
  void queryFindsTheReplicasThatHadItsFilesBeforeAMergeAndAMove() {
    try (var cluster = new LoadCluster(folder, 4)) {
      LoadCluster.Node node = cluster.nodes.getFirst();
      LoadCluster.Node gone = cluster.nodes.getLast();
      gone.kill();
      var _ = cluster.load(List.of(SAMPLE));
      var image = cluster.catalog.state().toImage().toBuilder();
      image.getRangesBuilderList().forEach(range -> range.clearReplicas().addReplicas(gone.name));
      CatalogState held = CatalogState.of(image.build());

      try (var _ = cluster.catalog.at(node.name).hold()) {
        image.getRangesBuilderList().forEach(Range.Builder::clearFiles);
        cluster.catalog.replace(CatalogState.of(image.build()));
        cluster.catalog.submit(Command.newBuilder().setRaiseFence(1)).orThrow();

        Engine engine = engine(node, cluster, held, new Cancellation(), Account.NONE);
        assertEquals(2L, hits(engine, "GATTACAGATT"));
      }
    }
  }

  @Test
  void candidatesOfARepeatAreChargedAndGivenBack() {
    var random = new Random(1);
    String tracts =
        Stream.generate(
                () -> letters(random, "ACGT", 100) + "GATTACAGATTCC" + "A".repeat(1_000) + "C")
            .limit(100)
            .collect(Collectors.joining());
    var sample =
        new SampleInput(
            "s", List.of(), Map.of(), InputFile.ofText("s.fa", ">a\n" + tracts), Map.of());
    var budget = new MemoryBudget(BUDGET_BYTES, BUDGET_BYTES);
    try (var cluster = new LoadCluster(folder, 2)) {
      var _ = cluster.load(List.of(sample));
      LoadCluster.Node node = cluster.nodes.getFirst();
      CatalogState state = cluster.catalog.state();
      var gateway =
          new Gateway(
              cluster.catalog.at(node.name), node.peers, node.shard, Gateway.MAX_FAN_OUT, budget);
      Engine engine =
          gateway.engine(state, state.dataset(), Search.SEEK, new Cancellation(), Account.NONE);

      assertEquals(97_700L, hits(engine, "A".repeat(24)));
      try (var others = budget.new Lease("others")) {
        // That leaves room for the candidates as they travel, but not for sorting them.
        others.take(BUDGET_BYTES - (1 << 20));
        var error = assertThrows(SeqshardException.class, () -> hits(engine, "A".repeat(24)));
        assertEquals(ErrorCode.OVERLOADED, error.code());
        others.take(1 << 20);
        assertEquals(100L, hits(engine, "GATTACAGATTCC"));
      }
      assertTrue(budget.new Lease("all").tryTake(BUDGET_BYTES));
    }
  }

  private static String letters(Random random, String alphabet, int length) {
    return random
        .ints(length, 0, alphabet.length())
        .mapToObj(i -> alphabet.substring(i, i + 1))
        .collect(Collectors.joining());
  }

  private static @Nullable Object hits(Engine engine, String motif) {
    try (RowSource rows = engine.scan(count(engine, List.of(motif)))) {
      return requireNonNull(rows.next()).columns().getFirst().get(0);
    }
  }

  @Test
  void choiceOfSeedsIsChargedAndCanBeCancelled() {
    var random = new Random(1);
    List<String> motifs =
        Stream.generate(() -> letters(random, "ACGTRYSWKM", 24)).limit(500).toList();
    try (var cluster = new LoadCluster(folder, 2)) {
      var _ = cluster.load(List.of(SAMPLE));
      var cancellation = new Cancellation();
      var charges = new AtomicInteger();
      Account account =
          _ -> {
            charges.incrementAndGet();
            cancellation.cancel(ErrorCode.DEADLINE_EXCEEDED, "Time is up.");
          };
      Engine engine =
          engine(cluster.nodes.getFirst(), cluster, cluster.catalog.state(), cancellation, account);

      // An explanation only plans.
      assertThrows(SeqshardException.class, () -> engine.explain(count(engine, motifs)));
      assertEquals(1, charges.get());
    }
  }

  private static Engine engine(
      LoadCluster.Node node,
      LoadCluster cluster,
      CatalogState state,
      Cancellation cancellation,
      Account account) {
    var gateway = new Gateway(cluster.catalog.at(node.name), node.peers, node.shard);
    return gateway.engine(state, state.dataset(), Search.AUTO, cancellation, account);
  }

  private static Scan count(Engine engine, List<String> motifs) {
    var scan = Scan.newBuilder().setSamples(Dataset.toBytes(engine.dataset().allIds()));
    scan.getLeftBuilder().getMatchesBuilder().addAllMotifs(motifs);
    return scan.addMeasures(Measure.COUNT).build();
  }
}
