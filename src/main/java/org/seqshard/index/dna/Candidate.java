package org.seqshard.index.dna;

/**
 * A place in a dictionary where a pattern's probe may start, packed in a non-negative long that
 * sorts by family key, then offset, then pattern.
 */
public final class Candidate {
  public static final int KEY_BITS = 20;
  public static final int OFFSET_BITS = 28;
  public static final int PATTERN_BITS = 15;

  /** Family keys run from 0 up to this. Anchors whose keys collide just share a dictionary. */
  public static final int KEYS = 1 << KEY_BITS;

  /** The most motifs in one request to a shard; each makes two patterns. */
  public static final int MAX_MOTIFS = 1 << (PATTERN_BITS - 1);

  private Candidate() {}

  public static long of(int key, int offset, int pattern) {
    return ((long) key << OFFSET_BITS | offset) << PATTERN_BITS | pattern;
  }

  public static int key(long candidate) {
    return (int) (candidate >>> (OFFSET_BITS + PATTERN_BITS));
  }

  public static int offset(long candidate) {
    return (int) (candidate >>> PATTERN_BITS) & ((1 << OFFSET_BITS) - 1);
  }

  public static int pattern(long candidate) {
    return (int) candidate & ((1 << PATTERN_BITS) - 1);
  }
}
