package org.seqshard.tools.bench;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.Motifs;

/**
 * One row of the table of costs: a kind of 24-mer, sought with 2 mismatches in all samples.
 *
 * @param track null for hits anywhere
 * @param lists whether the hits are listed, in the checked samples only, instead of counted
 * @param motifs how many different ones are asked, over and over
 */
public record CostCase(
    String name,
    BiFunction<Motifs, SplittableRandom, String> draw,
    @Nullable String track,
    boolean lists,
    int motifs) {

  /** A repeat's cost varies tenfold along its consensus, so all builds are asked the same few. */
  private static final int REPEATS = 8;

  private static final int SINGLE_COPIES = 2000;

  public static final List<CostCase> USUAL =
      List.of(
          repeat("alu", Motifs::alu, null),
          repeat("alu", Motifs::alu, Cohort.GENE),
          repeat("alu", Motifs::alu, Cohort.PROMOTER),
          repeat("alu", Motifs::alu, Cohort.PEAK));

  public static final List<CostCase> OTHERS =
      List.of(
          repeat("l1", Motifs::l1, Cohort.GENE),
          repeat("l1", Motifs::l1, Cohort.PROMOTER),
          repeat("satellite", Motifs::satellite, null),
          repeat("microsatellite", (_, random) -> Motifs.microsatellite(random), null),
          repeat("microsatellite", (_, random) -> Motifs.microsatellite(random), Cohort.PROMOTER),
          repeat("poly-a", (_, _) -> "A".repeat(Motifs.LENGTH), Cohort.GENE),
          new CostCase("alu-listed", Motifs::alu, null, true, REPEATS),
          singleCopy(Cohort.GENE),
          singleCopy(Cohort.PROMOTER));

  private static CostCase repeat(
      String name, BiFunction<Motifs, SplittableRandom, String> draw, @Nullable String track) {
    return new CostCase(track == null ? name : name + "/" + track, draw, track, false, REPEATS);
  }

  private static CostCase singleCopy(String track) {
    return new CostCase(
        "single/" + track,
        (motifs, random) -> motifs.singleCopyIn(track, random),
        track,
        false,
        SINGLE_COPIES);
  }

  String sql(String motif, List<String> checkedSamples) {
    String rows =
        " FROM matches WHERE motif = '%s' AND mismatches <= %d".formatted(motif, Census.MISMATCHES)
            + (track == null ? "" : " AND inside(locus, '" + track + "')");
    return lists
        ? "SELECT sample, chrom, chrom_start%s AND sample IN ('%s')"
            .formatted(rows, String.join("', '", checkedSamples))
        : "SELECT sample, count(*)" + rows + " GROUP BY sample";
  }
}
