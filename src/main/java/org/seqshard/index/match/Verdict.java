package org.seqshard.index.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For which of a scan's samples a condition holds, as far as is known before a hit has a position.
 * Immutable. {@link #NO} and {@link #YES} are known by identity, and have no bitmaps.
 */
final class Verdict {
  static final Verdict NO = new Verdict(new long[0], null);
  static final Verdict YES = new Verdict(new long[0], null);

  private final long[] passing;
  private final long @Nullable [] unsure;

  private Verdict(long[] passing, long @Nullable [] unsure) {
    this.passing = passing;
    this.unsure = unsure;
  }

  static Verdict of(boolean holds) {
    return holds ? YES : NO;
  }

  /**
   * All bitmaps are as long as that of the scan's samples. The first two are disjoint, and kept.
   */
  static Verdict of(long[] passing, long @Nullable [] unsure, long[] samples) {
    if (unsure != null && !isEmpty(unsure)) {
      return new Verdict(passing, unsure);
    }
    return isEmpty(passing)
        ? NO
        : Arrays.equals(passing, samples) ? YES : new Verdict(passing, null);
  }

  /** Every one of some samples must be tested. */
  static Verdict unsureOf(long[] some) {
    return of(new long[some.length], some, some);
  }

  private static boolean isEmpty(long[] samples) {
    for (long word : samples) {
      if (word != 0) {
        return false;
      }
    }
    return true;
  }

  /** The ids of the samples for which it holds. */
  long[] passing() {
    return passing;
  }

  /** The ids of those whose hits must be tested by position, if there are any. */
  long @Nullable [] unsure() {
    return unsure;
  }

  int bytes() {
    return Long.BYTES * (passing.length + (unsure == null ? 0 : unsure.length));
  }

  private long possible(int word) {
    return unsure == null ? passing[word] : passing[word] | unsure[word];
  }

  Verdict not(long[] samples) {
    if (this == NO || this == YES) {
      return of(this == NO);
    }
    long[] failing = new long[samples.length];
    Arrays.setAll(failing, word -> samples[word] & ~possible(word));
    return new Verdict(failing, unsure);
  }

  /** Holds wherever this one may. */
  Verdict ifPossible(long[] samples) {
    if (unsure == null) {
      return this;
    }
    long[] possible = new long[samples.length];
    Arrays.setAll(possible, this::possible);
    return of(possible, null, samples);
  }

  Verdict and(Verdict other, long[] samples) {
    if (this == NO || other == YES) {
      return this;
    }
    if (this == YES || other == NO) {
      return other;
    }
    long[] both = new long[samples.length];
    long[] open = new long[samples.length];
    for (int word = 0; word < samples.length; word++) {
      both[word] = passing[word] & other.passing[word];
      open[word] = possible(word) & other.possible(word) & ~both[word];
    }
    return of(both, open, samples);
  }
}
