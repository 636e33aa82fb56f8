package org.seqshard.catalog.node;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.SeqshardException;
import org.seqshard.net.Calls;
import org.seqshard.net.Peers;
import org.seqshard.net.RpcErrors;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.ChangesReply;
import org.seqshard.wire.ChangesRequest;

/**
 * Fetches changes from the first node that tells of them, and from a later one if that is slow. So
 * they spread as leases do, from voters to relays to the rest. Never blocks.
 */
final class Follower {
  private static final int MAX_DOUBLINGS = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final String name;
  private final History history;
  private final Peers peers;
  private final Executor applier;
  private final Set<String> asking = ConcurrentHashMap.newKeySet();
  private volatile String lastFailure = "";
  private volatile @Nullable String lastSource;
  private volatile boolean heardOfState;
  private long stuckAtIndex = -1;
  private int tries;
  private long nextTryNanos;

  Follower(String name, History history, Peers peers, Executor applier) {
    this.name = name;
    this.history = history;
    this.peers = peers;
    this.applier = applier;
  }

  /** The node, which has just been heard from, has this index. */
  synchronized void heard(String node, long index) {
    long own = history.index();
    if (index <= own) {
      return;
    }
    heardOfState = true;
    if (own != stuckAtIndex) {
      stuckAtIndex = own;
      tries = 0;
    } else if (nextTryNanos - System.nanoTime() > 0) {
      return;
    }
    if (fetch(node, index).isPresent() || tries == 0) {
      long wait = history.known().map(state -> Pace.of(state).hedgeNanos()).orElse(0L);
      nextTryNanos = System.nanoTime() + (wait << Math.min(tries++, MAX_DOUBLINGS));
    }
  }

  boolean hasHeardOfState() {
    return heardOfState;
  }

  /** Empty if the node is being asked already. The future never fails. */
  Optional<CompletableFuture<?>> fetch(String node, long wanted) {
    if (node.equals(name) || !asking.add(node)) {
      return Optional.empty();
    }
    long after = history.index();
    var request =
        ChangesRequest.newBuilder().setCluster(history.cluster()).setAfter(after).setWanted(wanted);
    var stub = CatalogPeerGrpc.newStub(peers.channel(node)).withDeadlineAfter(TIMEOUT);
    return Optional.of(
        Calls.<ChangesReply>ask(node, reply -> stub.changes(request.build(), reply))
            .thenAcceptAsync(changes -> learn(node, after, changes), applier)
            .handle((_, failure) -> finish(node, failure)));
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

  private boolean finish(String node, @Nullable Throwable failure) {
    if (failure != null) {
      SeqshardException error = RpcErrors.fromStatus(node, failure);
      lastFailure = error.getMessage();
    }
    return asking.remove(node);
  }

  String lastFailure() {
    return lastFailure;
  }

  /** The node that last answered a fetch. */
  Optional<String> lastSource() {
    return Optional.ofNullable(lastSource);
  }
}
