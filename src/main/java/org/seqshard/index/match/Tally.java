package org.seqshard.index.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.text.Roster;

/**
 * Counts by sample id. Wide bitmaps of samples go to {@link BitmapSums}. For the others each sample
 * has a byte of a word, so eight additions count a hit in any of 64 samples, without a branch. Full
 * bytes spill into longs.
 */
final class Tally implements Roster.Samples {
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final int MOST_IN_A_BYTE = 255;

  private final long[] selected;
  private final BitmapSums wide;

  /** For each word of ids, eight words of which the nth counts bit n of each of its bytes. */
  private final long[] bytes;

  /** For each word of ids, at least the greatest of its bytes, and 0 only if it never had any. */
  private final int[] additions;

  private long @Nullable [] spilled;
  private @Nullable StepSums steps;

  /** Takes counts of any sample, but lists only those in this bitmap of ids. */
  Tally(long[] selected) {
    this.selected = selected;
    wide = new BitmapSums(selected.length);
    bytes = new long[selected.length * Byte.SIZE];
    additions = new int[selected.length];
  }

  @Override
  public void add(int sample) {
    int word = sample >>> 6;
    if (word < additions.length) {
      bytes[word * Byte.SIZE + (sample & 7)] += 1L << (sample & -Byte.SIZE);
      noteAddition(word);
    }
  }

  @Override
  public void add(int word, long samples) {
    if (word >= additions.length || samples == 0) {
      return;
    }
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      bytes[word * Byte.SIZE + bit] += samples >>> bit & LOW_BITS;
    }
    noteAddition(word);
  }

  private void noteAddition(int word) {
    if (++additions[word] == MOST_IN_A_BYTE) {
      spill(word);
    }
  }

  private void spill(int word) {
    addBytes(word, spilled(), word * Long.SIZE);
    Arrays.fill(bytes, word * Byte.SIZE, (word + 1) * Byte.SIZE, 0);
    additions[word] = 1;
  }

  private long[] spilled() {
    if (spilled == null) {
      spilled = new long[selected.length * Long.SIZE];
    }
    return spilled;
  }

  StepSums steps() {
    if (steps == null) {
      steps = new StepSums(spilled(), wide);
      Arrays.setAll(additions, word -> Math.max(1, additions[word]));
    }
    return steps;
  }

  private void addBytes(int word, long[] counts, int at) {
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      int place = at + bit;
      for (long rest = bytes[word * Byte.SIZE + bit]; rest != 0; rest >>>= Byte.SIZE) {
        counts[place] += rest & MOST_IN_A_BYTE;
        place += Byte.SIZE;
      }
    }
  }

  @Override
  public long[] room(int firstWord, int endWord) {
    return wide.room(Math.min(firstWord, selected.length), Math.min(endWord, selected.length));
  }

  @Override
  public void add(long[] samples) {
    wide.add(samples);
  }

  /** Whether a word's samples may have any count beside its {@link BitmapSums#ones}. */
  private boolean hasMore(int word) {
    return wide.hasMore() || additions[word] != 0;
  }

  private long counted(int word) {
    return selected[word] & (hasMore(word) ? -1 : wide.ones(word));
  }

  /** At least as many as {@link #list} gives. */
  int mostSamples() {
    int samples = 0;
    for (int word = 0; word < selected.length; word++) {
      samples += Long.bitCount(counted(word));
    }
    return samples;
  }

  /** Writes the samples with a count, and it, from a row on, and returns the row after them. */
  int list(long[] samples, long[] counts, int firstRow) {
    if (steps != null) {
      steps.finish();
    }
    long[] more = new long[Long.SIZE];
    int row = firstRow;
    for (int word = 0; word < selected.length; word++) {
      long ones = wide.ones(word);
      if (!hasMore(word)) {
        for (long rest = selected[word] & ones; rest != 0; rest &= rest - 1) {
          samples[row] = (long) word * Long.SIZE + Long.numberOfTrailingZeros(rest);
          counts[row++] = 1;
        }
        continue;
      }
      copyNarrow(word, more);
      wide.addMore(word, selected[word], more);
      for (long rest = selected[word]; rest != 0; rest &= rest - 1) {
        int place = Long.numberOfTrailingZeros(rest);
        long count = (ones >>> place & 1) + more[place];
        samples[row] = (long) word * Long.SIZE + place;
        counts[row] = count;
        row += Long.signum(count);
      }
    }
    return row;
  }

  /** Gives a word's counts, but for the wide ones. */
  private void copyNarrow(int word, long[] counts) {
    if (spilled == null) {
      Arrays.fill(counts, 0);
    } else {
      System.arraycopy(spilled, word * Long.SIZE, counts, 0, Long.SIZE);
    }
    addBytes(word, counts, 0);
  }
}
