package org.seqshard.tools.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.SeqshardException;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class LoadGeneratorTest {
  @Test
  void loadedCohortAnswersTheTrafficRightly(@TempDir Path folder) throws IOException {
    var cohort = new Cohort(new CohortSpec(1, 60_000, 2, true, false));
    var schedule =
        new Schedule(
            List.of(40),
            Duration.ZERO,
            Duration.ofSeconds(1),
            4,
            Duration.ofSeconds(5),
            4,
            1,
            Schedule.Share.ALL);
    try (var cluster = new TestCluster(folder, 1)) {
      Client client = cluster.client();
      assertEquals(1, Loader.load(client, cohort.samples(0, 4)).version());
      var traffic = new Traffic(cohort, 4, 0);
      // A first query compiles its plan, which must not eat the time that a census is allowed.
      var _ = cluster.query(traffic.census(0).sql());

      var generator = new LoadGenerator(client, cohort, schedule);
      var report = new Report(generator.measuredFromMicros(0));
      generator.run(report::add);
      generator.close();
      Verdict verdict = generator.verify();

      assertEquals(40, report.requests());
      assertEquals(Map.of(), report.errors());
      assertEquals(List.of(), verdict.wrong());
      assertTrue(verdict.nonZero() > 20, verdict::toString);
      assertThrows(
          SeqshardException.class,
          () -> new LoadGenerator(client, new Cohort(CohortSpec.related(2, 60_000)), schedule));
    }
  }

  @Test
  void checkOfOneSampleComparesSomethingOrFails(@TempDir Path folder) throws IOException {
    var cohort = new Cohort(CohortSpec.related(1, 60_000));
    try (var cluster = new TestCluster(folder, 1)) {
      Client client = cluster.client();
      assertEquals(1, Loader.load(client, cohort.samples(0, 8)).version());
      var _ = cluster.query(new Traffic(cohort, 8, 0).census(0).sql());

      for (int seed = 1; seed <= 4; seed++) {
        var oneCensus =
            new Schedule(
                List.of(1),
                Duration.ZERO,
                Duration.ofSeconds(1),
                1,
                Duration.ofSeconds(5),
                1,
                seed,
                Schedule.Share.ALL);
        try (var generator = new LoadGenerator(client, cohort, oneCensus)) {
          assertThrows(SeqshardException.class, generator::verify);
          generator.run(_ -> {});
          assertEquals(1, generator.verify().counts());
        }
      }
    }
  }
}
