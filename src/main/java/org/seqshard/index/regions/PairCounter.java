package org.seqshard.index.regions;

import java.util.Arrays;
import org.seqshard.common.Strand;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.wire.Fit;

/**
 * Counts the pairs of a join on any strand, where one side's lists are short. Each pass takes one
 * region from every such list, and tries it with all the other side's regions in one loop. A loop
 * for each list would cost more in missed branches than in comparisons.
 */
final class PairCounter {
  private static final int MOST_PASSES = 12;

  /** So many of a list's cells in {@link #listOf} are written without asking how many it has. */
  private static final int BLIND_CELLS = 8;

  // A list's cells in bounds, all inclusive.
  private static final int MIN_START = 0;
  private static final int MAX_START = 1;
  private static final int MIN_END = 2;
  private static final int MAX_END = 3;
  private static final int BOUNDS = 4;

  private final FitWindow ofLeft;
  private final FitWindow ofRight;
  private long[] counts = {};

  // For the side with the longer lists: where partners may lie by list, and the rest by region.
  private long[] bounds = {};
  private int[] listOf = {};
  private int[] pairsBefore = {};

  PairCounter(Fit fit) {
    this.ofLeft = new FitWindow(fit);
    this.ofRight = new FitWindow(FitWindow.mirrored(fit));
  }

  static boolean takes(UnpackedLists left, UnpackedLists right) {
    return !left.isFiltered()
        && !right.isFiltered()
        && Math.min(left.longestList(), right.longestList()) <= MOST_PASSES;
  }

  /** For each left list that has a partner. The array is used again by the next call. */
  long[] count(UnpackedLists left, UnpackedLists right, int[] partners) {
    boolean aimsRight = right.longestList() < left.longestList();
    UnpackedLists few = aimsRight ? right : left;
    UnpackedLists many = aimsRight ? left : right;
    prepare(many, partners.length);
    for (int pass = 0; pass < few.longestList(); pass++) {
      for (int list = 0; list < many.lists; list++) {
        bounds[list * BOUNDS + MAX_START] = -FitWindow.FAR;
      }
      for (int list = 0; list < left.lists; list++) {
        int partner = partners[list];
        int fewList = aimsRight ? partner : list;
        if (partner >= 0 && few.firstRegionOf(fewList) + pass < few.firstRegionOf(fewList + 1)) {
          int region = few.firstRegionOf(fewList) + pass;
          aim(
              aimsRight ? ofRight : ofLeft,
              few.starts[region],
              few.ends[region],
              left.binLengths[list],
              (aimsRight ? list : partner) * BOUNDS);
        }
      }
      tryAll(many.starts, many.ends, many.firstRegionOf(many.lists));
    }
    for (int list = 0; list < left.lists; list++) {
      int manyList = aimsRight ? list : Math.max(0, partners[list]);
      counts[list] =
          many.lists == 0
              ? 0
              : pairsBefore[many.firstRegionOf(manyList + 1)]
                  - pairsBefore[many.firstRegionOf(manyList)];
    }
    return counts;
  }

  private void prepare(UnpackedLists many, int leftLists) {
    int regions = many.firstRegionOf(many.lists);
    if (listOf.length < regions + BLIND_CELLS) {
      WorkMemory.take(2L * (2 * regions + BLIND_CELLS - listOf.length) * Integer.BYTES);
      listOf = new int[2 * regions + BLIND_CELLS];
      pairsBefore = new int[listOf.length];
    }
    bounds = bounds.length < many.lists * BOUNDS ? new long[2 * many.lists * BOUNDS] : bounds;
    counts = counts.length < leftLists ? new long[leftLists] : counts;
    Arrays.fill(pairsBefore, 0, regions + 1, 0);
    int[] cells = listOf;
    for (int list = 0; list < many.lists; list++) {
      int first = many.firstRegionOf(list);
      for (int i = 0; i < BLIND_CELLS; i++) {
        cells[first + i] = list * BOUNDS;
      }
      for (int region = first + BLIND_CELLS; region < many.firstRegionOf(list + 1); region++) {
        cells[region] = list * BOUNDS;
      }
    }
  }

  /** The later start of a pair must be the bin's own. */
  private void aim(FitWindow window, long start, long end, long binLength, int at) {
    window.aim(start, end, Strand.NONE);
    if (start < binLength && window.allows(Strand.NONE.code())) {
      bounds[at + MIN_START] = start < 0 ? Math.max(window.minStart(), 0) : window.minStart();
      bounds[at + MAX_START] = Math.min(window.maxStart(), binLength - 1);
      bounds[at + MIN_END] = window.minEnd();
      bounds[at + MAX_END] = window.maxEnd();
    }
  }

  private void tryAll(long[] starts, long[] ends, int regions) {
    int pairs = 0;
    for (int region = 0; region < regions; region++) {
      int at = listOf[region];
      long start = starts[region];
      long end = ends[region];
      long misses =
          (start - bounds[at + MIN_START])
              | (bounds[at + MAX_START] - start)
              | (end - bounds[at + MIN_END])
              | (bounds[at + MAX_END] - end);
      pairs += (int) (~misses >>> 63);
      pairsBefore[region + 1] += pairs;
    }
  }
}
