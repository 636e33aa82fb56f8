package org.seqshard.cluster.catalog.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.wire.NodeRecord;

/**
 * A large cluster is cut into squads by seniority, so that joins move nobody. Two members of each
 * that are up and do not vote call the voters, and relay for the rest: the first, and the next of
 * another zone if there is one. Nodes need not agree on this, since any node can relay. Not
 * thread-safe.
 */
final class Squads {
  /** At 1,000 nodes a voter then has 69 callers and a relay 30. */
  private static final int MEMBERS = 32;

  private final String name;
  private Map<String, NodeRecord> nodes = Map.of();
  private List<List<String>> squads = List.of();
  private List<String> own = List.of();

  Squads(String name) {
    this.name = name;
  }

  /** Empty for a voter, a relay, a node that has not joined, and all of a small cluster. */
  List<String> ownRelays(CatalogState state, Predicate<String> isUp) {
    if (!state.head().getLarge() || state.voters().contains(name)) {
      return List.of();
    }
    rank(state);
    List<String> relays = relays(own, state, isUp.or(name::equals)).toList();
    return relays.contains(name) ? List.of() : relays;
  }

  /** The voters and every squad's relays. */
  List<String> callersOfVoters(CatalogState state, Predicate<String> isUp) {
    rank(state);
    var relays = squads.stream().flatMap(squad -> relays(squad, state, isUp));
    return Stream.concat(state.voters().stream(), relays).toList();
  }

  private static Stream<String> relays(
      List<String> squad, CatalogState state, Predicate<String> isUp) {
    List<String> able =
        squad.stream().filter(node -> !state.voters().contains(node)).filter(isUp).toList();
    if (able.size() <= 2) {
      return able.stream();
    }
    String zone = zone(able.getFirst(), state);
    Optional<String> elsewhere =
        able.stream().filter(node -> !zone(node, state).equals(zone)).findFirst();
    return Stream.of(able.getFirst(), elsewhere.orElse(able.get(1)));
  }

  private static String zone(String node, CatalogState state) {
    return requireNonNull(state.nodes().get(node)).getZone();
  }

  @SuppressWarnings("ReferenceEquality") // States share the map until a node joins or leaves.
  private void rank(CatalogState state) {
    if (state.nodes() != nodes) {
      nodes = state.nodes();
      List<String> ranked =
          nodes.values().stream()
              .sorted(Comparator.comparingLong(NodeRecord::getSinceIndex))
              .map(NodeRecord::getName)
              .toList();
      squads = Lists.partition(ranked, MEMBERS);
      own = squads.stream().filter(squad -> squad.contains(name)).findAny().orElse(List.of());
    }
  }
}
