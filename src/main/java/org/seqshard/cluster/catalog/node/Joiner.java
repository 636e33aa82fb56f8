package org.seqshard.cluster.catalog.node;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.wire.Command;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.JoinNodes;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;

/** Tells the catalog of this run of the node, and of what its disk really holds. */
final class Joiner {
  /** A range can change while the join is on its way, and is then not counted as held. */
  private static final int TRIES = 3;

  private final History history;
  private final Submitter submitter;
  private final Predicate<String> hasFile;
  private NodeRecord self;

  Joiner(NodeRecord self, History history, Submitter submitter, Predicate<String> hasFile) {
    this.self = self;
    this.history = history;
    this.submitter = submitter;
    this.hasFile = hasFile;
  }

  /** Whether the state has this run. Notes a drain, which outlasts the node's removal. */
  boolean isIn(CatalogState state) {
    NodeRecord listed = state.nodes().get(self.getName());
    if (listed == null || listed.getBoot() != self.getBoot()) {
      return false;
    }
    self = listed;
    return true;
  }

  /**
   * A folder has only one process, so a node that took this running one's place has a clone of its
   * folder. Under one identity they would evict each other for ever.
   */
  void yieldIdentityIfTaken(CatalogState state, LongSupplier newIdentity) {
    if (state.nodes().values().stream().anyMatch(node -> node.getFolder() == self.getFolder())) {
      self = self.toBuilder().setFolder(newIdentity.getAsLong()).build();
    }
  }

  /** The state after the last try, which may have been refused. */
  CatalogState join() {
    CatalogState state = history.current();
    for (int i = 0; i < TRIES && !(isIn(state) && isReplicaOfAllHeld(state)); i++) {
      long seen = state.nodes().getOrDefault(self.getName(), self).getJoinedIndex();
      var join = JoinNode.newBuilder().setNode(self.toBuilder().setJoinedIndex(seen));
      join.putAllHoldings(holdings(state));
      if (!submitter.handOver(join.build())) {
        submitter.send(Command.newBuilder().setJoinNodes(JoinNodes.newBuilder().addJoins(join)));
      }
      state = history.current();
    }
    return state;
  }

  private boolean isReplicaOfAllHeld(CatalogState state) {
    return state.ranges().stream().allMatch(range -> isReplica(range) || !holds(range));
  }

  private Map<Integer, Long> holdings(CatalogState state) {
    Map<Integer, Long> held = new HashMap<>();
    for (Range range : state.ranges()) {
      if (holds(range)) {
        held.put(range.getId(), Ranges.fingerprint(range.getFilesList()));
      }
    }
    return held;
  }

  /** Every node has all the files of an empty range, but only its replicas should say so. */
  private boolean holds(Range range) {
    return range.getFilesCount() == 0
        ? isReplica(range)
        : range.getFilesList().stream().map(FileRef::getName).allMatch(hasFile);
  }

  private boolean isReplica(Range range) {
    return range.getReplicasList().contains(self.getName());
  }
}
