package org.seqshard.upkeep;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;

/**
 * The cluster as this node sees it at one moment.
 *
 * @param concerns the few ranges that it holds or should hold, or that lack copies
 */
record Survey(String self, CatalogState state, Placement placement, List<Range> concerns) {
  static Survey of(String self, CatalogState state, Placement placement) {
    var all = new Survey(self, state, placement, state.ranges());
    List<Range> concerns =
        state.ranges().stream()
            .filter(r -> all.holds(r) || placement.isWanted(r, self) || all.isThin(r))
            .toList();
    return new Survey(self, state, placement, concerns);
  }

  /** The replicas that are up, oldest first. */
  List<String> live(Range range) {
    return liveReplicas(range).toList();
  }

  /** Those of them that are not being drained. */
  List<String> staying(Range range) {
    return liveReplicas(range).filter(placement::mayHold).toList();
  }

  /** The nodes that are up and should be replicas, but are not. */
  List<String> behind(Range range) {
    Set<String> replicas = Set.copyOf(range.getReplicasList());
    return placement.wanted(range).stream()
        .filter(node -> placement.isUp(node) && !replicas.contains(node))
        .toList();
  }

  boolean isDraining(String node) {
    NodeRecord record = state.nodes().get(node);
    return record != null && record.getDraining();
  }

  boolean holds(Range range) {
    return range.getReplicasList().contains(self);
  }

  List<Range> held() {
    return concerns.stream().filter(this::holds).toList();
  }

  /** The oldest live replica acts. With none, a node that should be one looks for the files. */
  boolean actsFor(Range range) {
    return liveReplicas(range)
        .findFirst()
        .or(() -> placement.spare(range, List.of()))
        .filter(self::equals)
        .isPresent();
  }

  /** Whether the range has fewer live copies than it needs. */
  boolean isThin(Range range) {
    int lacking = copies();
    for (int i = 0; i < range.getReplicasCount() && lacking > 0; i++) {
      lacking -= placement.isUp(range.getReplicas(i)) ? 1 : 0;
    }
    return lacking > 0;
  }

  int copies() {
    return placement.neededCopies();
  }

  private Stream<String> liveReplicas(Range range) {
    return range.getReplicasList().stream().filter(placement::isUp);
  }
}
