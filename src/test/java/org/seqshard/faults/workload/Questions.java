package org.seqshard.faults.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.seqshard.faults.history.Genomes;
import org.seqshard.faults.history.RoughCohort;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.Motifs;

/**
 * The queries of a run. Each row starts with its sample and depends on no other, which lets the
 * verdict put any version's answer together from one run of the reference.
 *
 * @param heavy those whose answers are long enough to be streamed
 */
public record Questions(List<String> light, List<String> heavy) {
  /** The ways to find a motif. */
  public static final List<String> SEARCHES = List.of("auto", "seek", "local", "scan");

  private static final int DRAWN = 40;
  private static final String CENSUS = "SELECT sample, count(*) AS hits FROM matches WHERE ";
  private static final String LISTING =
      "SELECT sample, chrom, chrom_start, strand, mismatches, sequence FROM matches WHERE ";

  static Questions draw(Genomes genomes, int repeats, SplittableRandom random) {
    var motifs = new Motifs(genomes.related(), 1);
    List<String> light = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      light.add(CENSUS + near(motifs.singleCopy(random), 2) + " GROUP BY sample");
      light.add(
          CENSUS
              + near(motifs.repeat(random), 3)
              + " AND tagged(sample, 'treated') GROUP BY sample");
      light.add(
          CENSUS
              + near(Motifs.random(random).substring(0, 6), i % 2)
              + " AND inside(locus, '%s') GROUP BY sample".formatted(Cohort.TRACKS.get(i)));
      light.add(LISTING + near(motifs.singleCopy(random), i));
      light.add(LISTING + near(Motifs.random(random).substring(0, 8), 0));
    }
    light.add("SELECT sample, tags, contigs, bases, cardinality(tracks) AS tracks FROM samples");
    light.add("SELECT sample, track, chrom, chrom_start, chrom_end, name, strand FROM regions");
    light.add(
        "SELECT a.sample, a.name, b.name AS other, b.chrom_start FROM regions a JOIN regions b"
            + " ON near(a.locus, b.locus, 5000) WHERE a.track = 'peak' AND b.track = 'gene'");
    light.add(
        "SELECT m.sample, r.name, count(*) AS hits FROM matches m JOIN regions r"
            + " ON overlapping(m.locus, r.locus) WHERE m.motif = 'GATTA' AND r.track = 'extra'"
            + " GROUP BY m.sample, r.name");
    light.add(
        "SELECT sample, chrom_start, nearest_name(locus, 'extra') AS name,"
            + " distance(locus, 'extra') AS gap FROM regions WHERE track = 'promoter'");
    light.add("SELECT sample, track, chrom_start FROM regions WHERE name IN ('gene0', 'peak1')");
    light.add(
        "SELECT sample, track, name FROM regions WHERE chrom = 'chr1' AND chrom_start < 20000");
    light.add(
        LISTING + near(Motifs.random(random).substring(0, 5) + "RYN", 0) + " AND pam = 'NGG'");
    light.add(
        "SELECT sample, track, covered_bases(locus) AS bases FROM regions GROUP BY sample, track");
    light.add(
        "SELECT sample, locus, distance(locus, 'gene', 'same') AS gap FROM matches WHERE "
            + near(motifs.repeat(random), 2));
    light.add(
        "SELECT sample, locus, sequence_at(locus, 600, 5) AS text FROM regions WHERE track = 'peak'");
    RoughCohort rough = genomes.rough();
    if (rough != null) {
      var drawn =
          new DrawnQuestions(IntStream.range(0, 4).mapToObj(rough::sample).toList(), random);
      Stream.generate(drawn::next).limit(DRAWN).forEach(light::add);
      drawn.repeats(List.of("treated")).limit(repeats).forEach(light::add);
    }
    return new Questions(light, List.of(LISTING + near("ACT", 0)));
  }

  private static String near(String motif, int mismatches) {
    return "motif = '%s' AND mismatches <= %d".formatted(motif, mismatches);
  }
}
