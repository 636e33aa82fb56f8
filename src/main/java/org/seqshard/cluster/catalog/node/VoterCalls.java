package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.stub.StreamObserver;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.seqshard.cluster.catalog.lease.Moment;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.RawTime;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.CatalogPeerGrpc.CatalogPeerStub;

/**
 * Calls the voters or relays that this node watches, each one call at a time, and tells a
 * connection that is slow to be made from one that has gone silent. Thread-safe.
 */
final class VoterCalls {
  private final Peers peers;
  private final LongSupplier listeningClock;
  private final Set<String> asking = ConcurrentHashMap.newKeySet();
  private final Map<String, Trouble> troubles = new ConcurrentHashMap<>();

  private enum Trouble {
    /** Lasts beyond the first reply, which the handshake may have made too old for a lease. */
    OPENING,
    FAILED
  }

  VoterCalls(Peers peers, LongSupplier listeningClock) {
    this.peers = peers;
    this.listeningClock = listeningClock;
  }

  <T> void call(
      String node,
      long timeoutNanos,
      BiConsumer<CatalogPeerStub, StreamObserver<T>> call,
      BiConsumer<T, Moment> onReply) {
    if (!asking.add(node)) {
      return;
    }
    boolean connected = peers.isConnected(node);
    if (!connected) {
      troubles.putIfAbsent(node, Trouble.OPENING);
    }
    var stub =
        CatalogPeerGrpc.newStub(peers.channel(node)).withDeadlineAfter(timeoutNanos, NANOSECONDS);
    long sent = RawTime.nanos();
    long listened = listeningClock.getAsLong();
    var _ =
        Calls.<T>ask(node, reply -> call.accept(stub, reply))
            .thenAccept(reply -> onReply.accept(reply, new Moment(sent, RawTime.nanos())))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    troubles.put(node, Trouble.FAILED);
                    if (connected && listeningClock.getAsLong() - listened >= timeoutNanos / 2) {
                      peers.reconnect(node);
                    }
                  } else if (connected) {
                    troubles.remove(node);
                  }
                  asking.remove(node);
                });
  }

  /**
   * Whether a connection to the node is being made, and no call to it has failed since it spoke.
   */
  boolean isOpening(String node) {
    return troubles.get(node) == Trouble.OPENING;
  }

  boolean isAnyOpening() {
    return troubles.containsValue(Trouble.OPENING);
  }

  void retain(Collection<String> nodes) {
    troubles.keySet().retainAll(nodes);
  }
}
