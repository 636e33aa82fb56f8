package org.seqshard.query.shard;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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
    List<Target> waiting = new ArrayList<>();
    var candidates = new LongArrayList();
    for (Iterator<Target> rest = targets.iterator(); rest.hasNext(); ) {
      Target target = rest.next();
      Optional<long[]> found = target.range().localSuffixes().seek(patterns, lists, cancellation);
      if (found.isEmpty()) {
        match(List.of(target), null, sink);
      } else if (found.get().length > 0) {
        WorkMemory.take(3L * found.get().length * Long.BYTES);
        candidates.add(found.get());
        target.range().noteCandidates(found.get().length);
        waiting.add(target);
      }
      if (!waiting.isEmpty() && (candidates.size() >= PASS_CANDIDATES || !rest.hasNext())) {
        match(waiting, merged(candidates), sink);
        waiting.clear();
        candidates.clear();
      }
    }
  }

  /** With no candidates, it reads the dictionaries. */
  private void match(List<Target> targets, long @Nullable [] candidates, Consumer<RowBatch> sink) {
    List<BinRange> ranges = bins(targets, candidates == null && !scan.hasFamilies());
    MatchScan.run(ranges, scan, patterns, candidates, cancellation, sink);
  }

  private static List<BinRange> bins(List<Target> targets, boolean sweep) {
    return targets.stream().map(target -> target.range().bins(sweep)).toList();
  }

  private static long[] candidates(List<Target> targets) {
    var candidates = new LongArrayList();
    for (Target target : targets) {
      int before = candidates.size();
      CandidateCodec.unpack(target.read().getItems(), candidates);
      WorkMemory.take(3L * (candidates.size() - before) * Long.BYTES);
      target.range().noteCandidates(candidates.size() - before);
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
