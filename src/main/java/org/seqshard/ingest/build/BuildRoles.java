package org.seqshard.ingest.build;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.Assigner;
import org.seqshard.cluster.replica.Groups;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Bound;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;

/** Which nodes build and hold each range of one state. A range that is still to be has id 0. */
final class BuildRoles {
  private final CatalogState state;
  private final Placement placement;
  private final Supplier<Assigner> assigner;

  BuildRoles(CatalogState state, Function<String, Duration> downFor) {
    this.state = state;
    this.placement = Placement.of(state, downFor);
    this.assigner = Suppliers.memoize(() -> new Assigner(placement));
  }

  /** How many ranges of a kind to start with, for files of about this size. */
  int firstRanges(RangeKind kind, long bytes) {
    long bySize = 2 * bytes / state.settings().getRangeBytes();
    return Math.toIntExact(Math.max(Groups.leastRanges(kind, placement.members()), bySize));
  }

  /** The ranges between neighbouring bounds, with the nodes that are to hold them as replicas. */
  List<Range> newRanges(RangeKind kind, List<Bound> bounds) {
    List<Range> ranges = new ArrayList<>();
    for (int i = 1; i < bounds.size(); i++) {
      ranges.add(
          Range.newBuilder()
              .setKind(kind)
              .setLow(bounds.get(i - 1))
              .setHigh(bounds.get(i))
              .build());
    }
    return assigner.get().place(ranges);
  }

  /** How many of a range's holders a commit waits for, however slow they are. */
  int enoughOf(int holders) {
    return placement.enoughOf(holders);
  }

  /** The replicas that are up, and stand-ins if those are too few for a commit. */
  List<String> holders(Range range) {
    List<String> holders =
        range.getId() == 0 ? range.getReplicasList() : placement.holdersForBuild(range);
    int needed = state.settings().getMinCopies();
    if (holders.size() < needed) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "A change needs %d working nodes for its copies, and there are %d. Bring nodes back, or free their disks."
              .formatted(needed, holders.size()));
    }
    return holders;
  }

  /** Deals the ranges evenly, each to one of its holders; to a replica if it can. */
  Map<String, List<Range>> builders(List<Range> ranges) {
    Multiset<String> load = HashMultiset.create();
    Map<String, List<Range>> byBuilder = new LinkedHashMap<>();
    for (Range range : ranges) {
      Set<String> replicas = Set.copyOf(range.getReplicasList());
      String builder =
          Collections.min(
              holders(range),
              Comparator.<String, Boolean>comparing(node -> !replicas.contains(node))
                  .thenComparingInt(load::count)
                  .thenComparing(placement.asBuilders(range)));
      load.add(builder);
      byBuilder.computeIfAbsent(builder, _ -> new ArrayList<>()).add(range);
    }
    return byBuilder;
  }
}
