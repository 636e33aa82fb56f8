package org.seqshard.query.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which replica is asked for each range. Of its first few sound replicas, a gateway takes
 * the one that should answer soonest. So its peers stay few however many replicas there are.
 */
final class ReplicaChoice {
  static final int REGULAR_PEERS = 3;

  /** A long step is shared with one more of a range's replicas for each so much of its work. */
  private static final long NANOS_A_FURTHER_PEER = 200_000_000;

  private static final int MOST_PEERS = 32;

  /** A node is given this much work before a call to one more node is worth its cost. */
  private static final long NEW_CALL_NANOS = 15_000_000;

  /** For each call that a node has open, and for each place down the gateway's order. */
  private static final long STEP_NANOS = 2_000_000;

  /** A handshake is worth it only if the connected replicas are this far behind. */
  private static final long HANDSHAKE_NANOS = 200_000_000;

  // Each of these outweighs all those below it together, and any wait.
  private static final long SUSPECT = 1L << 60;
  private static final long FAILED_BEFORE = 1L << 48;
  private static final long DOWN = 1L << 46;

  private ReplicaChoice() {}

  /** Groups the needs by node, leaving out those with no replica to try now. */
  static Map<NodeLink, List<NeededRange>> assign(
      List<NeededRange> needs, long rangeNanos, long now) {
    Map<NodeLink, List<NeededRange>> byNode = new LinkedHashMap<>();
    int peers =
        Math.clamp(rangeNanos * needs.size() / NANOS_A_FURTHER_PEER, REGULAR_PEERS, MOST_PEERS);
    for (NeededRange need : needs) {
      NodeLink node = best(need, peers, byNode, rangeNanos, now);
      if (node != null) {
        if (!node.connected()) {
          // Connecting now, not at the call, lets the next choice see the handshake.
          var _ = node.connect(now);
        }
        byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(need);
      }
    }
    return byNode;
  }

  /**
   * The one of these nodes that is to sum the counts of all. Every gateway groups the nodes much
   * alike, so a fixed place in the group would give a few nodes all of that work.
   */
  static NodeLink delegate(List<NodeLink> nodes, long now) {
    List<NodeLink> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, nodes.getFirst().network().random());
    return Collections.min(
        shuffled,
        Comparator.comparingLong(
            node ->
                (node.suspect(now) ? SUSPECT : 0)
                    + (node.connected() && !node.isOwn() ? 0 : HANDSHAKE_NANOS)
                    + node.delayNanos(now) / STEP_NANOS * STEP_NANOS));
  }

  private static @Nullable NodeLink best(
      NeededRange need,
      int peers,
      Map<NodeLink, List<NeededRange>> byNode,
      long rangeNanos,
      long now) {
    NodeLink best = null;
    long least = Long.MAX_VALUE;
    int sound = 0;
    int place = 0;
    for (NodeLink node : need.route().replicas()) {
      if (sound == peers) {
        break;
      }
      boolean suspect = node.suspect(now);
      if (place++ < REGULAR_PEERS) {
        node.connectSoon(now);
      }
      if (!need.mayTry(node, now) || !node.callable(now)) {
        continue;
      }
      long doubt =
          (suspect ? SUSPECT : 0)
              + FAILED_BEFORE * need.failures(node)
              + (node.upInCatalog() ? 0 : DOWN);
      List<NeededRange> assigned = byNode.get(node);
      long workNanos = rangeNanos * (assigned == null ? 1 : assigned.size() + 1);
      long waitNanos =
          node.delayNanos(now)
              + (long) (workNanos * node.slowness(now))
              + (node.connected() ? 0 : HANDSHAKE_NANOS)
              + STEP_NANOS * (sound + node.openCalls())
              + (assigned != null || node.isOwn() ? 0 : NEW_CALL_NANOS);
      long penalty = doubt + Math.min(waitNanos, DOWN - 1);
      if (penalty < least) {
        least = penalty;
        best = node;
      }
      sound += doubt == 0 ? 1 : 0;
    }
    return best;
  }
}
