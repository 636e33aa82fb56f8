package org.seqshard.tools.synth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** Draws motifs that a cohort is likely to hold, on either strand. Thread-safe. */
public final class Motifs {
  public static final int LENGTH = 24;

  private static final int MOST_TRIES = 1000;

  private final Cohort cohort;
  private final int samples;

  /** Among unrelated genomes a motif comes from one of the first so many samples. */
  public Motifs(Cohort cohort, int samples) {
    this.cohort = cohort;
    this.samples = samples;
  }

  /** Text that the ancestor has once, anywhere. */
  public String singleCopy(SplittableRandom random) {
    Ancestor ancestor = ancestor(random);
    return unique(ancestor, List.of(Stretch.forward(0, ancestor.bases)), random);
  }

  /** Text that the ancestor has once, inside a gene or a promoter. */
  public String singleCopyIn(String track, SplittableRandom random) {
    Ancestor ancestor = ancestor(random);
    Features features = ancestor.features;
    return unique(
        ancestor, track.equals(Cohort.GENE) ? features.genes() : features.promoters(), random);
  }

  /** The name of a gene and of its promoter. */
  public String gene(SplittableRandom random) {
    return Cohort.GENE + (1 + random.nextInt(ancestor(random).features.genes().size()));
  }

  /** Part of the Alu-like or the L1-like consensus. */
  public String repeat(SplittableRandom random) {
    RepeatFamilies families = ancestor(random).families;
    return part(random.nextBoolean() ? families.alu : families.l1, random);
  }

  public String alu(SplittableRandom random) {
    return part(ancestor(random).families.alu, random);
  }

  public String l1(SplittableRandom random) {
    return part(ancestor(random).families.l1, random);
  }

  /** Part of one copy of the satellite's unit. */
  public String satellite(SplittableRandom random) {
    return part(
        ancestor(random).families.satellite(random.nextInt(1 << 20), LENGTH, random), random);
  }

  /** A unit of two or three letters, repeated. */
  public static String microsatellite(SplittableRandom random) {
    String unit = random(random).substring(0, random.nextInt(2, 4));
    return unit.repeat(LENGTH / unit.length());
  }

  private static String part(byte[] text, SplittableRandom random) {
    return motif(text, random.nextInt(text.length - LENGTH + 1), random);
  }

  /** The motif with up to so many letters changed. */
  public static String altered(String motif, int changes, SplittableRandom random) {
    byte[] letters = motif.getBytes(US_ASCII);
    for (int i = 0; i < changes; i++) {
      int at = random.nextInt(letters.length);
      letters[at] = Letters.substitute(letters[at], random.nextInt(3));
    }
    return new String(letters, US_ASCII);
  }

  public static String random(SplittableRandom random) {
    return new String(Letters.random(random, LENGTH), US_ASCII);
  }

  private Ancestor ancestor(SplittableRandom random) {
    return cohort.ancestor(random.nextInt(samples));
  }

  private static String unique(Ancestor ancestor, List<Stretch> places, SplittableRandom random) {
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      Stretch place = places.get(random.nextInt(places.size()));
      long start = place.from() + random.nextLong(place.length() - LENGTH + 1);
      int offset = (int) (start % Ancestor.BLOCK_BASES);
      byte[] text =
          ancestor.singleCopy((int) (start / Ancestor.BLOCK_BASES), offset, offset + LENGTH);
      if (text != null) {
        return motif(text, 0, random);
      }
    }
    throw new IllegalStateException("the genome is too small to have single-copy text there");
  }

  private static String motif(byte[] text, int offset, SplittableRandom random) {
    byte[] letters = Arrays.copyOfRange(text, offset, offset + LENGTH);
    return new String(random.nextBoolean() ? letters : Letters.reverseComplement(letters), US_ASCII)
        .toUpperCase(Locale.ROOT);
  }
}
