package org.seqshard.cluster.catalog;

import static org.seqshard.cluster.catalog.Draft.require;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.wire.DrainNode;
import org.seqshard.wire.JoinNode;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;
import org.seqshard.wire.SetVoters;

/** The commands about nodes and voters. */
final class Membership {
  /** Up to this many nodes, each can ask every voter for its own lease. */
  private static final int SMALL_CLUSTER = 12;

  private static final int FORMER_NODES = 64;

  private Membership() {}

  /** Goes through the nodes and the ranges once, however many join. */
  static void join(Draft draft, List<JoinNode> joins) {
    var nodes = new TreeMap<>(draft.nodes);
    Map<Long, String> byFolder = new HashMap<>();
    nodes.values().forEach(node -> byFolder.put(node.getFolder(), node.getName()));
    Map<String, Map<Integer, Long>> holdings = new LinkedHashMap<>();
    for (JoinNode join : joins) {
      NodeRecord node = join.getNode();
      NodeRecord before = nodes.get(node.getName());
      if (before != null && before.getJoinedIndex() != node.getJoinedIndex()) {
        continue;
      }
      if (before != null) {
        byFolder.remove(before.getFolder());
        // Only release 0.1.0 names no threads. With no files, no migration will bring the days.
        if (draft.follows(Rules.FORMAT_3)
            && before.getBulkThreads() == 0
            && node.getBulkThreads() > 0
            && draft.layout.all().stream().allMatch(range -> range.getFilesCount() == 0)) {
          Retention.adoptDefaultDays(draft);
        }
      }
      String movedFrom = byFolder.put(node.getFolder(), node.getName());
      NodeRecord.Builder joined = joined(node, before, draft.head.getIndex());
      if (movedFrom != null) {
        NodeRecord moved = nodes.remove(movedFrom);
        holdings.put(movedFrom, Map.of());
        if (moved != null && moved.getDraining() && draft.follows(Rules.FORMAT_3)) {
          joined
              .setDraining(true)
              .addAllDrainedAs(moved.getDrainedAsList())
              .addDrainedAs(movedFrom);
        }
      }
      nodes.put(node.getName(), joined.build());
      holdings.put(node.getName(), join.getHoldingsMap());
    }
    require(!holdings.isEmpty(), "The node has joined again since.");
    setNodes(draft, nodes);
    draft.head.setLarge(draft.head.getLarge() || nodes.size() > SMALL_CLUSTER);
    setHoldings(draft, holdings);
    orphanBuild(draft);
  }

  private static NodeRecord.Builder joined(
      NodeRecord node, @Nullable NodeRecord before, long index) {
    var joined = node.toBuilder().setJoinedIndex(index).setSinceIndex(index).clearGroups();
    if (before != null) {
      joined.setDraining(before.getDraining()).setSinceIndex(before.getSinceIndex());
      joined.addAllGroups(before.getGroupsList()).addAllDrainedAs(before.getDrainedAsList());
    }
    return joined;
  }

  /** Makes each of the nodes a replica of exactly the ranges whose fingerprints it has. */
  private static void setHoldings(Draft draft, Map<String, Map<Integer, Long>> holdings) {
    Table<Integer, String, Long> claims = HashBasedTable.create();
    holdings.forEach((node, held) -> held.forEach((id, files) -> claims.put(id, node, files)));
    draft.changeRanges(
        range -> {
          Map<String, Long> claimed = claims.row(range.getId());
          long files = claimed.isEmpty() ? 0 : Ranges.fingerprint(range.getFilesList());
          Set<String> holders = Maps.filterValues(claimed, held -> held == files).keySet();
          Set<String> replicas = new LinkedHashSet<>(range.getReplicasList());
          boolean changed = replicas.removeIf(n -> holdings.containsKey(n) && !holders.contains(n));
          changed |= replicas.addAll(holders);
          return changed
              ? range.toBuilder().clearReplicas().addAllReplicas(replicas).build()
              : range;
        });
  }

  static void drain(Draft draft, DrainNode drain) {
    NodeRecord node = Names.known("node", drain.getNode(), draft.nodes);
    put(draft, node.toBuilder().setDraining(drain.getDraining()).build());
    if (drain.getDraining() && draft.follows(Rules.FORMAT_3)) {
      int copies = draft.head.getSettings().getMinCopies();
      require(
          draft.nodes.values().stream().filter(other -> !other.getDraining()).count() >= copies,
          "Too few nodes would be left to hold %d copies. Add a node first.",
          copies);
    }
  }

  /** Work that began before a drain may have chosen the node. */
  static void requireDrainedStayEmpty(CatalogState before, CatalogState after) {
    Set<String> drained = before.drainedNodes();
    for (int i = 0; i < after.ranges().size() && !drained.isEmpty(); i++) {
      for (String node : after.ranges().get(i).getReplicasList()) {
        require(!drained.contains(node), "%s was drained meanwhile, and takes no ranges.", node);
      }
    }
  }

  static void remove(Draft draft, String name) {
    Names.known("node", name, draft.nodes);
    require(!draft.head.getVotersList().contains(name), "%s is still a voter.", name);
    for (Range range : draft.layout.all()) {
      require(
          range.getReplicasCount() != 1 || !range.getReplicas(0).equals(name),
          "%s has the only copy of range %d. Drain it first.",
          name,
          range.getId());
    }
    forget(draft, name);
    orphanBuild(draft);
  }

  /** Majorities of two sets always meet only if the sets differ by one member. */
  static void setVoters(Draft draft, SetVoters change) {
    Set<String> before = Set.copyOf(draft.head.getVotersList());
    Set<String> after = new TreeSet<>(change.getVotersList());
    require(change.getParentEpoch() == draft.head.getEpoch(), "The catalog has changed since.");
    require(
        !after.isEmpty() && Sets.symmetricDifference(before, after).size() == 1,
        "Voters change one at a time.");
    require(
        draft.nodes.keySet().containsAll(Sets.difference(after, before)),
        "A new voter must have joined.");
    draft.head.clearVoters().addAllVoters(after);
    draft.startEpoch();
  }

  private static void put(Draft draft, NodeRecord node) {
    var nodes = new TreeMap<>(draft.nodes);
    nodes.put(node.getName(), node);
    draft.nodes = ImmutableSortedMap.copyOfSorted(nodes);
  }

  private static void forget(Draft draft, String name) {
    var nodes = new TreeMap<>(draft.nodes);
    nodes.remove(name);
    setNodes(draft, nodes);
    setHoldings(draft, Map.of(name, Map.of()));
  }

  private static void setNodes(Draft draft, SortedMap<String, NodeRecord> nodes) {
    if (draft.follows(Rules.FORMAT_3)) {
      List<String> former =
          Stream.concat(draft.head.getFormerNodesList().stream(), draft.nodes.keySet().stream())
              .filter(name -> !nodes.containsKey(name))
              .toList();
      int forgotten = Math.max(0, former.size() - FORMER_NODES);
      draft.head.clearFormerNodes().addAllFormerNodes(former.subList(forgotten, former.size()));
      if (nodes.size() > 1 && draft.nodes.size() == 1) {
        draft.head.clearAloneSinceIndex().setLastAlone(draft.head.getVersionsList().getLast());
      } else if (nodes.size() == 1 && draft.head.getAloneSinceIndex() == 0) {
        draft.head.setAloneSinceIndex(draft.head.getIndex());
      }
    }
    draft.nodes = ImmutableSortedMap.copyOfSorted(nodes);
  }

  private static void orphanBuild(Draft draft) {
    if (draft.head.hasBuild() && !draft.isRunning(draft.head.getBuild().getBuilder())) {
      if (draft.follows(Rules.FORMAT_2)) {
        draft.head.getBuildBuilder().clearBuilder();
      } else {
        draft.head.clearBuild();
      }
    }
  }
}
