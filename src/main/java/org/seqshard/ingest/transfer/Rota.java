package org.seqshard.ingest.transfer;

import static java.util.stream.Collectors.toSet;

import java.util.Set;

/**
 * Gives each node of a changing set its turn, so that a chore's cost does not grow with the set.
 */
final class Rota {
  private final int fewestRounds;
  private final int nodesARound;
  private int round;

  /** A node's turn comes once in so many rounds, or in more if a round would have too many. */
  Rota(int fewestRounds, int nodesARound) {
    this.fewestRounds = fewestRounds;
    this.nodesARound = nodesARound;
  }

  Set<String> next(Set<String> nodes) {
    int rounds = Math.max(fewestRounds, Math.ceilDiv(nodes.size(), nodesARound));
    round++;
    return nodes.stream()
        .filter(node -> Math.floorMod((long) node.hashCode() + round, rounds) == 0)
        .collect(toSet());
  }
}
