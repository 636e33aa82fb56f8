package org.seqshard.index.match;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts, for each bit, how many of some bitmaps have it. Up to two bitmaps stand for each power of
 * two, and a third is added to them with its carry passed on. So a bitmap costs one pass on
 * average, in a loop that the compiler turns into vector instructions.
 */
final class BitmapSums {
  private final int words;

  /** Those at 2n and 2n + 1 count 2^n times. */
  private long[] @Nullable [] held = new long[2][];

  private final ArrayDeque<long[]> spare = new ArrayDeque<>(2);
  private long added;

  BitmapSums(int words) {
    this.words = words;
  }

  /** A bitmap for the caller to fill from one word up to another, and to {@link #add}. */
  long[] room(int from, int to) {
    long[] bitmap = spare.pollLast();
    if (bitmap == null) {
      return new long[words];
    }
    Arrays.fill(bitmap, 0, from, 0);
    Arrays.fill(bitmap, to, words, 0);
    return bitmap;
  }

  /** Keeps the array. */
  void add(long[] bitmap) {
    added++;
    for (int slot = 0; ; slot += 2) {
      if (slot == held.length) {
        held = Arrays.copyOf(held, 2 * slot);
      }
      long[] sum = held[slot];
      long[] second = held[slot + 1];
      if (sum == null || second == null) {
        held[sum == null ? slot : slot + 1] = bitmap;
        return;
      }
      addThree(sum, second, bitmap);
      held[slot + 1] = null;
      spare.add(second);
    }
  }

  /** Leaves the low digits in the first and the high ones in the third. */
  private static void addThree(long[] first, long[] second, long[] third) {
    for (int word = 0; word < first.length; word++) {
      long a = first[word];
      long b = second[word];
      long c = third[word];
      first[word] = a ^ b ^ c;
      third[word] = (a & b) | ((a ^ b) & c);
    }
  }

  /** Whether {@link #ones} is not all there is. */
  boolean hasMore() {
    return added > 1;
  }

  /** Some of a word's counts, of one each. */
  long ones(int word) {
    long[] first = held[0];
    return first == null ? 0 : first[word];
  }

  /** Adds the rest of the counts of some of a word's bits to an array, by their place. */
  void addMore(int word, long bits, long[] counts) {
    for (int slot = 1; slot < held.length; slot++) {
      long[] bitmap = held[slot];
      for (long rest = bitmap == null ? 0 : bitmap[word] & bits; rest != 0; rest &= rest - 1) {
        counts[Long.numberOfTrailingZeros(rest)] += 1L << (slot >>> 1);
      }
    }
  }
}
