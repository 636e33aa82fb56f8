package org.seqshard.ingest.table;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Holder;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;

/** The nodes that a build can use at one moment. A range that is still to be has id 0. */
final class Crew {
  final CatalogState state;
  final Placement placement;

  private final Set<String> drained;
  private final Map<String, Holder> usable = new HashMap<>();

  Crew(World world) {
    this.state = world.state();
    this.placement = Placement.of(state, world::downFor);
    this.drained = state.drainedNodes();
    for (String node : state.nodes().keySet()) {
      if (placement.isUp(node) && !drained.contains(node)) {
        usable.put(node, state.holder(node));
      }
    }
  }

  /** The node's present run. */
  Holder holder(String node) {
    return state.holder(node);
  }

  Collection<Holder> usable() {
    return usable.values();
  }

  /** Whether this run of its node is the present one, and usable. */
  boolean isLive(Holder holder) {
    return holder.equals(usable.get(holder.getNode()));
  }

  boolean isUsable(String node) {
    return usable.containsKey(node);
  }

  /** Whether the catalog would refuse the node as a replica. */
  boolean isDrained(Holder holder) {
    return drained.contains(holder.getNode());
  }

  List<Holder> live(Collection<Holder> holders) {
    return holders.stream().filter(this::isLive).toList();
  }

  /** The range with its present files and replicas: merges and moves go on during a build. */
  Range now(Range range) {
    return range.getId() == 0
        ? range
        : state
            .range(range.getId())
            .orElseThrow(
                () -> new SeqshardException(ErrorCode.UNAVAILABLE, "The build has ended."));
  }

  /** The usable ones. */
  List<Holder> replicas(Range range) {
    return now(range).getReplicasList().stream().map(usable::get).filter(Objects::nonNull).toList();
  }

  /** A node to take the place of a replica, other than those ruled out. */
  Optional<Holder> standIn(Range range, Collection<Holder> ruledOut) {
    return placement.spare(now(range), names(ruledOut)).map(this::holder);
  }

  int minCopies() {
    return state.settings().getMinCopies();
  }

  int threads(String node) {
    NodeRecord record = state.nodes().get(node);
    return record == null ? 1 : BuildWidth.threads(record);
  }

  SeqshardException tooFew() {
    return new SeqshardException(
        ErrorCode.UNAVAILABLE,
        "A change needs a live replica of every range and %d working nodes for its copies. Bring nodes back, or free their disks."
            .formatted(minCopies()));
  }

  static List<String> names(Collection<Holder> holders) {
    return holders.stream().map(Holder::getNode).toList();
  }
}
