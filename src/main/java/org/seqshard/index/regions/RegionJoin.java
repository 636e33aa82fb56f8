package org.seqshard.index.regions;

import org.seqshard.common.Cancellation;
import org.seqshard.common.Strand;
import org.seqshard.rows.FitWindow;
import org.seqshard.wire.Fit;

/**
 * Joins the two lists of each bin by a forward scan: whichever region starts first is tried with
 * those of the other list that start within its reach, so no pair beyond the distance is looked at.
 *
 * <p>Other bins may hold both regions too, so a pair counts only where its later start is owned.
 */
final class RegionJoin {
  private static final int SHORT_LIST = 16;

  private final FitWindow window;
  private final FitWindow mirrored;
  private final long distance;
  private final boolean stranded;
  private final ListOutput out;
  private final Cancellation cancellation;

  RegionJoin(Fit fit, ListOutput out, Cancellation cancellation) {
    this.window = new FitWindow(fit);
    this.mirrored = new FitWindow(FitWindow.mirrored(fit));
    this.distance = FitWindow.distance(fit);
    this.stranded = fit.getStrands() != Fit.Strands.ANY;
    this.out = out;
    this.cancellation = cancellation;
  }

  void run(UnpackedLists left, UnpackedLists right) {
    boolean counts = out.onlyCounts() && !stranded && !left.isFiltered() && !right.isFiltered();
    boolean swap = right.firstRegionOf(right.lists) < left.firstRegionOf(left.lists);
    int from = 0;
    for (int leftList = 0; leftList < left.lists; leftList++) {
      if (!left.isRead(leftList)) {
        continue;
      }
      long sample = left.samples[leftList];
      while (from < right.lists && right.samples[from] < sample) {
        from++;
      }
      for (int list = from; list < right.lists && right.samples[list] == sample; list++) {
        if (right.ordinals[list] == left.ordinals[leftList] && right.isRead(list)) {
          if (counts && left.size(leftList) <= SHORT_LIST && right.size(list) <= SHORT_LIST) {
            out.addCount(
                swap
                    ? count(mirrored, right, list, left, leftList)
                    : count(window, left, leftList, right, list));
          } else {
            sweep(left, leftList, right, list);
          }
          out.endList(left, leftList, right, list);
          break;
        }
      }
    }
  }

  private static long count(
      FitWindow window, UnpackedLists left, int leftList, UnpackedLists right, int rightList) {
    long lastOwned = left.binLengths[leftList] - 1;
    int first = right.firstRegionOf(rightList);
    int end = right.firstRegionOf(rightList + 1);
    long[] starts = right.starts;
    long[] ends = right.ends;
    long misses = 0;
    long pairs = 0;
    for (int a = left.firstRegionOf(leftList); a < left.firstRegionOf(leftList + 1); a++) {
      long start = left.starts[a];
      window.aim(start, left.ends[a], Strand.NONE);
      long minStart = Math.max(window.minStart(), start < 0 ? 0 : -FitWindow.FAR);
      long maxStart = start > lastOwned ? -FitWindow.FAR : Math.min(window.maxStart(), lastOwned);
      long minEnd = window.minEnd();
      long maxEnd = window.maxEnd();
      for (int b = first; b < end; b++) {
        misses +=
            ((starts[b] - minStart)
                    | (maxStart - starts[b])
                    | (ends[b] - minEnd)
                    | (maxEnd - ends[b]))
                >>> 63;
      }
      pairs += end - first;
    }
    return pairs - misses;
  }

  private void sweep(UnpackedLists left, int leftList, UnpackedLists right, int rightList) {
    long lastOwned = left.binLengths[leftList] - 1;
    int a = left.firstRegionOf(leftList);
    int b = right.firstRegionOf(rightList);
    int leftEnd = left.firstRegionOf(leftList + 1);
    int rightEnd = right.firstRegionOf(rightList + 1);
    while (a < leftEnd && b < rightEnd) {
      if (left.starts[a] <= right.starts[b]) {
        long reach = Math.min(lastOwned, left.ends[a] + distance);
        for (int later = b; later < rightEnd && right.starts[later] <= reach; later++) {
          if (right.starts[later] >= 0) {
            tryPair(left, leftList, a, right, rightList, later);
          }
        }
        a++;
      } else {
        long reach = Math.min(lastOwned, right.ends[b] + distance);
        for (int later = a; later < leftEnd && left.starts[later] <= reach; later++) {
          if (left.starts[later] >= 0) {
            tryPair(left, leftList, later, right, rightList, b);
          }
        }
        b++;
      }
      if (((a + b) & 1023) == 0) {
        cancellation.check();
      }
    }
  }

  private void tryPair(
      UnpackedLists left, int leftList, int a, UnpackedLists right, int rightList, int b) {
    Strand strand = stranded ? Strand.ofCode(left.strand(a)) : Strand.NONE;
    window.aim(left.starts[a], left.ends[a], strand);
    if (window.fits(right.starts[b], right.ends[b], stranded ? right.strand(b) : strand.code())
        && left.passes(leftList, a)
        && right.passes(rightList, b)) {
      out.add(left, leftList, a, right, rightList, b);
    }
  }
}
