package org.seqshard.tools.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Locus;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.tools.reference.MotifSearch;
import org.seqshard.tools.reference.Reference;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;
import org.seqshard.wire.Fit;
import org.seqshard.wire.MatchSource;

class AnswerCheckTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void onePassCountsWhatTheReferenceFinds(long seed) throws IOException {
    var cohort = new Cohort(new CohortSpec(seed, 200_000, 2, seed % 2 == 0, false));
    var traffic = new Traffic(cohort, 1, seed);
    SampleInput sample = cohort.sample(1);
    List<String> motifs =
        LongStream.range(0, 400).mapToObj(n -> traffic.census(n).motif()).distinct().toList();
    var reference = new Reference(List.of(sample));
    var source = MatchSource.newBuilder().addAllMotifs(motifs).setMaxMismatches(2).build();
    for (String track : List.of(Cohort.PROMOTER, Cohort.GENE)) {
      long[] expected = new long[motifs.size()];
      MotifSearch.run(
          sample,
          source,
          hit -> {
            var locus = new Locus(sample.name(), hit.chrom(), hit.start(), hit.end(), hit.strand());
            boolean inside = reference.someFits(locus, track, Fit.getDefaultInstance());
            expected[motifs.indexOf(hit.motif())] += inside ? 1 : 0;
          });

      var questions = motifs.stream().map(m -> new Question.Hits(track, 2, List.of(m))).toList();
      assertArrayEquals(expected, CensusCounter.count(sample, questions));
      assertTrue(LongStream.of(expected).sum() > 50);
    }
  }

  @Test
  void comingSampleIsCheckedFromTheFirstVersionThatNamesIt() {
    var cohort = new Cohort(CohortSpec.related(1, 100_000));
    String motif = new Motifs(cohort, 1).singleCopyIn(Cohort.GENE, new SplittableRandom(1));
    var census = new Census(Census.Kind.FRESH, motif, Cohort.GENE, List.of("trial"));
    var check = new AnswerCheck(cohort, List.of(), List.of(0));

    check.take(census, 1, "sample\thits\n".getBytes(US_ASCII), true);
    check.take(census, 2, "sample\thits\n".getBytes(US_ASCII), true);
    check.take(census, 2, "sample\thits\nS00000\t1\n".getBytes(US_ASCII), true);
    Verdict verdict = check.counts().compare(cohort);

    assertEquals(2, verdict.counts());
    assertEquals(1, verdict.wrong().size());
  }

  @Test
  void wrongAnswersAreCaught(@TempDir Path folder) throws IOException {
    var cohort = new Cohort(CohortSpec.related(1, 100_000));
    String motif = new Motifs(cohort, 1).singleCopyIn(Cohort.GENE, new SplittableRandom(1));
    var census = new Census(Census.Kind.FRESH, motif, Cohort.GENE, List.of("trial"));
    var check = new AnswerCheck(cohort, List.of(0), List.of());

    assertEquals(-1, check.take(census, 1, "".getBytes(US_ASCII), true));
    assertEquals(
        -1, check.take(census, 1, "sample\thits\nS00000\t1\nS00000\t1\n".getBytes(US_ASCII), true));
    assertEquals(-1, check.take(census, 1, "sample\thits\nS00001\t1\n".getBytes(US_ASCII), true));
    assertEquals(1, check.take(census, 1, "sample\thits\nS00000\t1\n".getBytes(US_ASCII), true));
    assertEquals(new Verdict(1, 1, List.of("S00000"), List.of()), check.counts().compare(cohort));

    assertEquals(0, check.take(census, 1, "sample\thits\n".getBytes(US_ASCII), true));
    assertEquals(1, check.take(census, 1, "sample\thits\nS00000\t2\n".getBytes(US_ASCII), true));
    Path saved = folder.resolve("counts");
    check.counts().write(saved);
    assertEquals(2, Counts.read(List.of(saved)).compare(cohort).wrong().size());
  }
}
