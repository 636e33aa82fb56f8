package org.seqshard.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.upkeep.ClusterCheck;
import org.seqshard.wire.ActivityReport;
import org.seqshard.wire.Command;
import org.seqshard.wire.DropReplica;
import org.seqshard.wire.Range;

class ThirdCopyTest {
  @Test
  void statusAndCheckReportARangeThatLacksIt(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 5)) {
      cluster.load(new Cohort(CohortSpec.related(2, 10_000)).samples(0, 1));
      var asker = cluster.nodes.getFirst();
      var check = new ClusterCheck(cluster.catalog.at(asker.name), asker.peers);
      assertEquals(List.of(), check.run().problems());
      Range range = cluster.catalog.state().ranges().getFirst();
      var drop =
          DropReplica.newBuilder()
              .setRange(range.getId())
              .setLost(true)
              .addAllNodes(range.getReplicasList().subList(2, range.getReplicasCount()));

      cluster.catalog.submit(Command.newBuilder().setDropReplica(drop)).orThrow();

      assertEquals(
          List.of("Range " + range.getId() + " has 2 of 3 copies."), check.run().problems());
      CatalogState state = cluster.catalog.state();
      var reports =
          Maps.transformValues(
              state.nodes(), node -> ActivityReport.newBuilder().setBoot(node.getBoot()).build());
      assertEquals(
          List.of("Ranges that have yet to get all 3 copies: 1."),
          ClusterStatus.of(state, reports, _ -> false, true, 3).problems());
    }
  }
}
