package org.seqshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.routes.ClusterStatus;
import org.seqshard.server.routes.RunningQueryRoutes;
import org.seqshard.tools.client.Answer;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Readiness;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

/** What a node says when too many others are down. */
class OutageTest {
  private static final String SQL = "SELECT count(*) FROM matches WHERE motif = 'GATTA'";

  @TempDir Path folder;

  private static SeqshardException refusalOnceAlone(TestCluster cluster) {
    assertTrue(
        Patience.await(
            Duration.ofMinutes(1), () -> !new Readiness(cluster.client()).serves(cluster.url(0))));
    return assertThrows(
        SeqshardException.class, () -> cluster.client().send(Client.queryCall(SQL)));
  }

  @Test
  void withoutAMajorityTheMissingRangesAreStillNamed() throws IOException {
    try (var cluster = new TestCluster(folder, 3)) {
      cluster.load(new Cohort(CohortSpec.related(1, 20_000)).samples(0, 2));
      cluster.stop(1);
      cluster.stop(2);

      SeqshardException refusal = refusalOnceAlone(cluster);

      assertEquals(ErrorCode.RANGES_UNAVAILABLE, refusal.code());
      assertTrue(refusal.getMessage().startsWith("No query can run"), refusal.getMessage());
      assertEquals(
          cluster.status().ranges().stream()
              .filter(r -> r.available() == 0)
              .map(ClusterStatus.Range::id)
              .collect(Collectors.toSet()),
          ((List<?>) refusal.details().get("missing_ranges"))
              .stream().map(r -> ((Map<?, ?>) r).get("id")).collect(Collectors.toSet()));
    }
  }

  @Test
  void listOfQueriesNamesTheNodesThatItLacks() throws IOException {
    try (var cluster = new TestCluster(folder, 2)) {
      cluster.await(status -> status.problems().isEmpty());
      assertEquals(Optional.empty(), unheardNodes(cluster));
      cluster.stop(1);

      assertEquals(Optional.of(cluster.name(1)), unheardNodes(cluster));
    }
  }

  private static Optional<String> unheardNodes(TestCluster cluster) throws IOException {
    try (Answer answer = cluster.client().send(Call.get("/v1/queries"))) {
      return answer.header(RunningQueryRoutes.UNHEARD);
    }
  }

  @Test
  void withEveryRangeButNoMajorityNothingIsAnswered() throws IOException {
    try (var cluster = new TestCluster(folder, 2)) {
      cluster.load(new Cohort(CohortSpec.related(1, 20_000)).samples(0, 2));
      List<String> hits = cluster.query(SQL);
      cluster.stop(1);

      assertEquals(ErrorCode.NO_QUORUM, refusalOnceAlone(cluster).code());

      cluster.start(1);
      cluster.await(status -> status.problems().isEmpty());
      assertEquals(hits, cluster.query(SQL));
    }
  }
}
