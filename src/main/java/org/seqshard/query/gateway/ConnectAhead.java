package org.seqshard.query.gateway;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.seqshard.cluster.net.Clock;
import org.seqshard.cluster.net.Timing;

/**
 * Connects, a node at a time, to each range's first replica and then to its next ones. A gateway of
 * a large cluster may need a node only once a minute, and a hedge that must first shake hands comes
 * too late. Thread-safe.
 */
final class ConnectAhead {
  private final Clock clock;
  private Queue<NodeLink> left = new ArrayDeque<>();
  private boolean running;

  ConnectAhead(Clock clock) {
    this.clock = clock;
  }

  /** Replaces the routes of earlier calls. */
  void to(List<Route> routes) {
    Set<NodeLink> links = new LinkedHashSet<>();
    for (int place = 0; place < ReplicaChoice.REGULAR_PEERS; place++) {
      for (Route route : routes) {
        route.replicas().stream()
            .filter(NodeLink::upInCatalog)
            .skip(place)
            .limit(1)
            .forEach(links::add);
      }
    }
    links.removeIf(NodeLink::connected);
    synchronized (this) {
      left = new ArrayDeque<>(links);
      if (!running && !left.isEmpty()) {
        running = true;
        clock.after(Timing.HANDSHAKE_GAP, this::step);
      }
    }
  }

  private synchronized void step() {
    long now = clock.nanos();
    left.removeIf(link -> link.connected() || !link.upInCatalog());
    running = !left.isEmpty();
    if (running) {
      clock.after(Timing.HANDSHAKE_GAP, this::step);
    }
    for (NodeLink next : left) {
      if (next.connectSoon(now)) {
        left.remove(next);
        return;
      }
    }
  }
}
