package org.seqshard.tools.bench;

/**
 * Rules out most words that are near no motif. A hit has at most half of its mismatches in one of
 * its halves, so every half within that distance of a motif's is noted. Words have two bits a base.
 */
final class HalfFilter {
  private static final int LONGEST_HALF = 12;

  private static final int SHORTEST_HALF = 10;
  private static final int FEW_MOTIFS = 256;

  private final int halfBases;
  private final int halfMask;

  /** Two bits side by side for each half's letters: as the last half, and as the one before. */
  private final long[] noted;

  /** For few motifs it takes shorter halves, so as to stay in the processor's cache. */
  HalfFilter(long[] motifs, int length, int mismatches) {
    halfBases = Math.min(motifs.length > FEW_MOTIFS ? LONGEST_HALF : SHORTEST_HALF, length / 2);
    halfMask = (1 << (2 * halfBases)) - 1;
    noted = new long[Math.ceilDiv(2 * (halfMask + 1), Long.SIZE)];
    for (long motif : motifs) {
      note(bit(motif, 0), 0, mismatches / 2);
      note(bit(motif, 1), 0, mismatches / 2);
    }
  }

  private void note(int bit, int firstBase, int changes) {
    noted[bit / Long.SIZE] |= 1L << bit;
    for (int base = firstBase; changes > 0 && base < halfBases; base++) {
      for (int change = 1; change < 4; change++) {
        note(bit ^ (change << (2 * base + 1)), base + 1, changes - 1);
      }
    }
  }

  /** Moves the words that may hit to the front, without a branch, and returns their number. */
  int keepLikely(long[] words, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      long word = words[i];
      int last = bit(word, 0);
      int before = bit(word, 1);
      words[kept] = word;
      kept += (int) ((noted[last >>> 6] >>> last) | (noted[before >>> 6] >>> before)) & 1;
    }
    return kept;
  }

  private int bit(long word, int half) {
    return ((int) (word >>> (half * 2 * halfBases)) & halfMask) << 1 | half;
  }
}
