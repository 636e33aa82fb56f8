package org.seqshard.index.suffix;

/**
 * Which entries a {@link SuffixSorter} keeps: one in so many, by a hash of their places, of those
 * whose keys lie from the first to the last.
 */
public record Share(long firstKey, long lastKey, int oneIn) {
  public static final Share ALL = oneIn(1);
  public static final Share NONE = new Share(1, 0, 1);

  public static Share oneIn(int count) {
    return new Share(0, Long.MAX_VALUE, count);
  }

  boolean has(long key, long hash) {
    return firstKey <= key && key <= lastKey && (oneIn == 1 || hash % oneIn == 0);
  }
}
