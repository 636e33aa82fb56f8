package org.seqshard.index.regions;

import org.seqshard.common.Cancellation;
import org.seqshard.common.Strand;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.wire.Fit;

/**
 * Joins the two lists of each bin. Unless {@link PairCounter} can do it, that is a forward scan:
 * whichever region starts first is tried with those of the other list that start within its reach,
 * so no pair beyond the distance is looked at.
 *
 * <p>Other bins may hold both regions too, so a pair counts only where its later start is owned.
 */
final class RegionJoin {
  private final FitWindow window;
  private final long distance;
  private final boolean stranded;
  private final PairCounter counter;
  private final ListOutput out;
  private final CancellationChecks checks;
  private int[] partners = {};

  RegionJoin(Fit fit, ListOutput out, Cancellation cancellation) {
    this.window = new FitWindow(fit);
    this.distance = FitWindow.distance(fit);
    this.stranded = fit.getStrands() != Fit.Strands.ANY;
    this.counter = new PairCounter(fit);
    this.out = out;
    this.checks = new CancellationChecks(cancellation);
  }

  void run(UnpackedLists left, UnpackedLists right) {
    findPartners(left, right);
    if (out.onlyCounts() && !stranded && PairCounter.takes(left) && PairCounter.takes(right)) {
      out.addCounts(left, right, partners, counter.count(left, right, partners));
      return;
    }
    for (int list = 0; list < left.lists; list++) {
      if (partners[list] >= 0) {
        sweep(left, list, right, partners[list]);
        out.endList(left, list, right, partners[list]);
      }
    }
  }

  /** For each left list that is read, finds the right list of the same bin, or else puts -1. */
  private void findPartners(UnpackedLists left, UnpackedLists right) {
    if (partners.length < left.lists) {
      partners = new int[left.samples.length];
    }
    if (left.readsAllOfTheSameBinsAs(right)) {
      for (int list = 0; list < left.lists; list++) {
        partners[list] = list;
      }
      return;
    }
    int from = 0;
    for (int list = 0; list < left.lists; list++) {
      while (from < right.lists && right.samples[from] < left.samples[list]) {
        from++;
      }
      partners[list] =
          left.isRead(list) ? right.find(from, left.samples[list], left.ordinal(list)) : -1;
    }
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
      checks.pass(leftEnd - a + rightEnd - b);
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
