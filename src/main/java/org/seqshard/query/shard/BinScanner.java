package org.seqshard.query.shard;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.match.MatchScan;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.regions.RegionScan;
import org.seqshard.wire.Scan;
import org.seqshard.wire.ScanWork;

/** Runs one request's scan in bin ranges. Thread-safe. */
final class BinScanner {
  /** Ranges share a pass over their local candidates until they have so many. */
  private static final int PASS_CANDIDATES = 1 << 16;

  /** In a growing list, and in its sorted copy. */
  private static final int CANDIDATE_BYTES = 3 * Long.BYTES;

  private final Scan scan;
  private final ScanWork.Candidates source;
  private final boolean lists;
  private final List<Pattern> patterns;
  private final Cancellation cancellation;

  BinScanner(ScanWork work, Cancellation cancellation) {
    this.scan = work.getScan();
    this.source = work.getCandidates();
    this.lists = !work.getCombine();
    this.patterns = Pattern.of(scan.getLeft().getMatches());
    this.cancellation = cancellation;
  }

  void scan(List<Target> targets, Consumer<RowBatch> sink) {
    if (scan.getLeft().hasRegions()) {
      var regions = bins(targets, !scan.hasFamilies()).stream().map(BinRange::regions).toList();
      RegionScan.run(regions, scan, cancellation, sink);
      return;
    }
    switch (source) {
      case SENT -> match(targets, candidates(targets), sink);
      case LOCAL -> seekLocally(targets, sink);
      case SCANNED, UNRECOGNIZED -> match(targets, null, sink);
    }
  }

  private void seekLocally(List<Target> targets, Consumer<RowBatch> sink) {
    for (Iterator<Target> rest = targets.iterator(); rest.hasNext(); ) {
      WorkMemory.passing(() -> seekOnePass(rest, sink));
    }
  }

  /** Takes ranges until they have candidates enough, or one must be scanned. */
  private void seekOnePass(Iterator<Target> rest, Consumer<RowBatch> sink) {
    List<Target> sought = new ArrayList<>();
    List<Target> scanned = new ArrayList<>(1);
    var candidates = new LongArrayList();
    LongConsumer keep = WorkMemory.taker();
    while (rest.hasNext() && candidates.size() < PASS_CANDIDATES && scanned.isEmpty()) {
      Target target = rest.next();
      WorkMemory.passing(
          () -> {
            var found = target.range().localSuffixes().seek(patterns, lists, cancellation);
            if (found.isEmpty()) {
              scanned.add(target);
            } else if (found.get().length > 0) {
              keep.accept((long) CANDIDATE_BYTES * found.get().length);
              candidates.add(found.get());
              target.range().noteCandidates(found.get().length);
              sought.add(target);
            }
          });
    }
    if (!sought.isEmpty()) {
      match(sought, merged(candidates), sink);
    }
    if (!scanned.isEmpty()) {
      match(scanned, null, sink);
    }
  }

  /** With no candidates, it reads the dictionaries. */
  private void match(List<Target> targets, long @Nullable [] candidates, Consumer<RowBatch> sink) {
    List<BinRange> ranges = bins(targets, candidates == null && !scan.hasFamilies());
    WorkMemory.passing(() -> MatchScan.run(ranges, scan, patterns, candidates, cancellation, sink));
  }

  private static List<BinRange> bins(List<Target> targets, boolean sweep) {
    return targets.stream().map(target -> target.range().bins(sweep)).toList();
  }

  private static long[] candidates(List<Target> targets) {
    var candidates = new LongArrayList();
    for (Target target : targets) {
      int count = CandidateCodec.count(target.read().getItems());
      WorkMemory.take((long) CANDIDATE_BYTES * count);
      CandidateCodec.unpack(target.read().getItems(), candidates);
      target.range().noteCandidates(count);
    }
    return merged(candidates);
  }

  /** The ranges may come in any order, but a sort of a few ascending runs only merges them. */
  private static long[] merged(LongArrayList candidates) {
    long[] sorted = candidates.toArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
