package org.seqshard.index.dna;

/**
 * Picks 32-mers by a palindrome in their middle. That test is the same on both strands, and runs on
 * 32 positions at once.
 */
public final class Palindromes {
  /** One 32-mer in 256 has this many complementary pairs. */
  public static final int MOST_PAIRS = 4;

  private Palindromes() {}

  /** The low bit of each base of the first word at which a 32-mer with so many pairs starts. */
  public static long starts(long first, long second, int pairs) {
    long complementary =
        pair(first, second, 0, pairs)
            & pair(first, second, 1, pairs)
            & pair(first, second, 2, pairs)
            & pair(first, second, 3, pairs);
    return complementary & complementary >>> 1 & Bases.LOW_BITS;
  }

  /** Both bits of each base at which this pair is complementary, or does not count. */
  private static long pair(long first, long second, int pair, int pairs) {
    long left = Bases.join(first, second, Bases.WINDOW / 2 - 1 - pair);
    long right = Bases.join(first, second, Bases.WINDOW / 2 + pair);
    return (left ^ right) | (pairs - 1 - pair) >> 31;
  }
}
