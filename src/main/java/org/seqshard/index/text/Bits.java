package org.seqshard.index.text;

/** Bitmaps as bare words, for loops in which {@code BitSet}'s unbounded searches cost too much. */
final class Bits {
  private Bits() {}

  static int words(int bits) {
    return (bits + Long.SIZE - 1) >>> 6;
  }

  static boolean get(long[] words, int bit) {
    return (words[bit >>> 6] >>> bit & 1) != 0;
  }

  static void flip(long[] words, int bit) {
    words[bit >>> 6] ^= 1L << bit;
  }

  static void clear(long[] words, int bit) {
    words[bit >>> 6] &= ~(1L << bit);
  }

  /** Flips the bits from one up to, not including, another. */
  static void flip(long[] words, int from, int to) {
    if (from < to) {
      int last = (to - 1) >>> 6;
      long mask = -1L << from;
      for (int word = from >>> 6; word < last; word++) {
        words[word] ^= mask;
        mask = -1L;
      }
      words[last] ^= mask & -1L >>> -to;
    }
  }

  /** The bits that are set from one word up to another. */
  static int count(long[] words, int from, int to) {
    int count = 0;
    for (int word = from; word < to; word++) {
      count += Long.bitCount(words[word]);
    }
    return count;
  }

  /** How many bits in a row are set from one on, counting no further than the limit. */
  static int run(long[] words, int from, int limit) {
    int word = from >>> 6;
    long clear = ~words[word] & -1L << from;
    while (clear == 0 && (word + 1) * Long.SIZE < from + limit) {
      clear = ~words[++word];
    }
    return Math.min(limit, word * Long.SIZE + Long.numberOfTrailingZeros(clear) - from);
  }
}
