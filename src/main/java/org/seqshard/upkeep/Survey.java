package org.seqshard.upkeep;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.wire.Range;

/** The cluster as this node sees it at one moment. */
record Survey(String self, CatalogState state, Placement placement) {
  /** The replicas that are up, oldest first. */
  List<String> live(Range range) {
    return liveReplicas(range).toList();
  }

  /** The nodes that are up and should be replicas, but are not. */
  List<String> behind(Range range) {
    Set<String> replicas = Set.copyOf(range.getReplicasList());
    return placement.wanted(range).stream()
        .filter(node -> placement.isUp(node) && !replicas.contains(node))
        .toList();
  }

  boolean holds(Range range) {
    return range.getReplicasList().contains(self);
  }

  List<Range> held() {
    return state.ranges().stream().filter(this::holds).toList();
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
    return liveReplicas(range).limit(copies()).count() < copies();
  }

  int copies() {
    return Math.max(placement.copies(), state.settings().getMinCopies());
  }

  private Stream<String> liveReplicas(Range range) {
    return range.getReplicasList().stream().filter(placement::isUp);
  }
}
