package org.seqshard.index.match;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.text.Roster;

/**
 * Counts by sample id, added to 64 samples at a time. A count is one number for its word of ids,
 * plus a byte of its own, so eight additions count a hit in any of the 64, without a branch. Full
 * bytes spill into longs.
 */
final class Tally implements Roster.Words {
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final int MOST_IN_A_BYTE = 255;

  private final long[] selected;

  /** For each word of ids, what all of them have. */
  private final long[] shared;

  /** For each word of ids, eight words of which the nth counts bit n of each of its bytes. */
  private final long[] bytes;

  /** For each word of ids, at least the greatest of its bytes, and 0 only if it never had any. */
  private final int[] additions;

  private long @Nullable [] spilled;

  /** Takes counts of any sample, but lists only those in this bitmap of ids. */
  Tally(long[] selected) {
    this.selected = selected;
    shared = new long[selected.length];
    bytes = new long[selected.length * Byte.SIZE];
    additions = new int[selected.length];
  }

  /** Adds one for each sample in a word of a bitmap of ids. */
  @Override
  public void add(int word, long samples) {
    if (word >= shared.length || (samples & selected[word]) == 0) {
      return;
    }
    if ((selected[word] & ~samples) == 0) {
      shared[word]++;
      return;
    }
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      bytes[word * Byte.SIZE + bit] += samples >>> bit & LOW_BITS;
    }
    if (++additions[word] == MOST_IN_A_BYTE) {
      spill(word);
    }
  }

  void add(int sample) {
    add(sample >>> 6, 1L << sample);
  }

  private void spill(int word) {
    if (spilled == null) {
      spilled = new long[shared.length * Long.SIZE];
    }
    for (int sample = word * Long.SIZE; sample < (word + 1) * Long.SIZE; sample++) {
      spilled[sample] += recent(sample);
    }
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      bytes[word * Byte.SIZE + bit] = 0;
    }
    additions[word] = 1;
  }

  private long recent(int sample) {
    return bytes[(sample >>> 6) * Byte.SIZE + (sample & 7)] >>> (sample & 56) & MOST_IN_A_BYTE;
  }

  /** The selected samples of a word that may have a count. */
  private long counted(int word) {
    return shared[word] != 0 || additions[word] != 0 ? selected[word] : 0;
  }

  /** At least as many as {@link #list} gives. */
  int mostSamples() {
    int samples = 0;
    for (int word = 0; word < shared.length; word++) {
      samples += Long.bitCount(counted(word));
    }
    return samples;
  }

  /** Writes the samples with a count, and it, from a row on, and returns the row after them. */
  int list(long[] samples, long[] counts, int firstRow) {
    int row = firstRow;
    for (int word = 0; word < shared.length; word++) {
      for (long rest = counted(word); rest != 0; rest &= rest - 1) {
        int sample = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
        samples[row] = sample;
        counts[row] = shared[word] + recent(sample) + (spilled == null ? 0 : spilled[sample]);
        row += Long.signum(counts[row]);
      }
    }
    return row;
  }
}
