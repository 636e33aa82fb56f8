package org.seqshard.cluster.catalog;

import static org.seqshard.cluster.catalog.Draft.require;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.seqshard.wire.AssignGroups;
import org.seqshard.wire.NewRange;
import org.seqshard.wire.NodeRecord;

/** Changes to which nodes are to hold which groups of ranges. None of them touches a replica. */
final class Assignments {
  private Assignments() {}

  static void assign(Draft draft, AssignGroups assign) {
    require(draft.head.getAssignedIndex() <= assign.getBasis(), "The groups have changed since.");
    assign.getRangesMap().keySet().forEach(draft::range);
    draft.changeRanges(
        range ->
            assign.containsRanges(range.getId())
                ? range.toBuilder().setGroup(assign.getRangesOrThrow(range.getId())).build()
                : range);
    change(
        draft,
        node ->
            assign.containsNodes(node.getName())
                ? node.toBuilder()
                    .clearGroups()
                    .addAllGroups(assign.getNodesOrThrow(node.getName()).getIdsList())
                    .build()
                : node);
  }

  static void adoptNewGroups(Draft draft, List<NewRange> created) {
    Set<Integer> assigned = new HashSet<>();
    draft.nodes.values().forEach(node -> assigned.addAll(node.getGroupsList()));
    ListMultimap<String, Integer> gained = ArrayListMultimap.create();
    for (NewRange range : created) {
      if (assigned.add(range.getGroup())) {
        range.getHoldersList().forEach(holder -> gained.put(holder.getNode(), range.getGroup()));
      }
    }
    if (!gained.isEmpty()) {
      change(draft, node -> node.toBuilder().addAllGroups(gained.get(node.getName())).build());
    }
  }

  private static void change(Draft draft, UnaryOperator<NodeRecord> change) {
    draft.nodes = ImmutableSortedMap.copyOfSorted(Maps.transformValues(draft.nodes, change::apply));
    draft.head.setAssignedIndex(draft.head.getIndex());
  }
}
