package org.seqshard.tools.bench;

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
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class CostsTest {
  private static final Cohort COHORT = new Cohort(CohortSpec.related(1, 100_000));

  @Test
  void everyKindOfRepeatIsCountedAndListedRightly(@TempDir Path folder) throws IOException {
    try (var cluster = new TestCluster(folder, 1)) {
      cluster.load(COHORT.samples(0, 6));
      var costs = new Costs(cluster.client(), COHORT, 6);

      for (var cases : List.of(CostCase.USUAL, CostCase.OTHERS)) {
        for (CostCase kind : cases) {
          var few = new CostCase(kind.name(), kind.draw(), kind.track(), kind.lists(), 3);
          Costs.Cost cost = costs.measure(few, 1, Duration.ZERO);
          assertTrue(cost.hits() > 0 || kind.track() != null, kind.name());
        }
      }
    }
  }

  @Test
  void wrongCountEndsTheRun(@TempDir Path folder) throws IOException {
    SampleInput first = COHORT.sample(0);
    var promotersAsGenes = Map.of(Cohort.GENE, first.tracks().get(Cohort.PROMOTER));
    try (var cluster = new TestCluster(folder, 1)) {
      cluster.load(
          List.of(
              new SampleInput(
                  first.name(), first.tags(), Map.of(), first.fasta(), promotersAsGenes)));
      var costs = new Costs(cluster.client(), COHORT, 1);

      var error =
          assertThrows(
              SeqshardException.class,
              () -> costs.measure(CostCase.USUAL.get(1), 1, Duration.ZERO));
      assertTrue(error.getMessage().startsWith("S00000 has "), error.getMessage());
    }
  }
}
