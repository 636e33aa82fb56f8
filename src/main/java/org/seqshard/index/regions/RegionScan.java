package org.seqshard.index.regions;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowCollector;
import org.seqshard.index.filter.RowGroups;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Scan;

/**
 * Runs a scan of regions in some bin ranges. The right side of a join must be regions too, at a
 * distance that fits in the halo unless it is the nearest. The same files and scan give the same
 * rows in the same order.
 */
public final class RegionScan {
  /** Samples are unpacked in runs that fit in the processor's cache. */
  private static final int MAX_RUN_SAMPLES = 256;

  /** Up to this many samples in a row, unpacking them costs less than starting another run. */
  private static final int MAX_UNWANTED_SAMPLES = 16;

  private final BitSet samples;
  private final ListOutput out;
  private final UnpackedLists[] lefts;
  private final UnpackedLists[] rights;
  private final RowCollector rows;
  private final Cancellation cancellation;
  private final @Nullable RegionJoin join;
  private final @Nullable Partners nearest;
  private final @Nullable RowGroups coverage;

  private RegionScan(Scan scan, RegionIndex range, RowCollector rows, Cancellation cancellation) {
    var lookups = new RegionLookups(range, scan, cancellation);
    this.samples = Dataset.toIds(scan.getSamples());
    this.out = new ListOutput(scan, rows);
    this.lefts = lookups.unpacked(scan.getLeft());
    this.rights = lookups.unpacked(scan.getJoin().getRight());
    this.rows = rows;
    this.cancellation = cancellation;
    this.nearest = scan.getJoin().getNearestCount() > 0 ? lookups.partners(scan.getJoin()) : null;
    this.join =
        scan.hasJoin() && nearest == null
            ? new RegionJoin(scan.getJoin().getFit(), out, cancellation)
            : null;
    this.coverage =
        scan.getMeasuresList().contains(Measure.COVERED_BASES) ? (RowGroups) rows : null;
  }

  public static void run(
      List<RegionIndex> ranges, Scan scan, Cancellation cancellation, Consumer<RowBatch> sink) {
    RowCollector rows = RowCollector.of(scan, sink);
    for (RegionIndex range : ranges) {
      if (scan.getLabelsCount() > 0) {
        LabelBlocks.find(scan, range, rows);
        continue;
      }
      WorkMemory.passing(() -> new RegionScan(scan, range, rows, cancellation).read(scan));
    }
    rows.finish();
  }

  private void read(Scan scan) {
    for (UnpackedLists left : lefts) {
      if (scan.hasFamilies()) {
        scan.getFamilies().getKeysList().forEach(family -> read(family, left));
        continue;
      }
      for (int family = left.track.nextFamily(0);
          family < Candidate.KEYS;
          family = left.track.nextFamily(family + 1)) {
        read(family, left);
      }
    }
    out.finish();
  }

  private void read(int family, UnpackedLists left) {
    cancellation.check();
    for (int number = 0; number < left.track.enter(family); number++) {
      RegionBlock block = left.track.block(number, 0, Integer.MAX_VALUE);
      if (block != null && block.regions > 0 && (join == null || hasPartners(family, block))) {
        read(family, left, block);
      }
    }
  }

  private void read(int family, UnpackedLists left, RegionBlock block) {
    int first = samples.nextSetBit(block.firstSample);
    while (first >= 0 && first <= block.lastSample) {
      cancellation.check();
      int last = lastOfRun(first, block);
      left.load(block, first, last);
      if (join != null) {
        join(family, left, block, first, last, join);
      } else {
        list(left);
      }
      first = samples.nextSetBit(last + 1);
    }
  }

  private boolean hasPartners(int family, RegionBlock left) {
    for (UnpackedLists right : rights) {
      for (int number = 0; number < right.track.enter(family); number++) {
        RegionBlock block = right.track.block(number, left.firstSample, left.lastSample);
        if (block != null && block.regions > 0) {
          return true;
        }
      }
    }
    return false;
  }

  private int lastOfRun(int first, RegionBlock block) {
    int limit = Math.min(block.lastSample, first + MAX_RUN_SAMPLES - 1);
    int last = first;
    while (true) {
      int further = samples.previousSetBit(Math.min(limit, last + 1 + MAX_UNWANTED_SAMPLES));
      if (further == last) {
        return last;
      }
      last = further;
    }
  }

  private void join(
      int family, UnpackedLists left, RegionBlock leftBlock, int first, int last, RegionJoin join) {
    for (UnpackedLists right : rights) {
      for (int number = 0; number < right.track.enter(family); number++) {
        RegionBlock block = right.track.block(number, first, last);
        if (block == null) {
          continue;
        }
        if (block.sharesBinsWith(leftBlock)) {
          right.loadBeside(left, block, first, last);
        } else {
          right.load(block, first, last);
        }
        join.run(left, right);
      }
    }
  }

  private void list(UnpackedLists run) {
    for (int list = 0; list < run.lists; list++) {
      if (!run.isRead(list)) {
        continue;
      }
      if (coverage != null) {
        cover(run, list, coverage);
      }
      for (int region = run.firstRegionOf(list); region < run.firstRegionOf(list + 1); region++) {
        boolean owned = run.starts[region] >= 0 && run.starts[region] < run.binLengths[list];
        if (!owned || !run.passes(list, region)) {
          continue;
        }
        if (nearest == null) {
          out.add(run, list, region, run, list, region);
        } else {
          Row row = run.row(list, region);
          nearest.find(row);
          rows.add(row, nearest.row());
        }
      }
      out.endList(run, list, run, list);
    }
  }

  /** Bins tile a contig, so their shares of a union add up. */
  private static void cover(UnpackedLists run, int list, RowGroups groups) {
    groups.startRun();
    for (int region = run.firstRegionOf(list); region < run.firstRegionOf(list + 1); region++) {
      long from = Math.max(run.starts[region], 0);
      long to = Math.min(run.ends[region], run.binLengths[list]);
      if (from < to && run.passes(list, region)) {
        groups.cover(run.row(list, region), from, to);
      }
    }
  }
}
