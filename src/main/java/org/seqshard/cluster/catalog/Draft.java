package org.seqshard.cluster.catalog;

import com.google.common.collect.ImmutableSortedMap;
import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.seqshard.cluster.catalog.CatalogState.Layout;
import org.seqshard.cluster.catalog.CatalogState.Samples;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.Command;
import org.seqshard.wire.Holder;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;
import org.seqshard.wire.VersionRecord;

/** The next state while one command makes it. A refusal throws, and the draft is thrown away. */
final class Draft {
  private final Rules rules;
  final CatalogHead.Builder head;
  ImmutableSortedMap<String, NodeRecord> nodes;
  Layout layout;
  Samples samples;

  /** When the command was sent, at the latest. */
  long millis;

  /** And at the earliest. */
  long earliestMillis;

  Draft(
      Rules rules,
      CatalogHead head,
      ImmutableSortedMap<String, NodeRecord> nodes,
      Layout layout,
      Samples samples) {
    this.rules = rules;
    this.head = head.toBuilder().setIndex(head.getIndex() + 1);
    this.nodes = nodes;
    this.layout = layout;
    this.samples = samples;
  }

  CatalogState apply(Command command) {
    millis = command.getTimeMillis();
    earliestMillis = command.getEarliestMillis() == 0 ? millis : command.getEarliestMillis();
    require(
        command.getClaim() == 0 || command.getClaim() >= head.getFence(),
        "The change took so long that its files may have been cleaned up.");
    Outcomes.admit(this, command);
    LateChanges.admit(this, command);
    List<VersionRecord> retained =
        command.getTicketsCount() > 0 ? List.copyOf(head.getVersionsList()) : List.of();
    switch (command.getChangeCase()) {
      case JOIN_NODES -> Membership.join(this, command.getJoinNodes().getJoinsList());
      case DRAIN_NODE -> Membership.drain(this, command.getDrainNode());
      case REMOVE_NODE -> Membership.remove(this, command.getRemoveNode().getNode());
      case SET_VOTERS -> Membership.setVoters(this, command.getSetVoters());
      case QUEUE_BUILD -> Builds.queue(this, command.getQueueBuild());
      case QUEUE_SPLIT -> RangeChanges.queueSplit(this, command.getQueueSplit());
      case BEGIN_BUILD -> Builds.begin(this, command.getBeginBuild(), millis);
      case END_BUILD -> Builds.end(this, command.getEndBuild().getBuild());
      case COMMIT_VERSION -> Builds.commit(this, command, millis);
      case RESTORE_VERSION -> Builds.restore(this, command.getRestoreVersion(), millis);
      case RESTORE_SAMPLES -> Builds.restoreSamples(this, command.getRestoreSamples());
      case REPLACE_FILES -> RangeChanges.replaceFiles(this, command.getReplaceFiles());
      case SPLIT_RANGE -> RangeChanges.split(this, command.getSplitRange());
      case ADD_REPLICA -> RangeChanges.addReplica(this, command.getAddReplica());
      case DROP_REPLICA -> RangeChanges.dropReplica(this, command.getDropReplica());
      case ASSIGN_GROUPS -> Assignments.assign(this, command.getAssignGroups());
      case PUT_USER -> Users.put(this, command.getPutUser(), millis);
      case REMOVE_USER -> Users.remove(this, command.getRemoveUser());
      case PIN_VERSION -> Retention.pin(this, command.getPinVersion());
      case UNPIN_VERSION -> Retention.unpin(this, command.getUnpinVersion());
      case KEEP_VERSIONS -> Retention.keep(this, command.getKeepVersions(), command.getKeepDays());
      case RETAIN_VERSIONS -> Retention.change(this, command.getRetainVersions());
      case CONFIRM_CHANGE -> Builds.confirm(this, command.getConfirmChange());
      case SETTLE_CHANGE -> Outcomes.settle(this, command.getSettleChange());
      case RAISE_FENCE -> head.setFence(Math.max(head.getFence(), command.getRaiseFence()));
      case FILLER -> throw conflict("A filler changes nothing.");
      // Refusing would let this node's state part from that of nodes that know the command.
      case CHANGE_NOT_SET ->
          throw new IllegalStateException("The catalog has a newer command. Upgrade this node.");
    }
    Outcomes.record(this, command, retained);
    return new CatalogState(head.build(), nodes, layout, samples);
  }

  /** Whether the command was made under these rules, or later ones. */
  boolean follows(Rules first) {
    return rules.compareTo(first) >= 0;
  }

  /** Marks a change that all nodes must start to show at the same moment. */
  void startEpoch() {
    head.setEpoch(head.getIndex());
  }

  boolean isRunning(Holder holder) {
    NodeRecord node = nodes.get(holder.getNode());
    return node != null && node.getBoot() == holder.getBoot();
  }

  Range range(int id) {
    return layout.all().get(placeOf(id));
  }

  private int placeOf(int id) {
    for (int place = 0; place < layout.all().size(); place++) {
      if (layout.all().get(place).getId() == id) {
        return place;
      }
    }
    throw conflict("Range %d is gone.", id);
  }

  void changeRanges(UnaryOperator<Range> change) {
    List<Range> changed = layout.all().stream().map(change).toList();
    if (!changed.equals(layout.all())) {
      layout = Layout.of(changed);
    }
  }

  void putRange(Range changed) {
    int place = placeOf(changed.getId());
    if (!changed.equals(layout.all().get(place))) {
      List<Range> ranges = new ArrayList<>(layout.all());
      ranges.set(place, changed);
      layout = Layout.of(ranges);
    }
  }

  @FormatMethod
  static void require(boolean condition, String reason, Object... arguments) {
    if (!condition) {
      throw conflict(reason, arguments);
    }
  }

  @FormatMethod
  static SeqshardException conflict(String reason, Object... arguments) {
    return new SeqshardException(ErrorCode.CONFLICT, reason.formatted(arguments));
  }
}
