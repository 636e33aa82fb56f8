package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.RunLayout.SIEVE_BASES;

/**
 * Compares a probe's plain letters on one side of a seed's bucket with a line of that side's
 * sieves, four in a word.
 */
final class Sieve {
  private static final long EACH = 0x0001_0001_0001_0001L;
  static final long ALL_FAILING = 0x8000_8000_8000_8000L;

  /** Whether it is for the bases before a key, or for those of the key. */
  final boolean left;

  private final long wanted;
  private final long places;
  private final int allowed;

  /**
   * @param places the low bit of each base to compare
   * @param allowed the mismatches on this side, the bucket's included
   */
  Sieve(boolean left, int wanted, int places, int allowed) {
    this.left = left;
    this.wanted = wanted * EACH;
    this.places = allowed < SIEVE_BASES ? places * EACH : 0;
    this.allowed = allowed;
  }

  /** Roughly the logarithm, to base 4, of how many entries fail for each that passes. */
  int strength() {
    return Long.bitCount(places) / 4 - 2 * allowed;
  }

  /**
   * Checks a line, and gives a bit for each entry that passes, the first one's lowest.
   *
   * @param known the mismatches that the line's buckets have in their own bases
   */
  int passing(Lines lines, long lineAt, int known) {
    long bias = bias(known);
    lines.check(lineAt);
    long failing = 0;
    for (int word = 0; word < Lines.WORDS; word++) {
      failing = failing >>> 1 | failing(lines.word(lineAt, word), bias);
    }
    long passing = ~failing & 0x7F00_7F00_FF00_FF00L;
    return passing == 0 ? 0 : inOrder(passing);
  }

  /** From a byte for each of a word's four sieves, with a bit for each word. */
  private static int inOrder(long passing) {
    int ordered = 0;
    for (int sieve = 0; sieve < 4; sieve++) {
      ordered |= Integer.expand((int) (passing >>> (16 * sieve + 8)), 0x1111_1111 << sieve);
    }
    return ordered;
  }

  /** With this added to a count in a sieve's top four bits, the highest says "too many". */
  long bias(int known) {
    return (Math.max(0, SIEVE_BASES - 1 - allowed + (left ? 0 : known)) << 12) * EACH;
  }

  /** The top bit of each of four sieves that has too many mismatches. */
  long failing(long sieves, long bias) {
    long bits = sieves ^ wanted;
    long differing = (bits | bits >>> 1) & places;
    return (((differing + (differing >>> 2)) & 0x3333 * EACH) * 0x1111 + bias) & ALL_FAILING;
  }
}
