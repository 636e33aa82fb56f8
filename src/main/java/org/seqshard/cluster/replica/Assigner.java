package org.seqshard.cluster.replica;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.wire.AssignGroups;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;
import org.seqshard.wire.Section;

/**
 * Works out which ranges form groups and which nodes should hold them, starting from what the
 * catalog has. A lost node is left out but keeps its groups, so that it has little to fetch if it
 * comes back. Not thread-safe.
 */
public final class Assigner {
  private static final int DAMPING_SHARE_OF_A_RANGE = 16;
  private static final Duration CALM_AFTER = Duration.ofSeconds(15);

  private final CatalogState state;
  private final int copies;
  private final Groups sizes;
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private final Map<Integer, Team> teams = new LinkedHashMap<>();
  private int nextGroup;

  public Assigner(Placement placement) {
    this.state = placement.state();
    this.copies = placement.copies();
    this.sizes = new Groups(placement);
    for (NodeRecord node : placement.hosts()) {
      hosts.put(node.getName(), new Host(node, placement.isUp(node.getName())));
    }
    state.ranges().stream()
        .collect(groupingBy(Range::getGroup, LinkedHashMap::new, toList()))
        .forEach((group, ranges) -> teams.put(group, team(group, ranges)));
    for (Team team : teams.values()) {
      placement.wanted(team.ranges().getFirst()).stream().map(hosts::get).forEach(team::add);
      nextGroup = Math.max(nextGroup, team.group + 1);
    }
  }

  /** The command that brings the catalog to the plan, unless it is there already. */
  public Optional<AssignGroups> changes() {
    var assign = AssignGroups.newBuilder().setBasis(state.index());
    for (List<Team> inOrder : byLayer(teams.values(), team -> team.layer)) {
      boolean waits = isLoading() && !sizes.isOnEveryNode(inOrder.getFirst().layer);
      List<Team> layer = waits ? inOrder : joinSmall(inOrder);
      halveLarge(layer);
      arrange(List.copyOf(hosts.values()), layer);
      for (Team team : layer) {
        team.ranges().stream()
            .filter(range -> range.getGroup() != team.group)
            .forEach(range -> assign.putRanges(range.getId(), team.group));
      }
    }
    for (NodeRecord node : state.nodes().values()) {
      Host host = hosts.get(node.getName());
      List<Integer> groups = host == null ? List.of() : host.groups();
      if ((host != null || node.getDraining())
          && !Set.copyOf(groups).equals(Set.copyOf(node.getGroupsList()))) {
        assign.putNodes(node.getName(), AssignGroups.Groups.newBuilder().addAllIds(groups).build());
      }
    }
    boolean same = assign.getNodesCount() + assign.getRangesCount() == 0;
    return same ? Optional.empty() : Optional.of(assign.build());
  }

  /** Frees the hosts of sections that are about to go, for those that take their place. */
  public void release(Set<Section> dropped) {
    for (Team team : teams.values()) {
      if (!team.layer.isBins()
          && team.ranges().stream().map(Range::getSection).allMatch(dropped::contains)) {
        List.copyOf(team.hosts).forEach(team::remove);
      }
    }
  }

  /**
   * Gives new ranges, in the catalog's order, their groups and nodes that are up as replicas. A
   * later call takes them into account.
   */
  public List<Range> place(List<Range> ranges) {
    return byLayer(ranges, Layer::of).stream()
        .flatMap(layer -> placeLayer(layer).stream())
        .toList();
  }

  private static <T> Collection<List<T>> byLayer(Collection<T> items, Function<T, Layer> layer) {
    return items.stream().collect(groupingBy(layer, LinkedHashMap::new, toList())).values();
  }

  private List<Range> placeLayer(List<Range> ranges) {
    int groups = sizes.first(Layer.of(ranges.getFirst()), ranges.size());
    List<Team> made = new ArrayList<>();
    for (int i = 0; i < groups; i++) {
      int from = (int) ((long) i * ranges.size() / groups);
      int to = (int) ((i + 1L) * ranges.size() / groups);
      made.add(team(nextGroup++, ranges.subList(from, to)));
    }
    arrange(hosts.values().stream().filter(host -> host.up).toList(), made);
    List<Range> placed = new ArrayList<>();
    for (Team team : made) {
      List<String> nodes = team.hosts.stream().map(host -> host.name).toList();
      for (Range range : team.ranges()) {
        placed.add(range.toBuilder().setGroup(team.group).addAllReplicas(nodes).build());
      }
    }
    return placed;
  }

  /**
   * Groups are joined between loads. Each of a cell's many copies would receive every batch and
   * merge, and small groups of a growing cohort would soon be halved again.
   */
  private boolean isLoading() {
    long now = System.currentTimeMillis();
    return state.head().hasBuild()
        || state.head().getVersionsList().stream()
            .anyMatch(
                version -> Math.abs(now - version.getCommittedMillis()) < CALM_AFTER.toMillis());
  }

  /** Joins neighbours in pairs, round after round, so that groups stay about equal. */
  private List<Team> joinSmall(List<Team> inOrder) {
    Layer layer = inOrder.getFirst().layer;
    List<Team> left = new ArrayList<>(inOrder);
    for (int before = 0; before != left.size(); ) {
      before = left.size();
      for (int i = 0; i + 1 < left.size() && left.size() > sizes.least(layer); i++) {
        if (left.get(i).bytes() + left.get(i + 1).bytes()
            <= Groups.JOINED_SHARE * sizes.mostBytes(layer)) {
          left.get(i).absorb(left.remove(i + 1));
        }
      }
    }
    return left;
  }

  private void halveLarge(List<Team> ofLayer) {
    var largest = new PriorityQueue<>(Comparator.comparingLong(Team::bytes).reversed());
    largest.addAll(ofLayer);
    while (!largest.isEmpty()) {
      Team team = largest.remove();
      if (team.ranges().size() > 1
          && (team.bytes() > sizes.mostBytes(team.layer)
              || ofLayer.size() < sizes.least(team.layer))) {
        ofLayer.add(team.halve(nextGroup++));
        largest.addAll(List.of(team, ofLayer.getLast()));
      }
    }
  }

  private void arrange(List<Host> available, List<Team> ofLayer) {
    if (!available.isEmpty() && !ofLayer.isEmpty()) {
      new Staffing(available, ofLayer, copies).arrange();
    }
  }

  private Team team(int group, List<Range> ranges) {
    long dampingBytes = 1 + state.settings().getRangeBytes() / DAMPING_SHARE_OF_A_RANGE;
    return new Team(group, ranges, copies, dampingBytes);
  }
}
