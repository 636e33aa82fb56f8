package org.seqshard.query.gateway;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.util.concurrent.AtomicDouble;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.suffix.Found;
import org.seqshard.query.shard.CandidateCodec;
import org.seqshard.query.shard.RowCodec;
import org.seqshard.wire.Field;
import org.seqshard.wire.Scan;
import org.seqshard.wire.ScanWork;
import org.seqshard.wire.ScanWork.Candidates;
import org.seqshard.wire.ShardReply;
import org.seqshard.wire.ShardRequest;

/**
 * Runs one request's worth of a scan: the seek, if any, and then the bin ranges. Rows come as the
 * shards give them: samples and motifs by number, and groups partial.
 */
final class ScanRunner {
  /** A scan grouped only by these has few enough groups for a shard to send in one reply. */
  private static final Set<Field> SMALL_KEYS =
      Set.of(Field.SAMPLE, Field.MOTIF, Field.STRAND, Field.MISMATCHES, Field.TRACK, Field.FAMILY);

  // Guesses that decide the lane, the spread and when to hedge; a factor of two does no harm.
  private static final double CANDIDATE_NANOS = 300;
  private static final double CANDIDATE_SAMPLE_NANOS = 0.1;
  private static final double REGION_NANOS = 20;
  private static final double LIST_NANOS = 200;
  private static final double ROW_NANOS = 1000;
  static final double CALL_NANOS = 600_000;

  private final Layout layout;
  private final Dataset dataset;
  private final Search search;
  private final Scatter.Context context;
  private final Account account;
  private volatile boolean hasRead;

  ScanRunner(
      Layout layout, Dataset dataset, Search search, Scatter.Context context, Account account) {
    this.account = account;
    this.layout = layout;
    this.dataset = dataset;
    this.search = search;
    this.context = context;
  }

  RowSource regions(Scan scan) {
    double regions =
        scan.getTracksList().stream().mapToLong(t -> dataset.track(t.getTrack()).regions()).sum();
    List<NeededRange> needs = routes(scan).stream().map(NeededRange::whole).toList();
    double share = (double) needs.size() / layout.bins().routes().size();
    double nanos = REGION_NANOS * regions * share;
    if (scan.hasFamilies()) {
      double lists = (double) scan.getFamilies().getKeysCount() * dataset.samples().size();
      nanos = Math.min(nanos, LIST_NANOS * lists);
    }
    return read(scan, Candidates.SENT, needs, nanos);
  }

  /** Has every bin range find its own candidates. */
  RowSource matchesInBins(Scan scan, SearchPlan plan) {
    List<NeededRange> needs = routes(scan).stream().map(NeededRange::whole).toList();
    return plan.seeksLocally()
        ? read(scan, Candidates.LOCAL, needs, plan.localNanos())
        : read(scan, Candidates.SCANNED, needs, plan.scanNanos());
  }

  /** Nothing if the seek finds more candidates than the plan allows. */
  Optional<RowSource> matchesBySeek(Scan scan, SearchPlan plan) {
    double each = CANDIDATE_NANOS + CANDIDATE_SAMPLE_NANOS * dataset.samples().size();
    return seek(plan)
        .map(found -> read(scan, Candidates.SENT, byBinRange(found), each * found.length));
  }

  SearchPlan plan(Scan scan) {
    return new SearchPlan(scan, dataset, layout.sections(), search);
  }

  /** The bin ranges that can hold rows of the scan. */
  List<Route> routes(Scan scan) {
    Layout.Index bins = layout.bins();
    return scan.hasFamilies()
        ? scan.getFamilies().getKeysList().stream()
            .map(bins::lastWith)
            .distinct()
            .map(bins.routes()::get)
            .toList()
        : bins.routes();
  }

  /** The candidates, sorted and distinct, unless there are so many that another way is better. */
  private Optional<long[]> seek(SearchPlan plan) {
    RangeWork errand = plan.seek();
    LongConsumer spent = prepaid(errand, plan.seekNanos());
    var found = new LongArrayList();
    try (var scatter = new Scatter(errand, context)) {
      for (ShardReply reply = scatter.next(); reply != null; reply = scatter.next()) {
        spent.accept(reply.getSpentNanos());
        CandidateCodec.unpack(reply.getCandidates(), found);
        if (reply.getOverflow() || found.size() > plan.maxCandidates()) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(Found.distinct(found));
  }

  private List<NeededRange> byBinRange(long[] candidates) {
    Layout.Index bins = layout.bins();
    List<NeededRange> needs = new ArrayList<>();
    for (int from = 0, to = 0; from < candidates.length; from = to) {
      Route route = bins.routes().get(bins.lastWith(Candidate.key(candidates[from])));
      long endKey = route.range().getHigh().getKey();
      while (to < candidates.length && Candidate.key(candidates[to]) < endKey) {
        to++;
      }
      needs.add(NeededRange.of(route, CandidateCodec.pack(candidates, from, to)));
    }
    return needs;
  }

  private RowSource read(
      Scan scan, Candidates candidates, List<NeededRange> needs, double cpuNanos) {
    boolean combine =
        scan.getMeasuresCount() > 0
            && scan.getOutputsList().stream().allMatch(key -> SMALL_KEYS.contains(key.getField()));
    var work = ScanWork.newBuilder().setScan(scan).setCandidates(candidates).setCombine(combine);
    RangeWork errand = RangeWork.of(ShardRequest.newBuilder().setScan(work), needs, cpuNanos);
    if (!hasRead && errand.meetsCrowd(context.shared().network())) {
      account.crowded();
    }
    hasRead = true;
    LongConsumer spent = prepaid(errand, cpuNanos);
    if (errand.streams() && needs.size() > 1) {
      // Once rows have gone to the client, a missing range can only break the transfer.
      Scatter.rollCall(needs.stream().map(NeededRange::route).toList(), context);
    }
    RowSource rows = rows(errand, context, spent);
    return combine ? rows : rows.map(this::charged);
  }

  /** Charges a step's calls and its estimate now, and later what the shards report beyond it. */
  private LongConsumer prepaid(RangeWork errand, double estimateNanos) {
    account.charge(CALL_NANOS * errand.likelyCalls() + estimateNanos);
    var credit = new AtomicDouble(estimateNanos);
    return nanos -> {
      if (credit.addAndGet(-(double) nanos) < 0) {
        account.charge(-credit.getAndSet(0));
      }
    };
  }

  /** Virtual threads are not preempted, so one that always finds a batch waiting must give way. */
  @SuppressWarnings("ThreadPriorityCheck")
  private RowBatch charged(RowBatch batch) {
    account.charge(ROW_NANOS * batch.rows());
    Thread.yield();
    return batch;
  }

  /** The consumer is told of the CPU nanoseconds that long calls report. */
  static RowSource rows(RangeWork errand, Scatter.Context context, LongConsumer spent) {
    var scatter = new Scatter(errand, context);
    return new RowSource() {
      @Override
      public @Nullable RowBatch next() {
        for (ShardReply reply = scatter.next(); reply != null; reply = scatter.next()) {
          if (reply.getSpentNanos() > 0) {
            spent.accept(reply.getSpentNanos());
          } else if (reply.getRows().getRows() > 0) {
            return RowCodec.unpack(reply.getRows());
          }
        }
        return null;
      }

      @Override
      public void close() {
        scatter.close();
      }
    };
  }
}
