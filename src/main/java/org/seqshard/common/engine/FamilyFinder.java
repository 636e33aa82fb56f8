package org.seqshard.common.engine;

import java.util.BitSet;
import java.util.Collection;

/** Maps positions to families, through the samples' directories. */
public interface FamilyFinder {
  /**
   * The ascending keys of the bins that hold any position from start to end, both included, on
   * these chroms of these samples. A contig's last bin also holds the position just past it.
   */
  int[] families(BitSet samples, Collection<String> chroms, long start, long end);
}
