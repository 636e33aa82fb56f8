package org.seqshard.query.shard;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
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
  private final Scan scan;
  private final boolean allText;
  private final List<Pattern> patterns;
  private final Cancellation cancellation;

  BinScanner(ScanWork work, Cancellation cancellation) {
    this.scan = work.getScan();
    this.allText = work.getAllText();
    this.patterns = Pattern.of(scan.getLeft().getMatches());
    this.cancellation = cancellation;
  }

  void scan(List<Target> targets, Consumer<RowBatch> sink) {
    boolean sweep = !scan.hasFamilies() && (allText || scan.getLeft().hasRegions());
    List<BinRange> ranges = targets.stream().map(target -> target.range().bins(sweep)).toList();
    if (scan.getLeft().hasRegions()) {
      RegionScan.run(ranges.stream().map(BinRange::regions).toList(), scan, cancellation, sink);
    } else {
      long[] candidates = allText ? null : candidates(targets);
      MatchScan.run(ranges, scan, patterns, candidates, cancellation, sink);
    }
  }

  /** The ranges may come in any order, but a sort of a few ascending runs only merges them. */
  private static long[] candidates(List<Target> targets) {
    var candidates = new LongArrayList();
    for (Target target : targets) {
      int before = candidates.size();
      CandidateCodec.unpack(target.read().getItems(), candidates);
      WorkMemory.take(3L * (candidates.size() - before) * Long.BYTES);
    }
    long[] sorted = candidates.toArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
