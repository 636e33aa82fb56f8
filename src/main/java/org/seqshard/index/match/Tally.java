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
    long[] counts = spilled();
    for (int place = 0; place < Long.SIZE; place++) {
      counts[word * Long.SIZE + place] += inByte(word, place);
    }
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

  private long inByte(int word, int place) {
    return bytes[word * Byte.SIZE + (place & 7)] >>> (place & -Byte.SIZE) & MOST_IN_A_BYTE;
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
    long[] more = wide.hasMore() ? new long[Long.SIZE] : null;
    int row = firstRow;
    for (int word = 0; word < selected.length; word++) {
      long ones = wide.ones(word);
      boolean hasBytes = additions[word] != 0;
      if (more != null) {
        Arrays.fill(more, 0);
        wide.addMore(word, selected[word], more);
      }
      for (long rest = counted(word); rest != 0; rest &= rest - 1) {
        int place = Long.numberOfTrailingZeros(rest);
        samples[row] = (long) word * Long.SIZE + place;
        counts[row] =
            (ones >>> place & 1)
                + (more == null ? 0 : more[place])
                + (hasBytes ? narrow(word, place) : 0);
        row += Long.signum(counts[row]);
      }
    }
    return row;
  }

  private long narrow(int word, int place) {
    return inByte(word, place) + (spilled == null ? 0 : spilled[word * Long.SIZE + place]);
  }
}
