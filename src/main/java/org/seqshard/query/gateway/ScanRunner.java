package org.seqshard.query.gateway;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.util.concurrent.AtomicDouble;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.MemoryBudget;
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

  /** While they are sorted: in a list, in its scratch copy, and once each. */
  private static final int CANDIDATE_BYTES = 3 * Long.BYTES;

  private static final int PATTERNS_A_CHARGE = 128;

  /** The candidates of a seek, packed for the bin ranges that hold them. */
  private record Sought(List<NeededRange> needs, int candidates) {}

  private final Layout layout;
  private final Dataset dataset;
  private final Search search;
  private final Scatter.Context context;
  private final Account account;
  private volatile boolean hasRead;

  ScanRunner(Layout layout, Dataset dataset, Search search, Scatter.Context context) {
    this.account = context.account();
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
    try (MemoryBudget.Lease memory = context.shared().lease()) {
      Sought sought = seek(plan);
      if (sought == null) {
        return Optional.empty();
      }
      // The query may have to wait for a place before it sends them.
      memory.take(sought.needs.stream().mapToLong(NeededRange::itemBytes).sum());
      return Optional.of(read(scan, Candidates.SENT, sought.needs, each * sought.candidates));
    }
  }

  SearchPlan plan(Scan scan) {
    return new SearchPlan(scan, dataset, layout.sections(), search, new Planning());
  }

  /** Run for each pattern that is planned. A degenerate one can take milliseconds. */
  private final class Planning implements Runnable {
    private int patterns;
    private long sinceNanos;

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are not preempted.
    public void run() {
      context.cancellation().check();
      if (++patterns % PATTERNS_A_CHARGE == 1) {
        sinceNanos = System.nanoTime();
      } else if (patterns % PATTERNS_A_CHARGE == 0) {
        account.charge((double) (System.nanoTime() - sinceNanos));
        Thread.yield();
      }
    }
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

  /** Null if there are so many candidates that another way is better. */
  private @Nullable Sought seek(SearchPlan plan) {
    try (MemoryBudget.Lease memory = context.shared().lease()) {
      RangeWork errand = plan.seek(memory::take);
      LongConsumer spent = prepaid(errand, plan.seekNanos());
      // Packed they are small, and a query that has unpacked them waits for nothing.
      List<ByteString> packed = new ArrayList<>();
      int count = 0;
      try (var scatter = new Scatter(errand, context)) {
        for (ShardReply reply = scatter.next(); reply != null; reply = scatter.next()) {
          spent.accept(reply.getSpentNanos());
          count += CandidateCodec.count(reply.getCandidates());
          if (reply.getOverflow() || count > plan.maxCandidates()) {
            return null;
          }
          memory.take(reply.getCandidates().size());
          packed.add(reply.getCandidates());
        }
      }
      memory.take((long) CANDIDATE_BYTES * count);
      var found = new LongArrayList(count);
      packed.forEach(some -> CandidateCodec.unpack(some, found));
      long[] distinct = Found.distinct(found);
      return new Sought(byBinRange(distinct), distinct.length);
    }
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
