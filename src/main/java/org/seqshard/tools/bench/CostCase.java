package org.seqshard.tools.bench;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.seqshard.tools.bench.Question.Hits;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.Motifs;

/**
 * One row of the table of costs: a kind of question, asked of all samples.
 *
 * @param lists whether hits are listed, in the checked samples only, instead of counted
 * @param questions how many different ones are asked, over and over
 */
public record CostCase(
    String name,
    BiFunction<Motifs, SplittableRandom, Question> draw,
    boolean lists,
    int questions) {

  /** A repeat's cost varies tenfold along its consensus, so all builds are asked the same few. */
  private static final int REPEATS = 8;

  private static final int SINGLE_COPIES = 2000;
  private static final int GUIDE_BASES = 20;
  private static final int GUIDE_MISMATCHES = 4;
  private static final int MANY = 1000;

  public static final List<CostCase> USUAL =
      List.of(
          repeat("alu", Motifs::alu, Hits.ANYWHERE),
          repeat("alu", Motifs::alu, Cohort.GENE),
          repeat("alu", Motifs::alu, Cohort.PROMOTER),
          repeat("alu", Motifs::alu, Cohort.PEAK));

  public static final List<CostCase> OTHERS =
      List.of(
          repeat("l1", Motifs::l1, Cohort.GENE),
          repeat("l1", Motifs::l1, Cohort.PROMOTER),
          repeat("satellite", Motifs::satellite, Hits.ANYWHERE),
          repeat("microsatellite", (_, random) -> Motifs.microsatellite(random), Hits.ANYWHERE),
          repeat("microsatellite", (_, random) -> Motifs.microsatellite(random), Cohort.PROMOTER),
          repeat("poly-a", (_, _) -> "A".repeat(Motifs.LENGTH), Cohort.GENE),
          new CostCase("alu-listed", USUAL.getFirst().draw, true, REPEATS),
          singleCopies("single", Cohort.GENE, 1, SINGLE_COPIES),
          singleCopies("single", Cohort.PROMOTER, 1, SINGLE_COPIES),
          new CostCase("guide", CostCase::guide, false, 4),
          new CostCase(
              "short/promoter",
              (_, _) -> new Hits(Cohort.PROMOTER, 0, List.of("CACGTG")),
              false,
              1),
          singleCopies("many", Cohort.PROMOTER, MANY, 2),
          new CostCase(
              "peaks", (motifs, random) -> new Question.PeaksNear(motifs.gene(random)), false, 8),
          new CostCase(
              "letters",
              (motifs, random) -> new Question.PromoterLetters(motifs.gene(random)),
              false,
              4));

  private static CostCase repeat(
      String name, BiFunction<Motifs, SplittableRandom, String> draw, String track) {
    return new CostCase(
        track.equals(Hits.ANYWHERE) ? name : name + "/" + track,
        (motifs, random) -> new Hits(track, Census.MISMATCHES, List.of(draw.apply(motifs, random))),
        false,
        REPEATS);
  }

  private static CostCase singleCopies(String name, String track, int atOnce, int questions) {
    return new CostCase(
        name + "/" + track,
        (motifs, random) -> {
          Stream<String> drawn = Stream.generate(() -> motifs.singleCopyIn(track, random));
          return new Hits(track, Census.MISMATCHES, drawn.limit(atOnce).distinct().toList());
        },
        false,
        questions);
  }

  private static Question guide(Motifs motifs, SplittableRandom random) {
    String guide = motifs.singleCopyIn(Cohort.GENE, random).substring(0, GUIDE_BASES);
    return new Hits(Hits.ANYWHERE, GUIDE_MISMATCHES, List.of(guide));
  }
}
