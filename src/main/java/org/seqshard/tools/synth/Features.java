package org.seqshard.tools.synth;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * An ancestor's annotation. A 50 Mb sample gets 1,000 genes, their promoters and some 3,500 peaks.
 *
 * @param peakSites the places where many samples have a peak
 */
record Features(List<Stretch> genes, List<Stretch> promoters, List<Stretch> peakSites) {
  private static final int BASES_A_GENE = 50_000;
  private static final int PEAK_SITES_A_GENE = 7;
  private static final double PEAK_SITE_USE = 0.4;
  private static final double PRIVATE_PEAKS_A_SITE = 0.1;

  // Log-normal lengths with a mean of 25.5 kb. Placed at random, they cover 40% of the genome.
  private static final double MEDIAN_GENE_BASES = 12_400;
  private static final double GENE_SPREAD = 1.2;
  private static final int UPSTREAM_BASES = 800;
  private static final int DOWNSTREAM_BASES = 200;

  static Features of(long seed, List<Stretch> chromosomes) {
    SplittableRandom random = Dice.FEATURES.of(seed);
    var features = new Features(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Stretch chromosome : chromosomes) {
      long genes = Math.max(1, Math.round((double) chromosome.length() / BASES_A_GENE));
      for (long i = 0; i < genes; i++) {
        features.addGene(chromosome, random);
      }
      for (long i = 0; i < genes * PEAK_SITES_A_GENE; i++) {
        features.peakSites.add(somewhere(chromosome, peakLength(random), random));
      }
    }
    return features;
  }

  private void addGene(Stretch chromosome, SplittableRandom random) {
    double length = MEDIAN_GENE_BASES * StrictMath.exp(GENE_SPREAD * random.nextGaussian());
    Stretch place = somewhere(chromosome, DOWNSTREAM_BASES + (long) length, random);
    Stretch gene = random.nextBoolean() ? place : place.flipped();
    Stretch promoter = gene.part(-UPSTREAM_BASES, DOWNSTREAM_BASES);
    genes.add(gene);
    promoters.add(
        new Stretch(
            Math.max(chromosome.from(), promoter.from()),
            Math.min(chromosome.to(), promoter.to()),
            gene.reversed()));
  }

  /**
   * One sample's peaks: some of the shared sites, never with the same ends, and a few of its own.
   */
  List<Stretch> peaks(long bases, SplittableRandom random) {
    List<Stretch> peaks = new ArrayList<>();
    for (Stretch site : peakSites) {
      long slack = 1 + site.length() / 4;
      if (random.nextDouble() < PEAK_SITE_USE) {
        peaks.add(site.part(random.nextLong(slack), site.length() - random.nextLong(slack)));
      }
      if (random.nextDouble() < PRIVATE_PEAKS_A_SITE) {
        peaks.add(somewhere(Stretch.forward(0, bases), peakLength(random), random));
      }
    }
    return peaks;
  }

  private static long peakLength(SplittableRandom random) {
    return (long) Dice.logUniform(random, 200, 2000);
  }

  private static Stretch somewhere(Stretch within, long wanted, SplittableRandom random) {
    long length = Math.min(wanted, within.length() / 2);
    long start = random.nextLong(within.length() - length);
    return within.part(start, start + length);
  }
}
