package org.seqshard.cluster.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.RangeKind;

/** A node that may take replicas, and the teams that an {@link Assigner} has given it so far. */
final class Host {
  final String name;
  final boolean up;
  final String zone;

  /** The hosts with which it has shared a group's needed copies. */
  final Set<Host> partners = new HashSet<>();

  private final List<Team> binTeams = new ArrayList<>();
  private final List<Team> suffixTeams = new ArrayList<>();

  Host(NodeRecord node, boolean up) {
    this.name = node.getName();
    this.up = up;
    this.zone = zoneOf(node);
  }

  /** A node without a zone is a zone of its own. */
  static String zoneOf(NodeRecord node) {
    return node.getZone().isEmpty() ? node.getName() : node.getZone();
  }

  List<Team> teams(RangeKind kind) {
    return kind == RangeKind.BIN_RANGE ? binTeams : suffixTeams;
  }

  /** Its teams, not counting a sole one that can spare it. */
  int load(RangeKind kind) {
    List<Team> teams = teams(kind);
    return teams.size() == 1 && teams.getFirst().canSpare(this) ? 0 : teams.size();
  }

  int totalLoad() {
    return binTeams.size() + suffixTeams.size();
  }

  /** Joins a team, and leaves the one in which it was spare. */
  void moveTo(Team team) {
    if (load(team.kind) == 0) {
      List.copyOf(teams(team.kind)).forEach(former -> former.remove(this));
    }
    team.add(this);
  }

  /** In the order that a NodeRecord has them. */
  List<Integer> groups() {
    return Stream.concat(binTeams.stream(), suffixTeams.stream())
        .map(team -> team.group)
        .sorted()
        .toList();
  }
}
