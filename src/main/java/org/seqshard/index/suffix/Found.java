package org.seqshard.index.suffix;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.seqshard.common.WorkMemory;

/** Collects the candidates of a seek, up to a limit. Not thread-safe. */
public final class Found implements LongConsumer {
  /** Ends a seek that has found too many. */
  public static final class Overflow extends RuntimeException {
    private static final long serialVersionUID = 1;

    Overflow() {
      super(null, null, false, false);
    }
  }

  private static final int DIGIT_BITS = 10;
  private static final int DIGITS = 1 << DIGIT_BITS;

  private final LongArrayList candidates = new LongArrayList();
  private final long limit;
  private final LongConsumer take = WorkMemory.taker();

  public Found(long limit) {
    this.limit = limit;
  }

  @Override
  public void accept(long candidate) {
    if (candidates.size() >= limit) {
      throw new Overflow();
    }
    if (candidates.size() == candidates.buffer.length) {
      take.accept((long) candidates.size() * Long.BYTES);
    }
    candidates.add(candidate);
  }

  /** Ascending, and each once: a text and its variants are found at the same offsets. */
  public long[] distinct() {
    return distinct(candidates);
  }

  /** The same of a list, which it leaves in disorder. */
  public static long[] distinct(LongArrayList candidates) {
    WorkMemory.take(2L * candidates.size() * Long.BYTES);
    long[] sorted = sorted(candidates.buffer, candidates.size());
    int distinct = 0;
    for (int i = 0; i < candidates.size(); i++) {
      if (distinct == 0 || sorted[i] != sorted[distinct - 1]) {
        sorted[distinct++] = sorted[i];
      }
    }
    return Arrays.copyOf(sorted, distinct);
  }

  /** A radix sort over the bits that differ, since most of a pattern's and an offset's do not. */
  private static long[] sorted(long[] values, int size) {
    if (size < DIGITS) {
      Arrays.sort(values, 0, size);
      return values;
    }
    long differing = 0;
    for (int i = 1; i < size; i++) {
      differing |= values[i] ^ values[0];
    }
    long[] from = values;
    long[] to = new long[size];
    while (differing != 0) {
      int shift = Long.numberOfTrailingZeros(differing);
      differing &= ~((DIGITS - 1L) << shift);
      spread(from, to, size, shift);
      long[] spare = from;
      from = to;
      to = spare;
    }
    return from;
  }

  private static void spread(long[] from, long[] to, int size, int shift) {
    int[] next = new int[DIGITS];
    for (int i = 0; i < size; i++) {
      next[(int) (from[i] >>> shift) & (DIGITS - 1)]++;
    }
    for (int digit = 0, start = 0; digit < DIGITS; digit++) {
      start += next[digit];
      next[digit] = start - next[digit];
    }
    for (int i = 0; i < size; i++) {
      to[next[(int) (from[i] >>> shift) & (DIGITS - 1)]++] = from[i];
    }
  }
}
