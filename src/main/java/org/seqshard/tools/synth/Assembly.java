package org.seqshard.tools.synth;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** One sample's contigs, as stretches of its haplotype. */
record Assembly(Haplotype haplotype, List<Contig> contigs) {
  private static final long MEAN_FRAGMENT_BASES = 500_000;
  private static final long FEWEST_FRAGMENTS = 20;

  /** None of the stretches is empty. */
  record Contig(String name, List<Stretch> stretches) {}

  static Assembly of(Ancestor ancestor, int sample, boolean fragmented) {
    var haplotype = new Haplotype(ancestor, sample);
    List<Contig> contigs = new ArrayList<>();
    for (List<Stretch> chromosome : Rearrangements.chromosomes(ancestor, sample)) {
      List<Stretch> placed =
          chromosome.stream().map(haplotype::place).filter(s -> s.length() > 0).toList();
      contigs.add(new Contig("chr" + (contigs.size() + 1), placed));
    }
    if (!fragmented) {
      return new Assembly(haplotype, contigs);
    }
    long meanBases = Math.min(MEAN_FRAGMENT_BASES, ancestor.bases / FEWEST_FRAGMENTS);
    return new Assembly(
        haplotype, fragment(contigs, meanBases, Dice.FRAGMENTS.of(ancestor.seed, sample)));
  }

  private static List<Contig> fragment(
      List<Contig> whole, long meanBases, SplittableRandom random) {
    List<List<Stretch>> fragments = new ArrayList<>();
    for (Contig chromosome : whole) {
      long wanted = 0;
      for (Stretch stretch : chromosome.stretches) {
        long done = 0;
        while (done < stretch.length()) {
          if (wanted == 0) {
            wanted = 1 + Dice.gap(random, (double) meanBases);
            fragments.add(new ArrayList<>());
          }
          long taken = Math.min(wanted, stretch.length() - done);
          fragments.getLast().add(stretch.part(done, done + taken));
          done += taken;
          wanted -= taken;
        }
      }
    }
    Collections.shuffle(fragments, random);
    List<Contig> contigs = new ArrayList<>();
    for (List<Stretch> fragment : fragments) {
      contigs.add(
          new Contig(
              "tig%d_%04x".formatted(contigs.size() + 1, random.nextInt(1 << 16)),
              random.nextBoolean()
                  ? fragment
                  : fragment.reversed().stream().map(Stretch::flipped).toList()));
    }
    return contigs;
  }
}
