package org.seqshard.cluster.catalog.node;

import io.grpc.stub.StreamObserver;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.seqshard.cluster.catalog.lease.Moment;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Clock;
import org.seqshard.cluster.net.Network;
import org.seqshard.cluster.net.Peer;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.CatalogPeerGrpc.CatalogPeerStub;

/**
 * Calls nodes, such as the voters or relays that this one watches, each one call at a time, and
 * knows which of them may yet answer because their connection is only being made. Thread-safe.
 */
final class VoterCalls {
  private final Network network;
  private final Set<String> asking = ConcurrentHashMap.newKeySet();
  private final Map<String, Trouble> troubles = new ConcurrentHashMap<>();

  private enum Trouble {
    /** Lasts beyond the first reply, which the handshake may have made too old for a lease. */
    OPENING,
    FAILED
  }

  VoterCalls(Network network) {
    this.network = network;
  }

  <T> void call(
      String node,
      long timeoutNanos,
      BiConsumer<CatalogPeerStub, StreamObserver<T>> call,
      BiConsumer<T, Moment> onReply) {
    Clock clock = network.clock();
    Peer peer = network.health().of(node);
    if (!asking.add(node)) {
      // The last round's call is still open, so the table is to find out why.
      var _ = peer.isSilent(clock.nanos());
      return;
    }
    boolean connected = network.isConnected(node);
    if (!connected) {
      troubles.putIfAbsent(node, Trouble.OPENING);
    }
    var stub =
        CatalogPeerGrpc.newStub(network.channel(node)).withDeadline(network.deadline(timeoutNanos));
    long sent = clock.rawNanos();
    var _ =
        Calls.<T>ask(node, reply -> call.accept(stub, reply))
            .thenAccept(reply -> onReply.accept(reply, new Moment(sent, clock.rawNanos())))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    troubles.put(node, Trouble.FAILED);
                  } else {
                    peer.heard();
                    if (connected) {
                      troubles.remove(node);
                    }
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
