package org.seqshard.index.suffix;

/**
 * A suffix filter (Kärkkäinen and Na, 2007). Cut a probe with k mismatches into parts 0 to k, and
 * take the last part i such that it and all after it hold at most k - i mismatches. Then part i has
 * none, it and the next have at most one, and so on, with exactly k - i in all. So one seed starts
 * at each part and is allowed one more mismatch at each later part, and exactly one of them fits.
 *
 * @param start its place in the probe
 * @param laterParts bit d is set if another part starts d bases after this one
 */
record Seed(int start, int laterParts) {
  /** No seed starts later in its probe, so the last 12 bases of a piece need no entries. */
  static final int MAX_START = 19;

  /** The mismatches allowed in the seed's bases 0 to {@code place}, which is under 24. */
  int allowedThrough(int place) {
    return Integer.bitCount(laterParts & ((2 << place) - 1));
  }

  /** The first place that allows more than so many mismatches; 32 if none does. */
  int exactUntil(int mismatches) {
    int parts = laterParts;
    for (int i = 0; i < mismatches; i++) {
      parts &= parts - 1;
    }
    return Integer.numberOfTrailingZeros(parts);
  }

  /** The mismatches that this seed, and no later one, must account for. */
  int mismatches() {
    return Integer.bitCount(laterParts);
  }

  /** The seed that starts at an earlier place, with this one as its second part. */
  Seed precededAt(int earlierStart) {
    return new Seed(earlierStart, (laterParts | 1) << (start - earlierStart));
  }
}
