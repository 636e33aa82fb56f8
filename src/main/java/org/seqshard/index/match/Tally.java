package org.seqshard.index.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.text.Roster;

/**
 * Counts by sample id, added to 64 samples at a time. Each sample has a byte of a word, so eight
 * additions count a hit in any of the 64, without a branch. Over many words these are loops that
 * the compiler turns into vector instructions. Full bytes spill into longs.
 */
final class Tally implements Roster.Words {
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final int MOST_IN_A_BYTE = 255;

  private final long[] selected;

  /** For each word of ids, eight words of which the nth counts bit n of each of its bytes. */
  private final long[] bytes;

  /** For each word of ids, at least the greatest of its bytes, and 0 only if it never had any. */
  private final int[] additions;

  /** The last run of words, which is not counted yet. Most motifs have no other. */
  private long @Nullable [] run;

  private int runStart;
  private int runEnd;

  /** Like the bytes, but for runs, and with the nth word of each eight in an array of its own. */
  private long @Nullable [][] planes;

  private int runsInPlanes;
  private long @Nullable [] spilled;

  /** Takes counts of any sample, but lists only those in this bitmap of ids. */
  Tally(long[] selected) {
    this.selected = selected;
    bytes = new long[selected.length * Byte.SIZE];
    additions = new int[selected.length];
  }

  /** Adds one for each sample in a word of a bitmap of ids. */
  @Override
  public void add(int word, long samples) {
    if (word >= selected.length || samples == 0) {
      return;
    }
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      bytes[word * Byte.SIZE + bit] += samples >>> bit & LOW_BITS;
    }
    if (++additions[word] == MOST_IN_A_BYTE) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        spill(word, bit, bytes[word * Byte.SIZE + bit]);
        bytes[word * Byte.SIZE + bit] = 0;
      }
      additions[word] = 1;
    }
  }

  void add(int sample) {
    add(sample >>> 6, 1L << sample);
  }

  @Override
  public long[] run(int firstWord, int endWord) {
    if (run == null) {
      run = new long[selected.length];
    } else {
      countRun(run);
    }
    runStart = Math.min(firstWord, run.length);
    runEnd = Math.min(endWord, run.length);
    return run;
  }

  private void countRun(long[] words) {
    if (planes == null) {
      planes = new long[Byte.SIZE][words.length];
    }
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      addBits(words, bit, planes[bit], runStart, runEnd);
    }
    if (++runsInPlanes == MOST_IN_A_BYTE) {
      spillPlanes(planes);
    }
  }

  private static void addBits(long[] words, int bit, long[] plane, int from, int to) {
    for (int word = from; word < to; word++) {
      plane[word] += words[word] >>> bit & LOW_BITS;
    }
  }

  private void spillPlanes(long[][] full) {
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      for (int word = 0; word < selected.length; word++) {
        spill(word, bit, full[bit][word]);
      }
      Arrays.fill(full[bit], 0);
    }
    runsInPlanes = 0;
  }

  private void spill(int word, int bit, long counts) {
    if (spilled == null) {
      spilled = new long[selected.length * Long.SIZE];
    }
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      spilled[word * Long.SIZE + shift + bit] += counts >>> shift & MOST_IN_A_BYTE;
    }
  }

  private long inRun(int word) {
    return run != null && word >= runStart && word < runEnd ? run[word] : 0;
  }

  /** Whether a word's samples may have any count beside that of the last run. */
  private boolean hasMore(int word) {
    return planes != null || additions[word] != 0;
  }

  private long counted(int word) {
    return selected[word] & (hasMore(word) ? -1 : inRun(word));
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
    int row = firstRow;
    for (int word = 0; word < selected.length; word++) {
      long last = inRun(word);
      boolean more = hasMore(word);
      for (long rest = counted(word); rest != 0; rest &= rest - 1) {
        int sample = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
        samples[row] = sample;
        counts[row] = (last >>> sample & 1) + (more ? earlier(word, sample) : 0);
        row += Long.signum(counts[row]);
      }
    }
    return row;
  }

  private long earlier(int word, int sample) {
    int bit = sample % Byte.SIZE;
    int shift = sample % Long.SIZE - bit;
    return (bytes[word * Byte.SIZE + bit] >>> shift & MOST_IN_A_BYTE)
        + (planes == null ? 0 : planes[bit][word] >>> shift & MOST_IN_A_BYTE)
        + (spilled == null ? 0 : spilled[sample]);
  }
}
