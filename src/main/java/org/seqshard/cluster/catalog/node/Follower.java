package org.seqshard.cluster.catalog.node;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.images.Images;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Network;
import org.seqshard.cluster.net.RpcErrors;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.ChangesReply;
import org.seqshard.wire.ChangesRequest;

/**
 * Fetches changes from the first node that tells of them, and from a later one if that is slow. So
 * they spread as leases do, from voters to relays to the rest. A node holds up the others only
 * while its fetch is under way, and gains nothing by being asked again. Never blocks.
 */
final class Follower {

  private final String name;
  private final History history;
  private final Network network;
  private final Executor applier;
  private final Map<String, Fetch> lastFetches = new ConcurrentHashMap<>();
  private volatile String lastFailure = "";
  private volatile @Nullable String lastSource;
  private volatile boolean heardOfState;
  private long behindAtIndex = -1;
  private long behindSinceNanos;

  private record Fetch(long after, long beganNanos, CompletableFuture<?> ended) {}

  Follower(String name, History history, Network network, Executor applier) {
    this.name = name;
    this.history = history;
    this.network = network;
    this.applier = applier;
  }

  /** The node, which has just been heard from, has this index. */
  synchronized void heard(String node, long index) {
    long own = history.index();
    if (index <= own) {
      return;
    }
    heardOfState = true;
    long now = network.clock().listened();
    if (own != behindAtIndex) {
      behindAtIndex = own;
      behindSinceNanos = now;
    }
    Fetch last = lastFetches.get(node);
    boolean justTried =
        last != null && last.after() == own && now - last.beganNanos() < allowanceNanos(1);
    if (!justTried && now - behindSinceNanos >= allowanceNanos(underWay(own))) {
      var _ = fetch(node, index);
    }
  }

  /** Whether this index is still lacking after the time that two nodes get to deliver it. */
  synchronized boolean isStuckBelow(long index) {
    return history.index() == behindAtIndex
        && behindAtIndex < index
        && network.clock().listened() - behindSinceNanos >= allowanceNanos(2);
  }

  boolean isFetching() {
    return underWay(history.index()) > 0;
  }

  /** Doubles with each fetch, since the cause may be a large change or a slow link. */
  private long allowanceNanos(long fetches) {
    long hedge = history.known().map(state -> Intervals.of(state).hedgeNanos()).orElse(0L);
    return (hedge << fetches) - hedge;
  }

  private long underWay(long after) {
    return lastFetches.values().stream()
        .filter(fetch -> fetch.after() == after && !fetch.ended().isDone())
        .count();
  }

  boolean hasHeardOfState() {
    return heardOfState;
  }

  /** Empty if the node is being asked already. The future never fails. */
  synchronized Optional<CompletableFuture<?>> fetch(String node, long wanted) {
    Fetch last = lastFetches.get(node);
    if (node.equals(name) || (last != null && !last.ended().isDone())) {
      return Optional.empty();
    }
    long after = history.index();
    var request = ChangesRequest.newBuilder().setAfter(after).setWanted(wanted);
    var ended =
        ask(node, request.build())
            .thenAcceptAsync(changes -> learn(node, after, changes), applier)
            .exceptionally(failure -> failed(node, failure));
    lastFetches.put(node, new Fetch(after, network.clock().listened(), ended));
    return Optional.of(ended);
  }

  /** The node's state, whatever its cluster, unless it is too busy. This node does not learn it. */
  CompletableFuture<Optional<CatalogState>> stateOf(String node) {
    return ask(node, ChangesRequest.getDefaultInstance())
        .thenApply(reply -> Optional.of(reply).filter(ChangesReply::hasImage))
        .thenApplyAsync(reply -> reply.map(ChangesReply::getImage).map(CatalogState::of), applier);
  }

  private CompletableFuture<ChangesReply> ask(String node, ChangesRequest request) {
    var stub =
        CatalogPeerGrpc.newStub(network.channel(node))
            .withDeadline(network.deadline(Timing.LONG_CALL.toNanos()));
    return Calls.<ChangesReply>ask(node, reply -> stub.changes(request, reply))
        .thenCompose(
            reply ->
                reply.hasImage()
                    ? Images.whole(reply.getImage(), network)
                        .thenApply(image -> reply.toBuilder().setImage(image).build())
                    : CompletableFuture.completedFuture(reply));
  }

  private void learn(String node, long after, ChangesReply changes) {
    if (changes.getElsewhere().isEmpty()) {
      history.learn(after, changes);
      lastSource = node;
    } else {
      heardOfState = true;
      var _ = fetch(changes.getElsewhere(), 0);
    }
  }

  private @Nullable Void failed(String node, Throwable failure) {
    lastFailure = RpcErrors.fromStatus(node, failure).getMessage();
    return null;
  }

  String lastFailure() {
    return lastFailure;
  }

  /** The node that last answered a fetch. */
  Optional<String> lastSource() {
    return Optional.ofNullable(lastSource);
  }
}
