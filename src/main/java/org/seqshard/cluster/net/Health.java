package org.seqshard.cluster.net;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;

/**
 * The one table of what this node knows of its peers. Queries, leases and loads all write what they
 * hear to it, and all read from it, so what one has found out spares the others the wait.
 * Thread-safe.
 */
public final class Health implements Rumours {
  /** More silent nodes than this are likelier to be this node's own trouble. */
  private static final int MOST_RUMOURS = 4;

  private final Network network;
  private final Crowding crowding;
  private final UsualDelay usual = new UsualDelay();
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final Set<Peer> suspects = new CopyOnWriteArraySet<>();

  /** Drawn at first use, since the network is still being made when this is. */
  private volatile double jitter;

  public Health(Network network) {
    this.network = network;
    this.crowding = new Crowding(() -> network.clock().nanos());
  }

  @Override
  public Crowding crowding() {
    return crowding;
  }

  public Peer of(String node) {
    return peers.computeIfAbsent(node, _ -> new Peer(node, network, usual, suspects::add));
  }

  int size() {
    return peers.size();
  }

  /** How long all of a node's peers should take to connect to it anew, with this one's jitter. */
  long renewalNanos() {
    if (jitter == 0) {
      jitter = network.random().nextDouble(1, 2);
    }
    return (long) (jitter * Timing.RENEWAL_A_PEER * size());
  }

  public UsualDelay usual() {
    return usual;
  }

  @Override
  public List<String> tell() {
    if (suspects.isEmpty()) {
      return List.of();
    }
    long now = network.clock().nanos();
    suspects.removeIf(peer -> !peer.isAwaited(now));
    List<String> names =
        suspects.stream().filter(peer -> peer.isNews(now)).map(Peer::name).toList();
    return names.size() > MOST_RUMOURS ? List.of() : names;
  }

  @Override
  public void hear(List<String> rumours) {
    for (String node : rumours) {
      Peer peer = peers.get(node);
      if (peer != null) {
        peer.doubt(network.clock().nanos());
      }
    }
  }
}
