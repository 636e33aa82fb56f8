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
    long complementary = -1;
    // A constant number of turns lets the compiler unroll the loop and fix its shifts.
    for (int pair = 0; pair < MOST_PAIRS; pair++) {
      long differing =
          Bases.join(first, second, Bases.WINDOW / 2 - 1 - pair)
              ^ Bases.join(first, second, Bases.WINDOW / 2 + pair);
      complementary &= pair < pairs ? differing : -1;
    }
    return complementary & complementary >>> 1 & Bases.LOW_BITS;
  }
}
