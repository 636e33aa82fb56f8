package org.seqshard.index.match;

/** What is known of a condition before a hit has a sample and a position. */
enum Verdict {
  NO,
  MAYBE,
  YES;

  static Verdict of(boolean holds) {
    return holds ? YES : NO;
  }

  Verdict not() {
    return this == MAYBE ? MAYBE : of(this == NO);
  }

  Verdict and(Verdict other) {
    return compareTo(other) <= 0 ? this : other;
  }
}
