package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ids;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.UserRecord;

/** Finds the cluster for a node that knows none, or none of its present voters. */
final class Discovery {
  /** A cluster that counts this node a voter will call it meanwhile. */
  private static final Duration LISTEN = Duration.ofMillis(700);

  /** With no seed to ask, such a call is the only sign, and must come even from a busy cluster. */
  private static final Duration LISTEN_WITHOUT_SEEDS = Duration.ofSeconds(6);

  private final NodeConfig config;
  private final History history;
  private final Follower follower;

  Discovery(NodeConfig config, History history, Follower follower) {
    this.config = config;
    this.history = history;
    this.follower = follower;
  }

  /** Asks one seed or known node, drawn at random so that a thousand nodes spread their calls. */
  void askAround() {
    List<String> nodes = new ArrayList<>(config.seeds());
    history.known().ifPresent(state -> nodes.addAll(state.nodes().keySet()));
    nodes.removeIf(config.name()::equals);
    if (!nodes.isEmpty()) {
      var _ = follower.fetch(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())), 0);
    }
  }

  /** The first state of a new cluster, if this node is to found one and there is no sign of any. */
  Optional<CatalogState> newCluster(NodeRecord self) {
    if (config.founding().isEmpty() || history.known().isPresent()) {
      return Optional.empty();
    }
    NodeConfig.Founding founding = config.founding().get();
    boolean expectsOthers = founding.settings().getMinCopies() > 1;
    Duration listen = expectsOthers && config.seeds().isEmpty() ? LISTEN_WITHOUT_SEEDS : LISTEN;
    var asked = config.seeds().stream().flatMap(seed -> follower.fetch(seed, 0).stream()).toList();
    history.reach(1).completeOnTimeout(false, listen.toMillis(), MILLISECONDS).join();
    CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(_ -> true)
        .completeOnTimeout(false, Timing.CALL.toMillis(), MILLISECONDS)
        .join();
    if (history.known().isPresent() || follower.hasHeardOfState()) {
      return Optional.empty();
    }
    UserRecord admin =
        Tokens.user("admin", UserRecord.Role.ADMIN, founding.adminToken()).toBuilder()
            .setCreatedMillis(System.currentTimeMillis())
            .build();
    // With another boot, so that the founder too must join, and thereby catch up.
    var founder = self.toBuilder().setBoot(Ids.draw()).build();
    return Optional.of(CatalogState.found(Ids.draw(), founding.settings(), founder, admin));
  }
}
