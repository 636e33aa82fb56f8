package org.seqshard.index.match;

import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.dna.Probe;

/** Compares a whole pattern with text, window by window, and holds its PAMs to an exact match. */
record Matcher(Pattern pattern, Probe[] windows, long[] pamBits) {
  /** More mismatches than any query allows. */
  static final int NO_MATCH = Bases.WINDOW;

  static Matcher of(Pattern pattern) {
    byte[] sets = pattern.sets();
    Probe[] windows = new Probe[Math.ceilDiv(sets.length, Bases.WINDOW)];
    for (int window = 0; window < windows.length; window++) {
      int from = window * Bases.WINDOW;
      int length = Math.min(Bases.WINDOW, sets.length - from);
      windows[window] = windows.length == 1 ? pattern.probe() : Probe.of(sets, from, length, 0);
    }
    long[] pamBits = new long[windows.length];
    setPlaces(pamBits, 0, pattern.motifOffset());
    setPlaces(pamBits, pattern.motifOffset() + pattern.motifLength(), sets.length);
    return new Matcher(pattern, windows, pamBits);
  }

  private static void setPlaces(long[] bits, int from, int to) {
    for (int place = from; place < to; place++) {
      bits[place / Bases.WINDOW] |= 1L << (62 - 2 * (place % Bases.WINDOW));
    }
  }

  /** Whether the pattern outruns a window, so that only a sample's own text can confirm it. */
  boolean isLong() {
    return windows.length > 1;
  }

  int maxMismatches() {
    return pattern.probe().maxMismatches();
  }

  /** Of a pattern that is not long. */
  boolean matches(long window) {
    return mismatches(0, window) <= maxMismatches();
  }

  /** The mismatches in one of the pattern's windows, or {@link #NO_MATCH} if a PAM differs. */
  int mismatches(int window, long text) {
    long bits = windows[window].mismatchBits(text);
    return (bits & pamBits[window]) != 0 ? NO_MATCH : Long.bitCount(bits);
  }
}
