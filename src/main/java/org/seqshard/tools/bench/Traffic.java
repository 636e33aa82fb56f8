package org.seqshard.tools.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.Motifs;

/** The censuses that a consortium asks, each a function of its number. Thread-safe. */
final class Traffic {
  private static final double REPEAT_SHARE = 0.03;
  private static final double POPULAR_SHARE = 0.37;
  private static final double GENE_SHARE = 0.2;
  private static final double ABSENT_SHARE_OF_FRESH = 0.1;
  private static final int POPULAR_MOTIFS = 10_000;
  private static final double SMALLEST_SELECTION = 0.01;

  private final Motifs motifs;
  private final long cohortSeed;
  private final long seed;
  private final List<List<String>> selections = new ArrayList<>();
  private final double[] zipfSums = new double[POPULAR_MOTIFS];

  /** Generators with different seeds share their popular motifs and no others. */
  Traffic(Cohort cohort, int samples, long seed) {
    this.motifs = new Motifs(cohort, samples);
    this.cohortSeed = cohort.spec().seed();
    this.seed = new SplittableRandom(seed).nextLong();
    for (int i = 0; i < Cohort.TAGS.size(); i++) {
      Cohort.Tag first = Cohort.TAGS.get(i);
      selections.add(List.of(first.name()));
      for (Cohort.Tag second : Cohort.TAGS.subList(0, i)) {
        if (first.share() * second.share() >= SMALLEST_SELECTION) {
          selections.add(List.of(first.name(), second.name()));
        }
      }
    }
    Arrays.setAll(zipfSums, rank -> 1.0 / (rank + 1));
    Arrays.parallelPrefix(zipfSums, Double::sum);
  }

  Census census(long number) {
    var random = new SplittableRandom(seed + number);
    String track = random.nextDouble() < GENE_SHARE ? Cohort.GENE : Cohort.PROMOTER;
    List<String> tags = selections.get(random.nextInt(selections.size()));
    double kind = random.nextDouble();
    if (kind < REPEAT_SHARE) {
      return new Census(Census.Kind.REPEAT, motifs.repeat(random), track, tags);
    }
    if (kind < REPEAT_SHARE + POPULAR_SHARE) {
      var ofRank = new SplittableRandom(cohortSeed * POPULAR_MOTIFS + zipfRank(random));
      return new Census(Census.Kind.POPULAR, motifs.singleCopyIn(track, ofRank), track, tags);
    }
    // Promoters have only so many 24-mers; a change or two makes a second asking unlikely.
    String motif =
        random.nextDouble() < ABSENT_SHARE_OF_FRESH
            ? Motifs.random(random)
            : Motifs.altered(motifs.singleCopyIn(track, random), random.nextInt(1, 3), random);
    return new Census(Census.Kind.FRESH, motif, track, tags);
  }

  private int zipfRank(SplittableRandom random) {
    int found = Arrays.binarySearch(zipfSums, random.nextDouble(zipfSums[POPULAR_MOTIFS - 1]));
    return found >= 0 ? found : -found - 1;
  }
}
