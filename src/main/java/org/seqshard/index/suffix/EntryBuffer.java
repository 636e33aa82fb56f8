package org.seqshard.index.suffix;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.seqshard.common.WorkMemory;

/** Entries in the heap, with a most-significant-digit radix sort. */
final class EntryBuffer {
  private static final int DIGIT_BITS = 7;
  private static final int DIGITS_PER_LONG = (Long.SIZE - 1) / DIGIT_BITS;
  private static final int INSERTION_SORT_ENTRIES = 24;

  /** The high and low long of each entry in turn. */
  private long[] pairs = new long[1024];

  private final LongConsumer take = WorkMemory.taker();
  private int size;

  int size() {
    return size;
  }

  long high(int index) {
    return pairs[2 * index];
  }

  long low(int index) {
    return pairs[2 * index + 1];
  }

  void add(long high, long low) {
    if (2 * size == pairs.length) {
      take.accept((long) Long.BYTES * pairs.length);
      pairs = Arrays.copyOf(pairs, 2 * pairs.length);
    }
    put(pairs, size++, high, low);
  }

  void clear() {
    size = 0;
  }

  void sort() {
    WorkMemory.passing(
        () -> {
          WorkMemory.take(2L * Long.BYTES * size);
          sort(0, size, 0, new long[2 * size]);
        });
  }

  private void sort(int from, int to, int digit, long[] spare) {
    if (to - from <= INSERTION_SORT_ENTRIES || digit == 2 * DIGITS_PER_LONG) {
      insertionSort(from, to);
      return;
    }
    int half = digit / DIGITS_PER_LONG;
    int shift = (DIGITS_PER_LONG - 1 - digit % DIGITS_PER_LONG) * DIGIT_BITS;
    int[] next = new int[1 << DIGIT_BITS];
    for (int i = from; i < to; i++) {
      next[digit(i, half, shift)]++;
    }
    for (int value = 0, start = from; value < next.length; value++) {
      int count = next[value];
      next[value] = start;
      start += count;
    }
    for (int i = from; i < to; i++) {
      put(spare, next[digit(i, half, shift)]++, high(i), low(i));
    }
    System.arraycopy(spare, 2 * from, pairs, 2 * from, 2 * (to - from));
    int start = from;
    for (int end : next) {
      if (end - start > 1) {
        sort(start, end, digit + 1, spare);
      }
      start = end;
    }
  }

  private int digit(int index, int half, int shift) {
    return (int) (pairs[2 * index + half] >>> shift) & ((1 << DIGIT_BITS) - 1);
  }

  private void insertionSort(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long high = high(i);
      long low = low(i);
      int at = i;
      for (; at > from && Entry.precedes(high, low, high(at - 1), low(at - 1)); at--) {
        put(pairs, at, high(at - 1), low(at - 1));
      }
      put(pairs, at, high, low);
    }
  }

  private static void put(long[] pairs, int index, long high, long low) {
    pairs[2 * index] = high;
    pairs[2 * index + 1] = low;
  }
}
