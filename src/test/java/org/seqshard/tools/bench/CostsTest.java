package org.seqshard.tools.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class CostsTest {
  private static final Cohort COHORT = new Cohort(CohortSpec.related(1, 100_000));

  private static final Duration LIMIT = Duration.ofMinutes(1);

  @Test
  void everyKindOfQuestionIsAnsweredRightly(@TempDir Path folder) throws IOException {
    try (var cluster = new TestCluster(folder.resolve("cluster"), 1)) {
      cluster.load(COHORT.samples(0, 6));
      var costs = new Costs(cluster.client(), COHORT, 6);

      for (var cases : List.of(CostCase.USUAL, CostCase.OTHERS)) {
        for (CostCase kind : cases) {
          var few =
              new CostCase(kind.name(), kind.draw(), kind.lists(), Math.min(3, kind.questions()));
          Costs.Cost cost = costs.measure(few, 1, Duration.ZERO, LIMIT);
          assertTrue(cost.hits() > 0 || kind.name().contains("/"), kind.name());
        }
      }
      Path saved = folder.resolve("counts");
      costs.counts().write(saved);
      assertEquals(costs.counts(), Counts.read(List.of(saved)));
      assertEquals(List.of(), costs.counts().compare(COHORT).wrong());
    }
  }

  @Test
  void wrongCountIsFound(@TempDir Path folder) throws IOException {
    SampleInput first = COHORT.sample(0);
    var promotersAsGenes = Map.of(Cohort.GENE, first.tracks().get(Cohort.PROMOTER));
    try (var cluster = new TestCluster(folder, 1)) {
      cluster.load(
          List.of(
              new SampleInput(
                  first.name(), first.tags(), Map.of(), first.fasta(), promotersAsGenes)));
      var costs = new Costs(cluster.client(), COHORT, 1);

      var _ = costs.measure(CostCase.USUAL.get(1), 1, Duration.ZERO, LIMIT);

      String wrong = costs.counts().compare(COHORT).wrong().getFirst();
      assertTrue(wrong.startsWith("S00000 has "), wrong);
    }
  }
}
