package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.Entry.KEY_BITS;
import static org.seqshard.index.suffix.Entry.mask;

import org.seqshard.index.dna.Candidate;

/**
 * One seed of one pattern, for the keys with a given prefix, packed in a long. It goes to every
 * suffix range that meets the keys from {@link #firstKey} to {@link #lastKey}.
 *
 * <pre>
 * prefix (20 bits), its length (4), slack (1), the seed's start (5), its later parts (19), pattern (15)
 * </pre>
 */
public final class Lookup {
  static final int MAX_PREFIX_BASES = 10;

  private static final int PARTS_SHIFT = Candidate.PATTERN_BITS;
  private static final int START_SHIFT = PARTS_SHIFT + Seed.MAX_START;
  private static final int SLACK_SHIFT = START_SHIFT + 5;
  private static final int LENGTH_SHIFT = SLACK_SHIFT + 1;
  private static final int PREFIX_SHIFT = LENGTH_SHIFT + 4;

  private Lookup() {}

  static long of(int pattern, int slack, Seed seed, long prefix, int prefixBases) {
    return prefix << (Long.SIZE - 2 * prefixBases)
        | (long) prefixBases << LENGTH_SHIFT
        | (long) slack << SLACK_SHIFT
        | (long) seed.start() << START_SHIFT
        | (long) (seed.laterParts() >>> 1) << PARTS_SHIFT
        | pattern;
  }

  public static long firstKey(long lookup) {
    return (lookup & ~mask(PREFIX_SHIFT)) >>> (Long.SIZE - KEY_BITS);
  }

  /** The last key that the look-up reads, itself included. */
  public static long lastKey(long lookup) {
    return firstKey(lookup) | mask(KEY_BITS - 2 * prefixBases(lookup));
  }

  public static int pattern(long lookup) {
    return (int) (lookup & mask(Candidate.PATTERN_BITS));
  }

  static int prefixBases(long lookup) {
    return (int) (lookup >>> LENGTH_SHIFT & mask(PREFIX_SHIFT - LENGTH_SHIFT));
  }

  /** The mismatches that it allows beyond its probe's. */
  static int slack(long lookup) {
    return (int) (lookup >>> SLACK_SHIFT) & 1;
  }

  static Seed seed(long lookup) {
    return new Seed(
        (int) (lookup >>> START_SHIFT & mask(SLACK_SHIFT - START_SHIFT)),
        (int) (lookup >>> PARTS_SHIFT & mask(Seed.MAX_START)) << 1);
  }
}
