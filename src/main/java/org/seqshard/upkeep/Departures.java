package org.seqshard.upkeep;

import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.wire.Command;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.RemoveNode;

/**
 * Takes a node out of the cluster once it has been drained and stopped. A purge waits for every
 * node that the catalog lists, so it could otherwise never succeed again.
 */
record Departures(Catalog catalog) {
  Optional<Command.Builder> next(CatalogState state) {
    return state.nodes().values().stream()
        .filter(NodeRecord::getDraining)
        .map(NodeRecord::getName)
        .filter(node -> catalog.downFor(node).compareTo(Placement.LOST_AFTER) >= 0)
        .filter(node -> !state.voters().contains(node))
        .filter(node -> state.ranges().stream().noneMatch(r -> r.getReplicasList().contains(node)))
        .findFirst()
        .map(node -> Command.newBuilder().setRemoveNode(RemoveNode.newBuilder().setNode(node)));
  }
}
