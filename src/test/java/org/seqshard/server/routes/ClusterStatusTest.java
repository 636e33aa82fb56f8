package org.seqshard.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.ActivityReport;

class ClusterStatusTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeThatHasNotJoinedOrIsLostHoldsNoCopy(boolean lost, @TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 2)) {
      cluster.load(new Cohort(CohortSpec.related(2, 10_000)).samples(0, 1));
      CatalogState state = cluster.catalog.state();
      Map<String, ActivityReport> reports = new HashMap<>();
      state.nodes().forEach((name, node) -> reports.put(name, ofRun(node.getBoot())));
      assertEquals(List.of(), ClusterStatus.of(state, reports, _ -> false, true, 2).problems());
      String name = cluster.nodes.getLast().name;
      if (!lost) {
        reports.put(name, ofRun(reports.get(name).getBoot() + 1));
      }

      var status = ClusterStatus.of(state, reports, node -> lost && node.equals(name), true, 2);

      assertTrue(status.problems().stream().anyMatch(problem -> problem.contains(name)));
      assertTrue(status.ranges().stream().allMatch(range -> range.available() == 1));
    }
  }

  private static ActivityReport ofRun(long boot) {
    return ActivityReport.newBuilder().setBoot(boot).build();
  }
}
