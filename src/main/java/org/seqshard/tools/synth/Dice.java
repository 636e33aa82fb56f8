package org.seqshard.tools.synth;

import com.google.common.hash.Hashing;
import java.util.SplittableRandom;

/** Independent random streams, one for each thing that must be made without the others. */
enum Dice {
  ANCESTORS,
  FAMILIES,
  TEXT,
  SITES,
  ALLELES,
  FEATURES,
  PEAKS,
  SHARED_REARRANGEMENTS,
  REARRANGEMENTS,
  FRAGMENTS,
  TAGS;

  SplittableRandom of(long seed, long... numbers) {
    var hasher = Hashing.murmur3_128().newHasher().putUnencodedChars(name()).putLong(seed);
    for (long number : numbers) {
      hasher.putLong(number);
    }
    return new SplittableRandom(hasher.hash().asLong());
  }

  static double logUniform(SplittableRandom random, double least, double most) {
    return least * StrictMath.pow(most / least, random.nextDouble());
  }

  /** The distance to the next event of a Poisson process. */
  static long gap(SplittableRandom random, double mean) {
    return (long) (-mean * StrictMath.log(1 - random.nextDouble()));
  }
}
