package org.seqshard.index.text;

/** Takes the text that a build adds to a range, for the suffix array. */
@FunctionalInterface
public interface NewText {
  /**
   * One piece of a dictionary, of at least 32 bases. Matches start only where 32 of them remain.
   *
   * @param bases packed from index 0, and reused after the call
   */
  void piece(int key, int firstOffset, long[] bases, int length);

  /**
   * Like a piece, but the text that an {@link Edit} makes, at the offsets of the text that it
   * replaces. The same one may come again.
   */
  default void variant(int key, int firstOffset, long[] bases, int length) {
    piece(key, firstOffset, bases, length);
  }

  /**
   * How many mismatches more than a query allows the pieces are sought with. The windows of
   * variants that lie so near to a piece's are left out: with 1, all those of a substitution.
   */
  default int slack() {
    return 0;
  }
}
