package org.seqshard.index.regions;

import org.seqshard.common.Strand;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.wire.Fit;

/**
 * Counts the pairs of a join on any strand, by trying each two regions of a bin. Lists are mostly
 * so short that this, which needs no branch, takes less than a sweep.
 */
final class PairCounter {
  private static final int MAX_LIST_REGIONS = 16;

  private final FitWindow ofLeft;
  private final FitWindow ofRight;
  private long[] counts = {};

  PairCounter(Fit fit) {
    this.ofLeft = new FitWindow(fit);
    this.ofRight = new FitWindow(FitWindow.mirrored(fit));
  }

  static boolean takes(UnpackedLists run) {
    return !run.isFiltered() && run.longestList() <= MAX_LIST_REGIONS;
  }

  /** For each left list that has a partner. The array is used again by the next call. */
  long[] count(UnpackedLists left, UnpackedLists right, int[] partners) {
    if (counts.length < left.lists) {
      counts = new long[partners.length];
    }
    // A window is aimed once for each region of one side, so that had best be the sparser.
    boolean aimsRight = right.firstRegionOf(right.lists) < left.firstRegionOf(left.lists);
    UnpackedLists as = aimsRight ? right : left;
    UnpackedLists bs = aimsRight ? left : right;
    FitWindow window = aimsRight ? ofRight : ofLeft;
    for (int list = 0; list < left.lists; list++) {
      int partner = partners[list];
      if (partner >= 0) {
        int aList = aimsRight ? partner : list;
        int bList = aimsRight ? list : partner;
        counts[list] = count(as, aList, bs, bList, window, left.binLengths[list] - 1);
      }
    }
    return counts;
  }

  private static long count(
      UnpackedLists as, int aList, UnpackedLists bs, int bList, FitWindow window, long lastOwned) {
    int first = bs.firstRegionOf(bList);
    int end = bs.firstRegionOf(bList + 1);
    int aEnd = as.firstRegionOf(aList + 1);
    long pairs = 0;
    for (int a = as.firstRegionOf(aList); a < aEnd && as.starts[a] <= lastOwned; a++) {
      window.aim(as.starts[a], as.ends[a], Strand.NONE);
      if (!window.allows(Strand.NONE.code())) {
        return 0;
      }
      // The later start must be the bin's own.
      long minStart = as.starts[a] < 0 ? Math.max(window.minStart(), 0) : window.minStart();
      long maxStart = Math.min(window.maxStart(), lastOwned);
      long minEnd = window.minEnd();
      long maxEnd = window.maxEnd();
      for (int b = first; b < end; b++) {
        long start = bs.starts[b];
        long stop = bs.ends[b];
        pairs +=
            ~((start - minStart) | (maxStart - start) | (stop - minEnd) | (maxEnd - stop)) >>> 63;
      }
    }
    return pairs;
  }
}
