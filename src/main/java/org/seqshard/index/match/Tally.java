package org.seqshard.index.match;

import org.jspecify.annotations.Nullable;

/**
 * Counts by sample id, added to 64 samples at a time. Each sample has a byte of a word, so eight
 * additions count a hit in any of the 64, without a branch. Full bytes spill into longs.
 */
final class Tally {
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final int MOST_IN_A_BYTE = 255;

  /** For each word of ids, eight words of which the nth counts bit n of each of its bytes. */
  private final long[] bytes;

  private final int[] additions;
  private final long[] counted;
  private long @Nullable [] spilled;

  /** For sample ids that fit in a bitmap of so many words. */
  Tally(int words) {
    bytes = new long[words * Byte.SIZE];
    additions = new int[words];
    counted = new long[words];
  }

  /** Adds one for each sample in a word of a bitmap of ids. */
  void add(int word, long samples) {
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      bytes[word * Byte.SIZE + bit] += samples >>> bit & LOW_BITS;
    }
    counted[word] |= samples;
    if (++additions[word] == MOST_IN_A_BYTE) {
      spill(word);
    }
  }

  void add(int sample) {
    add(sample >>> 6, 1L << sample);
  }

  private void spill(int word) {
    if (spilled == null) {
      spilled = new long[counted.length * Long.SIZE];
    }
    for (long rest = counted[word]; rest != 0; rest &= rest - 1) {
      int sample = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
      spilled[sample] += recent(sample);
    }
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      bytes[word * Byte.SIZE + bit] = 0;
    }
    additions[word] = 0;
  }

  private long recent(int sample) {
    return bytes[(sample >>> 6) * Byte.SIZE + (sample & 7)] >>> (sample & 56) & MOST_IN_A_BYTE;
  }

  /** How many samples have a count above 0. */
  int samples() {
    int samples = 0;
    for (long word : counted) {
      samples += Long.bitCount(word);
    }
    return samples;
  }

  /** Writes those samples and their counts from a row on, and returns the row after them. */
  int list(long[] samples, long[] counts, int firstRow) {
    int row = firstRow;
    for (int word = 0; word < counted.length; word++) {
      for (long rest = counted[word]; rest != 0; rest &= rest - 1) {
        int sample = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
        samples[row] = sample;
        counts[row++] = recent(sample) + (spilled == null ? 0 : spilled[sample]);
      }
    }
    return row;
  }
}
