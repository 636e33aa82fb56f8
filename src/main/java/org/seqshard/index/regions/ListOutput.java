package org.seqshard.index.regions;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowCollector;
import org.seqshard.index.filter.RowGroups;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

/**
 * Passes a list's rows to the collector. If they all fall in one group, it sums them first, and the
 * group is looked up once a list; if the sample alone decides the group, once a scan.
 */
final class ListOutput {
  private static final Set<Field> SHARED_BY_A_LIST = Set.of(Field.SAMPLE, Field.CHROM, Field.TRACK);
  private static final int SUMS = 3;

  private final RowCollector collector;
  private final @Nullable RowGroups oneGroup;
  private final long @Nullable [] bySample;
  private final boolean onlyCounts;
  private long count;
  private long leftLength;
  private long overlapLength;

  ListOutput(Scan scan, RowCollector collector) {
    List<Field> keys = scan.getOutputsList().stream().map(Output::getField).toList();
    this.collector = collector;
    this.oneGroup =
        SHARED_BY_A_LIST.containsAll(keys) && collector instanceof RowGroups groups ? groups : null;
    this.bySample =
        oneGroup != null && keys.stream().allMatch(Field.SAMPLE::equals)
            ? new long[SUMS * Byte.SIZE * scan.getSamples().size()]
            : null;
    WorkMemory.take(bySample == null ? 0 : (long) Long.BYTES * bySample.length);
    this.onlyCounts =
        oneGroup != null && scan.getMeasuresList().stream().allMatch(Measure.COUNT::equals);
  }

  /** Whether {@link #addCounts} may stand for a list's rows. */
  boolean onlyCounts() {
    return onlyCounts;
  }

  /** Adds how many pairs each left list makes with its partner, if it has one. */
  void addCounts(UnpackedLists left, UnpackedLists right, int[] partners, long[] counts) {
    for (int list = 0; list < left.lists; list++) {
      if (partners[list] < 0) {
        continue;
      }
      if (bySample != null) {
        bySample[SUMS * (int) left.samples[list]] += counts[list];
      } else {
        count = counts[list];
        endList(left, list, right, partners[list]);
      }
    }
  }

  /** Without a join, a row is its own partner. */
  void add(UnpackedLists left, int leftList, int a, UnpackedLists right, int rightList, int b) {
    if (oneGroup == null) {
      collector.add(left.row(leftList, a), right.row(rightList, b));
      return;
    }
    count++;
    leftLength += left.ends[a] - left.starts[a];
    overlapLength +=
        RowGroups.overlap(left.starts[a], left.ends[a], right.starts[b], right.ends[b]);
  }

  void endList(UnpackedLists left, int leftList, UnpackedLists right, int rightList) {
    if (bySample != null) {
      int at = SUMS * (int) left.samples[leftList];
      bySample[at] += count;
      bySample[at + 1] += leftLength;
      bySample[at + 2] += overlapLength;
    } else if (oneGroup != null && count > 0) {
      oneGroup.addSums(left.row(leftList), right.row(rightList), count, leftLength, overlapLength);
    }
    count = 0;
    leftLength = 0;
    overlapLength = 0;
  }

  void finish() {
    if (bySample == null || oneGroup == null) {
      return;
    }
    var row = new Row();
    for (int at = 0; at < bySample.length; at += SUMS) {
      if (bySample[at] > 0) {
        row.sample = at / SUMS;
        oneGroup.addSums(row, row, bySample[at], bySample[at + 1], bySample[at + 2]);
      }
    }
  }
}
