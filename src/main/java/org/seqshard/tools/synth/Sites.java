package org.seqshard.tools.synth;

import com.carrotsearch.hppc.IntArrayList;
import java.util.SplittableRandom;

/**
 * The shared variants of one block, each with the share of samples that carry it. Samples draw
 * every site on its own: linkage would make neighbours travel together and the text easier to
 * share.
 *
 * @param odds a site's frequency, out of 2^31
 */
record Sites(int[] variants, int[] odds) {
  private static final double CARRIED_A_BASE = 1.1e-3;
  private static final double RAREST = 1e-4;
  private static final double COMMONEST = 0.9;

  /**
   * Sites of frequency f have a density of f^-(1 + SKEW). A constant population has no skew; one
   * that has grown, as ours has, has more rare variants, and those are what enlarge a dictionary.
   */
  private static final double SKEW = 0.25;

  private static final double LOW = StrictMath.pow(COMMONEST, -SKEW);
  private static final double HIGH = StrictMath.pow(RAREST, -SKEW);
  private static final double MEAN_FREQUENCY =
      SKEW / (1 - SKEW) * (COMMONEST * LOW - RAREST * HIGH) / (HIGH - LOW);

  static Sites of(long seed, int block, int bases) {
    SplittableRandom random = Dice.SITES.of(seed, block);
    int[] variants = new int[(int) Math.round(bases * CARRIED_A_BASE / MEAN_FREQUENCY)];
    int[] odds = new int[variants.length];
    for (int i = 0; i < variants.length; i++) {
      variants[i] = Variant.draw(random.nextInt(bases), random);
      double root = random.nextDouble(LOW, HIGH);
      // root^(-1 / SKEW)
      odds[i] = (int) (Integer.MAX_VALUE / (root * root * root * root));
    }
    return new Sites(variants, odds);
  }

  /** The variants that one sample carries, in no order. */
  IntArrayList draw(SplittableRandom random) {
    var carried = new IntArrayList(128);
    for (int i = 0; i < odds.length; i++) {
      if (random.nextInt() >>> 1 < odds[i]) {
        carried.add(variants[i]);
      }
    }
    return carried;
  }
}
