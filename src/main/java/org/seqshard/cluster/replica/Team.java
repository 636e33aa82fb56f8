package org.seqshard.cluster.replica;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.wire.Range;

/** A group of ranges, and the hosts that an {@link Assigner} has given it so far. */
final class Team {
  final int group;
  final Layer layer;
  final Set<Host> hosts = new LinkedHashSet<>();

  private final int copies;
  private final long dampingBytes;
  private final Multiset<String> zones = HashMultiset.create();
  private final Set<String> replicas;
  private List<Range> ranges;
  private long bytes;

  /**
   * @param ranges in key order, and at least one
   * @param dampingBytes counted on top of its own, so that small groups weigh about the same
   */
  Team(int group, List<Range> ranges, int copies, long dampingBytes) {
    this.group = group;
    this.layer = Layer.of(ranges.getFirst());
    this.copies = copies;
    this.dampingBytes = dampingBytes;
    this.replicas = new HashSet<>(ranges.getFirst().getReplicasList());
    this.ranges = ranges;
    this.bytes = ranges.stream().mapToLong(Ranges::bytes).sum();
  }

  List<Range> ranges() {
    return ranges;
  }

  long bytes() {
    return bytes;
  }

  /** Gives the upper half of its bytes to a new group, with the same hosts. Needs two ranges. */
  Team halve(int newGroup) {
    int cut = 1;
    long below = Ranges.bytes(ranges.getFirst());
    while (cut < ranges.size() - 1 && 2 * below + Ranges.bytes(ranges.get(cut)) < bytes) {
      below += Ranges.bytes(ranges.get(cut++));
    }
    var upper = new Team(newGroup, ranges.subList(cut, ranges.size()), copies, dampingBytes);
    hosts.forEach(upper::add);
    ranges = ranges.subList(0, cut);
    bytes = below;
    return upper;
  }

  /** Takes over the ranges and the hosts of the group that follows it. */
  void absorb(Team upper) {
    ranges = Stream.concat(ranges.stream(), upper.ranges.stream()).toList();
    bytes += upper.bytes;
    for (Host host : List.copyOf(upper.hosts)) {
      upper.remove(host);
      if (!hosts.contains(host)) {
        add(host);
      }
    }
  }

  void add(Host host) {
    if (hosts.size() < copies) {
      for (Host other : hosts) {
        host.partners.add(other);
        other.partners.add(host);
      }
    }
    hosts.add(host);
    zones.add(host.zone);
    host.teams(layer).add(this);
  }

  void remove(Host host) {
    hosts.remove(host);
    zones.remove(host.zone);
    host.teams(layer).remove(this);
  }

  /** Whether enough copies, in as many zones, would remain without this one of its hosts. */
  boolean canSpare(Host host) {
    return hosts.size() > copies && (zones() > copies || zoneMates(host) > 0);
  }

  int zones() {
    return zones.elementSet().size();
  }

  /** How many others of its hosts are in this one's zone. */
  int zoneMates(Host host) {
    return zones.count(host.zone) - (hosts.contains(host) ? 1 : 0);
  }

  /** How many of its hosts this one has never shared a group with. */
  int strangersTo(Host host) {
    int strangers = 0;
    for (Host other : hosts) {
      strangers += host.partners.contains(other) ? 0 : 1;
    }
    return strangers;
  }

  boolean needsCopyOn(Host host) {
    return !replicas.contains(host.name);
  }

  /** Hosts for each byte, were there this many more. Queries fall on groups by their bytes. */
  double wealth(int more) {
    return (double) (hosts.size() + more) / (bytes + dampingBytes);
  }
}
