package org.seqshard.cluster.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/**
 * Shares the hosts among the teams of one layer.
 *
 * <p>Hosts stay where they are unless a zone or the balance gains by a move. A needed copy goes to
 * another zone, then to a host with less than its share, then to one that already shares groups
 * with the team. The last rule forms copysets (Cidon et al., 2013): few sets of nodes can lose a
 * range, and few nodes cover many. Hosts that are left over become spare members of one team each.
 */
final class Staffing {
  /** A move copies a whole group, and sizes swing with merges, so a smaller gap is let be. */
  private static final double TOLERATED_WEALTH_RATIO = 1.3;

  private static final Comparator<Team> POOREST_FIRST =
      Comparator.comparingDouble(team -> team.wealth(0));

  private final List<Host> hosts;
  private final List<Team> teams;
  private final Layer layer;
  private final int copies;
  private final int share;
  private final long zonesWanted;

  /** There must be a host and a team. */
  Staffing(List<Host> hosts, List<Team> teams, int copies) {
    this.hosts = hosts;
    this.teams = teams;
    this.layer = teams.getFirst().layer;
    this.copies = copies;
    this.share = Math.max(1, teams.size() * copies / hosts.size());
    this.zonesWanted = hosts.stream().map(host -> host.zone).distinct().limit(copies).count();
  }

  void arrange() {
    trim();
    teams.forEach(this::fill);
    // The first pass spares hosts just over their share, which may well have to stay so.
    for (int mostKept : new int[] {share + 1, share}) {
      int lightest = hosts.stream().mapToInt(host -> host.load(layer)).min().orElse(0);
      teams.forEach(team -> rebalance(team, Math.max(mostKept, lightest + 1)));
    }
    employIdleHosts();
    evenOutSpares();
  }

  /** Takes spare members that have other teams, from the richest team first. */
  private void trim() {
    var richest = new PriorityQueue<>(POOREST_FIRST.reversed());
    richest.addAll(teams);
    while (!richest.isEmpty()) {
      Team team = richest.remove();
      Optional<Host> surplus =
          team.hosts.stream()
              .filter(host -> host.teams(layer).size() > 1 && team.canSpare(host))
              .max(
                  Comparator.<Host>comparingInt(host -> host.load(layer))
                      .thenComparing(team::needsCopyOn)
                      .thenComparingInt(team::zoneMates));
      if (surplus.isPresent()) {
        team.remove(surplus.get());
        richest.add(team);
      }
    }
  }

  private void fill(Team team) {
    for (int lacking = copies - team.hosts.size(); lacking > 0; lacking--) {
      best(team, _ -> true).ifPresent(host -> host.moveTo(team));
    }
  }

  private void rebalance(Team team, int mostKept) {
    for (Host donor : List.copyOf(team.hosts)) {
      int load = donor.load(layer);
      int mates = team.zoneMates(donor);
      boolean crowded = mates > 0 && team.zones() < zonesWanted;
      if (crowded || load > mostKept) {
        team.remove(donor);
        Predicate<Host> gains =
            host ->
                host.load(layer) + 1 < load
                    ? team.zoneMates(host) <= mates
                    : crowded && team.zoneMates(host) == 0;
        best(team, host -> host.up && host != donor && gains.test(host))
            .ifPresentOrElse(taker -> taker.moveTo(team), () -> team.add(donor));
      }
    }
  }

  private Optional<Host> best(Team team, Predicate<Host> eligible) {
    // Filling one copyset up before starting the next leaves the odd nodes out until the end.
    Comparator<Host> order =
        Comparator.comparingInt(team::zoneMates)
            .thenComparing(host -> !host.up)
            .thenComparingInt(host -> Math.max(share, host.load(layer) + 1))
            .thenComparing(team::needsCopyOn)
            .thenComparingInt(team::strangersTo)
            .thenComparingInt(host -> -host.load(layer))
            .thenComparingInt(host -> host.teams(layer).size())
            .thenComparingInt(Host::totalLoad);
    Host best = null;
    int tooFull = Integer.MAX_VALUE;
    for (Host host : hosts) {
      // Nearly all hosts end at the first test, which matters with a thousand of them.
      if (host.load(layer) < tooFull
          && eligible.test(host)
          && !team.hosts.contains(host)
          && (best == null || order.compare(host, best) < 0)) {
        best = host;
        boolean ideal = host.up && team.zoneMates(host) == 0;
        tooFull = ideal ? Math.max(share, host.load(layer) + 1) : Integer.MAX_VALUE;
      }
    }
    return Optional.ofNullable(best);
  }

  private void employIdleHosts() {
    List<Host> idle = new ArrayList<>(hosts);
    idle.removeIf(host -> !host.up || !host.teams(layer).isEmpty());
    while (!idle.isEmpty()) {
      Team poorest = Collections.min(teams, POOREST_FIRST);
      Host host = Collections.min(idle, fitFor(poorest));
      idle.remove(host);
      poorest.add(host);
    }
  }

  private void evenOutSpares() {
    while (true) {
      Team poorest = Collections.min(teams, POOREST_FIRST);
      Optional<Host> mover =
          teams.stream()
              .filter(team -> team.wealth(-1) > TOLERATED_WEALTH_RATIO * poorest.wealth(0))
              .sorted(POOREST_FIRST.reversed())
              .map(
                  team ->
                      team.hosts.stream()
                          .filter(host -> host.up && host.load(layer) == 0)
                          .min(fitFor(poorest)))
              .flatMap(Optional::stream)
              .findFirst();
      if (mover.isEmpty()) {
        return;
      }
      mover.get().moveTo(poorest);
    }
  }

  private static Comparator<Host> fitFor(Team team) {
    return Comparator.comparing(team::needsCopyOn).thenComparingInt(team::zoneMates);
  }
}
