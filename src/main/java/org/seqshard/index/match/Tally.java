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

  /** For each word of ids, what all of them have more than all of the word before. */
  private final long[] steps;

  /** For each word of ids, eight words of which the nth counts bit n of each of its bytes. */
  private final long[] bytes;

  /** For each word of ids, at least the greatest of its bytes, and 0 only if it never had any. */
  private final int[] additions;

  private long @Nullable [] spilled;

  /** Takes counts of any sample, but lists only those in this bitmap of ids. */
  Tally(long[] selected) {
    this.selected = selected;
    steps = new long[selected.length + 1];
    bytes = new long[selected.length * Byte.SIZE];
    additions = new int[selected.length];
  }

  /** Adds one for each sample in a word of a bitmap of ids. */
  @Override
  public void add(int word, long samples) {
    if (word >= selected.length || (samples & selected[word]) == 0) {
      return;
    }
    if ((selected[word] & ~samples) == 0) {
      addAll(word, word + 1);
      return;
    }
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      bytes[word * Byte.SIZE + bit] += samples >>> bit & LOW_BITS;
    }
    if (++additions[word] == MOST_IN_A_BYTE) {
      spill(word);
    }
  }

  @Override
  public void addAll(int firstWord, int endWord) {
    steps[Math.min(firstWord, selected.length)]++;
    steps[Math.min(endWord, selected.length)]--;
  }

  void add(int sample) {
    add(sample >>> 6, 1L << sample);
  }

  private void spill(int word) {
    if (spilled == null) {
      spilled = new long[selected.length * Long.SIZE];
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

  /** At least as many as {@link #list} gives. */
  int mostSamples() {
    int samples = 0;
    long shared = 0;
    for (int word = 0; word < selected.length; word++) {
      shared += steps[word];
      samples += shared != 0 || additions[word] != 0 ? Long.bitCount(selected[word]) : 0;
    }
    return samples;
  }

  /** Writes the samples with a count, and it, from a row on, and returns the row after them. */
  int list(long[] samples, long[] counts, int firstRow) {
    int row = firstRow;
    long shared = 0;
    for (int word = 0; word < selected.length; word++) {
      shared += steps[word];
      boolean differ = additions[word] != 0;
      for (long rest = shared != 0 || differ ? selected[word] : 0; rest != 0; rest &= rest - 1) {
        int sample = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
        samples[row] = sample;
        counts[row] =
            differ ? shared + recent(sample) + (spilled == null ? 0 : spilled[sample]) : shared;
        row += Long.signum(counts[row]);
      }
    }
    return row;
  }
}
