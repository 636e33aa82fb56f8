package org.seqshard.upkeep;

import java.util.List;
import java.util.Optional;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.wire.Command;
import org.seqshard.wire.DropReplica;
import org.seqshard.wire.Range;

/**
 * Drops the replicas that the placement does not want, once enough of those that it wants are whole
 * and up. A hot range with few replicas is given more, and keeps them until it has cooled.
 */
record Surplus(Catalog catalog, Holders holders, Heat heat, Tasks tasks) {
  /** Returns false if nothing is due. */
  boolean step(Survey survey) {
    return survey.concerns().stream()
        .filter(range -> survey.actsFor(range) && !tasks.isResting(range))
        .anyMatch(range -> step(survey, range));
  }

  private boolean step(Survey survey, Range range) {
    Placement placement = survey.placement();
    List<String> whole =
        survey.live(range).stream().filter(n -> placement.isWanted(range, n)).toList();
    if (whole.size()
        < Math.max(survey.copies(), placement.enoughOf(placement.wanted(range).size()))) {
      return releaseDrained(survey, range);
    }
    int mostWhenHot = 2 * survey.copies();
    boolean helped = range.getReplicasCount() <= mostWhenHot && !heat.isCool(range);
    List<String> surplus =
        range.getReplicasList().stream()
            .filter(node -> !placement.isWanted(range, node))
            .filter(node -> !helped || !placement.mayHold(node))
            .toList();
    if (!surplus.isEmpty()) {
      startDrop(survey, range, surplus, whole);
      return true;
    }
    Optional<String> helper =
        range.getReplicasCount() < mostWhenHot && heat.takeIfHot(range)
            ? placement.spare(range, List.of())
            : Optional.empty();
    helper.ifPresent(
        node ->
            tasks.run(
                range,
                "spreading hot range %d to %s".formatted(range.getId(), node),
                () -> holders.add(survey, node, range, whole.reversed())));
    return helper.isPresent();
  }

  /** Stand-ins will do for this, since a node that is wanted may have no room. */
  private boolean releaseDrained(Survey survey, Range range) {
    List<String> staying = survey.staying(range);
    List<String> leaving = range.getReplicasList().stream().filter(survey::isDraining).toList();
    if (leaving.isEmpty() || staying.size() < survey.copies()) {
      return false;
    }
    startDrop(survey, range, leaving, staying);
    return true;
  }

  private void startDrop(Survey survey, Range range, List<String> nodes, List<String> whole) {
    String what = "dropping %d replicas of range %d".formatted(nodes.size(), range.getId());
    tasks.run(range, what, () -> drop(survey, range, nodes, whole));
  }

  /** The keepers confirm their files first: the catalog learns of a damaged one only later. */
  private void drop(Survey survey, Range range, List<String> nodes, List<String> whole) {
    List<String> keepers = whole.subList(0, survey.copies());
    var drop =
        DropReplica.newBuilder()
            .setRange(range.getId())
            .addAllNodes(nodes)
            .addAllKeepers(holders.of(survey, keepers, range, survey.live(range)));
    catalog.submit(Command.newBuilder().setDropReplica(drop)).orThrow();
  }
}
