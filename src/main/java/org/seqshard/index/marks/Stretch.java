package org.seqshard.index.marks;

/**
 * Starts of one bin at consecutive places of one tile, from the first to the last.
 *
 * @param shift a start's position less its place
 */
record Stretch(int sample, BinRegions regions, int first, int last, int shift, Use use) {
  enum Use {
    /** The bin may own a match that starts here. */
    OWNED,
    /** It owns none here, but another bin with other borders may. */
    FLANK,
    /** The starts are in inserted letters, which have no marks of their own. */
    INSERTED
  }

  MarkList marks(MarkList reused) {
    return marks(first, last, reused);
  }

  MarkList marks(int from, int to, MarkList reused) {
    return regions.marks(from, to, shift, reused);
  }
}
