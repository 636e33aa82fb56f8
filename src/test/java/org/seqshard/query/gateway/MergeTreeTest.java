package org.seqshard.query.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.Cancellation;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.tools.reference.Reference;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

class MergeTreeTest {
  private static final int NODES = 12;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void countsThroughDelegatesEqualTheReference(int deadNodes) {
    List<SampleInput> samples = new Cohort(CohortSpec.related(1, 30_000)).samples(0, 4);
    try (var cluster = new LoadCluster(folder, NODES, LoadCluster.SETTINGS)) {
      var _ = cluster.load(samples);
      Set<String> methods = ConcurrentHashMap.newKeySet();
      cluster.beforeCall = call -> methods.add(call.method());
      cluster.nodes.stream().skip(1).limit(deadNodes).forEach(LoadCluster.Node::kill);
      LoadCluster.Node node = cluster.nodes.getFirst();
      var gateway =
          new Gateway(
              cluster.catalog.at(node.name), node.peers, node.shard, 1, MemoryBudget.OF_HEAP);
      CatalogState state = cluster.catalog.state();

      for (Search search : Search.values()) {
        Engine engine = gateway.engine(state, state.dataset(), search, new Cancellation(), _ -> {});
        var reference = new Reference(samples);
        assertEquals(
            hitsBySample(reference.scan(hits(reference).build())),
            hitsBySample(engine.scan(hits(engine).addMeasures(Measure.COUNT).build())),
            search.name());
      }
      assertTrue(methods.contains("Gather"), methods.toString());
    }
  }

  @Test
  void delegateStillKnowsTheFilesThatALoadHasJustReplaced() {
    var cohort = new Cohort(CohortSpec.related(1, 30_000));
    try (var cluster = new LoadCluster(folder, 2, LoadCluster.SETTINGS)) {
      var _ = cluster.load(cohort.samples(0, 2));
      var before = new Layout(cluster.catalog.state(), _ -> List.of(), null);
      var _ = cluster.load(cohort.samples(2, 4));
      var after = new Layout(cluster.catalog.state(), _ -> List.of(), before);
      var later = new Layout(cluster.catalog.state(), _ -> List.of(), after);

      assertNotEquals(before.bins().routes(), later.bins().routes());
      for (Layout layout : List.of(before, after)) {
        for (Route route : layout.bins().routes()) {
          assertEquals(route, later.route(route.range().getId(), route::equals));
        }
      }
    }
  }

  private static Scan.Builder hits(Engine engine) {
    var scan =
        Scan.newBuilder()
            .setSamples(Dataset.toBytes(engine.dataset().allIds()))
            .addOutputs(Output.newBuilder().setField(Field.SAMPLE));
    scan.getLeftBuilder().getMatchesBuilder().addMotifs("NNACGTNNNNNNNNNNNNNN");
    return scan;
  }

  /** Sums the second column, or counts the rows if there is none. */
  private static Map<String, Long> hitsBySample(RowSource rows) {
    Map<String, Long> hits = new TreeMap<>();
    try (rows) {
      for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          long count = batch.columns().size() == 1 ? 1 : (Long) batch.columns().get(1).get(row);
          hits.merge((String) batch.columns().getFirst().get(row), count, Long::sum);
        }
      }
    }
    assertEquals(4, hits.size());
    return hits;
  }
}
