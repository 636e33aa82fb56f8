package org.seqshard.cluster.replica;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.seqshard.wire.NodeRecord;

/** A node that may take replicas, and the teams that an {@link Assigner} has given it so far. */
final class Host {
  final String name;
  final boolean up;
  final String zone;

  /** The hosts with which it has shared a group's needed copies. */
  final Set<Host> partners = new HashSet<>();

  private final Map<Layer, List<Team>> teams = new HashMap<>();

  Host(NodeRecord node, boolean up) {
    this.name = node.getName();
    this.up = up;
    this.zone = zoneOf(node);
  }

  /** A node without a zone is a zone of its own. */
  static String zoneOf(NodeRecord node) {
    return node.getZone().isEmpty() ? node.getName() : node.getZone();
  }

  List<Team> teams(Layer layer) {
    return teams.computeIfAbsent(layer, _ -> new ArrayList<>());
  }

  /** Its teams, not counting a sole one that can spare it. */
  int load(Layer layer) {
    List<Team> own = teams(layer);
    return own.size() == 1 && own.getFirst().canSpare(this) ? 0 : own.size();
  }

  int totalLoad() {
    return teams.values().stream().mapToInt(List::size).sum();
  }

  /** Joins a team, and leaves the one in which it was spare. */
  void moveTo(Team team) {
    if (load(team.layer) == 0) {
      List.copyOf(teams(team.layer)).forEach(former -> former.remove(this));
    }
    team.add(this);
  }

  /** In the order that a NodeRecord has them. */
  List<Integer> groups() {
    return teams.values().stream().flatMap(List::stream).map(team -> team.group).sorted().toList();
  }
}
