package org.seqshard.index.spill;

import java.util.function.LongPredicate;

/** Binary search in data that is not an array. */
public final class Bisect {
  private Bisect() {}

  /** The first index from low to high - 1 that passes a test that never fails later; else high. */
  public static long first(long low, long high, LongPredicate test) {
    long from = low;
    long to = high;
    while (from < to) {
      long middle = (from + to) >>> 1;
      if (test.test(middle)) {
        to = middle;
      } else {
        from = middle + 1;
      }
    }
    return from;
  }
}
