package org.seqshard.tools.synth;

/**
 * Positions from to to - 1 of a genome whose chromosomes are laid end to end, read forwards or as
 * their reverse complement.
 */
record Stretch(long from, long to, boolean reversed) {
  static Stretch forward(long from, long to) {
    return new Stretch(from, to, false);
  }

  long length() {
    return to - from;
  }

  Stretch flipped() {
    return new Stretch(from, to, !reversed);
  }

  /** A part, counted in the direction of reading. */
  Stretch part(long start, long end) {
    return reversed ? new Stretch(to - end, to - start, true) : forward(from + start, from + end);
  }
}
