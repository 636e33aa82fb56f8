package org.seqshard.cluster.replica;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;

/**
 * Which nodes should hold each range: those that the catalog has given its group, unless they are
 * lost or draining. It only looks up what an {@link Assigner} has decided, and so is cheap.
 * Immutable.
 */
public final class Placement {
  /** A node that is down for this long has its replicas made again elsewhere. */
  public static final Duration LOST_AFTER = Timing.LOST;

  private static final int NODES_FOR_THREE_COPIES = 5;

  /** In a smaller cluster, sparing the voters would heap the work on the few others. */
  private static final int NODES_A_SPARED_VOTER = 4;

  private final CatalogState state;
  private final int members;
  private final int copies;
  private final Set<String> up = new HashSet<>();
  private final Map<String, NodeRecord> hosts = new LinkedHashMap<>();
  private final Map<Integer, List<String>> byGroup = new HashMap<>();

  public static Placement of(CatalogState state, Function<String, Duration> downFor) {
    return new Placement(state, downFor);
  }

  private Placement(CatalogState state, Function<String, Duration> downFor) {
    this.state = state;
    for (NodeRecord node : state.nodes().values()) {
      Duration down = downFor.apply(node.getName());
      if (down.isZero()) {
        up.add(node.getName());
      }
      if (!node.getDraining() && down.compareTo(LOST_AFTER) < 0) {
        hosts.put(node.getName(), node);
        for (int group : node.getGroupsList()) {
          byGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(node.getName());
        }
      }
    }
    this.members = (int) state.nodes().values().stream().filter(n -> !n.getDraining()).count();
    this.copies = Math.min(hosts.size(), members >= NODES_FOR_THREE_COPIES ? 3 : 2);
  }

  /** The copies that each range needs, as far as the nodes allow. Further ones only add rate. */
  public int copies() {
    return copies;
  }

  /** The same, but never fewer than a commit needs. */
  public int neededCopies() {
    return Math.max(copies, state.settings().getMinCopies());
  }

  /** How many of a range's replicas must take part in a change. The others catch up afterwards. */
  public int enoughOf(int replicas) {
    return Math.min(replicas, Math.max(neededCopies(), replicas * 3 / 4));
  }

  /** The nodes that should hold a range. One that has only just gone down is still among them. */
  public List<String> wanted(Range range) {
    return Collections.unmodifiableList(byGroup.getOrDefault(range.getGroup(), List.of()));
  }

  public boolean isWanted(Range range, String node) {
    NodeRecord host = hosts.get(node);
    return host != null && host.getGroupsList().contains(range.getGroup());
  }

  /** Whether the node is neither lost nor draining. */
  public boolean mayHold(String node) {
    return hosts.containsKey(node);
  }

  public boolean isUp(String node) {
    return up.contains(node);
  }

  /** The nodes that are not draining. */
  public int members() {
    return members;
  }

  /** The best node for one more copy: up, no replica, and not one of these. */
  public Optional<String> spare(Range range, List<String> avoided) {
    return spares(range, avoided).stream().findFirst();
  }

  /** All such nodes, the best first. */
  public List<String> spares(Range range, List<String> avoided) {
    Set<String> replicas = Set.copyOf(range.getReplicasList());
    Multiset<String> zones = HashMultiset.create();
    replicas.stream()
        .map(hosts::get)
        .filter(Objects::nonNull)
        .forEach(n -> zones.add(Host.zoneOf(n)));
    return hosts.values().stream()
        .filter(n -> isUp(n.getName()) && !replicas.contains(n.getName()))
        .filter(n -> !avoided.contains(n.getName()))
        .sorted(
            Comparator.<NodeRecord, Boolean>comparing(n -> !isWanted(range, n.getName()))
                .thenComparingInt(n -> zones.count(Host.zoneOf(n)))
                .thenComparingInt(NodeRecord::getGroupsCount)
                .thenComparing(NodeRecord::getName, byLot(range.getId())))
        .map(NodeRecord::getName)
        .toList();
  }

  /** The best first. A range so keeps a builder whose code is warm and whose connections stand. */
  public Comparator<String> asBuilders(Range range) {
    return votersLast().thenComparing(byLot(range.getId()));
  }

  /** From the other end, since a builder that is merging holds up the next build. */
  public Comparator<String> asMergers(Range range) {
    return votersLast().thenComparing(byLot(range.getId()).reversed());
  }

  private Comparator<String> votersLast() {
    boolean spared = members > NODES_A_SPARED_VOTER * state.voters().size();
    return Comparator.comparing(node -> spared && state.voters().contains(node));
  }

  /** An order of nodes that differs by seed, and stays the same as other nodes come and go. */
  public static Comparator<String> byLot(int seed) {
    return Comparator.<String>comparingInt(
            node ->
                Hashing.murmur3_32_fixed().hashLong((long) seed << 32 ^ node.hashCode()).asInt())
        .thenComparing(Comparator.naturalOrder());
  }

  CatalogState state() {
    return state;
  }

  Collection<NodeRecord> hosts() {
    return hosts.values();
  }
}
