package org.seqshard.ingest.build;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.InParallel;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.ingest.build.Shuffle.Done;
import org.seqshard.ingest.transfer.NodeCalls;
import org.seqshard.wire.BinTask;
import org.seqshard.wire.Bound;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.FetchRequest;
import org.seqshard.wire.Order;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Supply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One try at making and copying the files of a new version. Any failure ends it. */
public final class Build {
  private static final Logger LOG = LoggerFactory.getLogger(Build.class);

  private final Map<String, Long> millisByStep = Collections.synchronizedMap(new LinkedHashMap<>());
  private final Tools tools;
  private final long id;
  private final CatalogState parent;
  private final Function<String, Duration> downFor;
  private final BuildRoles crew;
  private final Dispatch dispatch;

  /** What every build uses; {@code mostDirect} is as in {@link Dispatch}. */
  public record Tools(Catalog catalog, NodeCalls calls, OrderSender couriers, int mostDirect) {}

  /** The parent state is pinned, and no older than the build's registration. */
  public Build(Tools tools, long id, CatalogState parent, Function<String, Duration> downFor) {
    this.tools = tools;
    this.id = id;
    this.parent = parent;
    this.downFor = downFor;
    this.crew = new BuildRoles(parent, downFor);
    var grid = new Grid(parent.nodes().keySet(), node -> downFor.apply(node).isZero());
    this.dispatch =
        new Dispatch(tools.catalog().self().getNode(), tools.couriers(), grid, tools.mostDirect());
  }

  /** Returns the commit's changes to ranges. */
  public CommitVersion run(BinTask task) {
    boolean first = parent.ranges().isEmpty();
    List<Range> ranges = first ? firstBinRanges() : parent.ranges(RangeKind.BIN_RANGE);
    boolean allNew = first || task.getPurge();
    List<Done> bins = timed("bins", () -> buildBins(crew.builders(ranges), task));
    List<BuiltFiles> binFiles = bins.stream().flatMap(done -> done.made().stream()).toList();
    List<Supplier<CommitVersion>> branches =
        List.of(
            () -> {
              List<BuiltFiles> runs = timed("suffixes", () -> sortSuffixes(bins, first));
              return timed("suffix copies", () -> copy(runs, allNew));
            },
            () -> timed("bin copies", () -> copy(binFiles, allNew)));
    var commit = CommitVersion.newBuilder();
    InParallel.sideBySide(branches, Supplier::get).reversed().forEach(commit::mergeFrom);
    LOG.info(
        "Build {} took, in ms: {}. The longest pull, within bins, took {}.",
        id,
        millisByStep,
        bins.stream().mapToLong(done -> done.result().getPullMillis()).max().orElse(0));
    return commit.build();
  }

  private <T> T timed(String step, Supplier<T> work) {
    var watch = Stopwatch.createStarted();
    T result = work.get();
    millisByStep.put(step, watch.elapsed().toMillis());
    return result;
  }

  private List<Range> firstBinRanges() {
    // Staged sizes say little, as most of a cohort's text is shared. Ranges split as they grow.
    int count = crew.firstRanges(RangeKind.BIN_RANGE, 0);
    return crew.newRanges(
        RangeKind.BIN_RANGE,
        LongStream.rangeClosed(0, count)
            .mapToObj(i -> Bound.newBuilder().setKey(i * Candidate.KEYS / count).build())
            .toList());
  }

  private List<Done> buildBins(Map<String, List<Range>> byBuilder, BinTask whole) {
    fetchForStandIns(byBuilder);
    BinTask shared = whole.toBuilder().setBuild(id).clearSupplies().build();
    BiFunction<List<Range>, List<Supply>, BinTask.Builder> task =
        (ranges, from) -> shared.toBuilder().addAllRanges(ranges).addAllSupplies(from);
    return new Shuffle(dispatch, byBuilder)
        .run(
            whole.getSuppliesList(),
            (ranges, from) -> Order.newBuilder().setRelayUploads(task.apply(ranges, from)),
            (ranges, from) -> Order.newBuilder().setBuildBins(task.apply(ranges, from)));
  }

  private void fetchForStandIns(Map<String, List<Range>> byBuilder) {
    List<Order> orders = new ArrayList<>();
    byBuilder.forEach(
        (builder, ranges) -> {
          for (Range range : ranges) {
            if (!range.getReplicasList().contains(builder)) {
              var fetch = FetchRequest.newBuilder().setClaim(id);
              fetch.addAllFiles(range.getFilesList()).addAllSources(range.getReplicasList());
              orders.add(Order.newBuilder().setNode(builder).setFetch(fetch).build());
            }
          }
        });
    var _ = dispatch.run(orders);
  }

  private List<BuiltFiles> sortSuffixes(List<Done> bins, boolean first) {
    long entries = bins.stream().mapToLong(done -> done.result().getSuffixEntries()).sum();
    List<Supply> supplies =
        bins.stream()
            .filter(done -> done.result().getSuffixEntries() > 0)
            .map(
                done ->
                    Supply.newBuilder()
                        .setNode(done.builder())
                        .addAllFiles(done.result().getStagedSuffixesList())
                        .build())
            .toList();
    var shuffle = new SuffixShuffle(dispatch, id, supplies);
    List<Range> ranges =
        first
            ? crew.newRanges(
                RangeKind.SUFFIX_RANGE,
                shuffle.bounds(
                    entries,
                    crew.firstRanges(RangeKind.SUFFIX_RANGE, SuffixRuns.bytesFor(entries))))
            : parent.ranges(RangeKind.SUFFIX_RANGE);
    return shuffle.sort(crew.builders(ranges));
  }

  /** Merges and moves go on during a build, so the copies go to the replicas of the moment. */
  private CommitVersion copy(List<BuiltFiles> made, boolean allNew) {
    try (StateHold pin = tools.catalog().pin()) {
      CatalogState now = pin.state();
      var copies = new Copies(now, new BuildRoles(now, downFor), id);
      for (BuiltFiles one : made) {
        if (allNew) {
          copies.create(one);
        } else {
          copies.extend(one);
        }
      }
      return copies.make(dispatch);
    }
  }
}
