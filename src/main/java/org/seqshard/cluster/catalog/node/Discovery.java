package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ids;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.catalog.voters.Witnesses;
import org.seqshard.cluster.net.Calls;
import org.seqshard.cluster.net.Network;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.Introduction;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Settings;
import org.seqshard.wire.UserRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the cluster for a node that knows none, or whose knowledge may be out of date. */
final class Discovery implements Witnesses {
  private static final Logger LOG = LoggerFactory.getLogger(Discovery.class);

  /**
   * The folders of so many voters may be rolled back together. Of more, one is sound, and knows who
   * came after them.
   */
  private static final int MAY_BE_ROLLED_BACK = 2;

  /** A cluster that counts this node a voter will call it meanwhile. */
  private static final Duration LISTEN = Duration.ofMillis(700);

  /** With no seed to ask, such a call is the only sign, and must come even from a busy cluster. */
  private static final Duration LISTEN_WITHOUT_SEEDS = Duration.ofSeconds(6);

  private final NodeConfig config;
  private final History history;
  private final Follower follower;
  private final Gate gate;
  private final Network network;
  private volatile boolean joined;
  private boolean listened;
  private boolean seedHasCluster;
  private Set<String> reported = Set.of();

  Discovery(NodeConfig config, History history, Follower follower, Gate gate, Network network) {
    this.config = config;
    this.history = history;
    this.follower = follower;
    this.gate = gate;
    this.network = network;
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

  /**
   * For a node that has lost the voters: one that recovers without them may never have heard of it.
   * In a large cluster, asking around spreads the newest state to nodes that it has heard of.
   */
  void announce(CatalogState state) {
    if (!state.head().getLarge()) {
      state.nodes().keySet().forEach(this::greet);
    }
  }

  private void greet(String node) {
    var _ = Calls.<Introduction>ask(node, reply -> meet(node, reply));
  }

  /** From now on the state is no longer just what a disk said. */
  synchronized void noteJoined() {
    joined = true;
    claimRecovery(false);
  }

  /** A founder that no longer votes hears from nobody else, and may believe itself alone. */
  void callFounder(CatalogState state, Predicate<String> isUp) {
    state.nodes().values().stream()
        .min(Comparator.comparingLong(NodeRecord::getSinceIndex))
        .map(NodeRecord::getName)
        .filter(founder -> !state.voters().contains(founder) && !isUp.test(founder))
        .ifPresent(this::greet);
  }

  private void meet(String node, StreamObserver<Introduction> reply) {
    CatalogPeerGrpc.newStub(network.channel(node))
        .withDeadline(network.deadline(Timing.COLD_CALL.toNanos()))
        .meet(gate.self(), reply);
  }

  /** The answers that came, by the name asked. */
  private Map<String, Introduction> meet(Collection<String> nodes) {
    Map<String, Introduction> met = Calls.poll(nodes, this::meet);
    met.values().forEach(gate::hear);
    return met;
  }

  @Override
  public Optional<Testimony> ask(CatalogState known, boolean everyNode) {
    Set<String> needed = joined ? Set.of() : needed(known);
    Set<String> nodes = new TreeSet<>(joined ? List.of() : config.seeds());
    nodes.addAll(needed);
    if (everyNode) {
      nodes.add(config.name());
      nodes.addAll(known.nodes().keySet());
      nodes.addAll(known.voters());
    }
    if (!joined && known.nodes().size() == 1 && config.seeds().isEmpty()) {
      listen(known.settings(), known.index());
    }
    Map<String, Introduction> met = meet(nodes);
    List<Introduction> members =
        met.values().stream()
            .filter(
                other -> other.getCluster() == 0 || other.getCluster() == known.head().getCluster())
            .toList();
    Optional<Introduction> ahead =
        members.stream()
            .max(Comparator.comparingLong(Introduction::getIndex))
            .filter(other -> other.getIndex() > known.index());
    if (gate.rival().isPresent() || history.index() > known.index()) {
      return Optional.empty();
    }
    if (ahead.isPresent()) {
      follower.fetch(ahead.get().getNode(), 0).ifPresent(CompletableFuture::join);
      return Optional.empty();
    }
    Set<String> voters =
        members.stream()
            .filter(other -> votes(other, known))
            .map(Introduction::getNode)
            .collect(toSet());
    Set<String> silent = Set.copyOf(Sets.difference(nodes, met.keySet()));
    Set<String> recovering =
        members.stream()
            .filter(Introduction::getRecovering)
            .map(Introduction::getNode)
            .collect(toSet());
    return Optional.of(
        new Testimony(Set.copyOf(Sets.intersection(needed, silent)), silent, voters, recovering));
  }

  @Override
  public synchronized void claimRecovery(boolean claimed) {
    gate.setRecovering(claimed && !joined);
  }

  private static boolean votes(Introduction node, CatalogState state) {
    return state.voters().contains(node.getNode())
        || state.voters().stream()
            .map(state.nodes()::get)
            .anyMatch(voter -> voter != null && voter.getFolder() == node.getFolder());
  }

  /**
   * The nodes that may have become voters since, if nothing but rolled-back disks says who votes.
   */
  private Set<String> needed(CatalogState known) {
    Set<String> needed = new TreeSet<>();
    if (known.voters().size() <= MAY_BE_ROLLED_BACK) {
      needed.addAll(config.seeds());
      needed.removeAll(known.nodes().keySet());
    }
    if (known.voters().size() == 1) {
      long ownFolder = gate.self().getFolder();
      needed.addAll(
          Maps.filterValues(known.nodes(), node -> node.getFolder() != ownFolder).keySet());
      known.voters().forEach(needed::remove);
    }
    return needed;
  }

  /** Gives a cluster that counts this node as its own the time to call, once. */
  private void listen(Settings settings, long index) {
    if (!listened) {
      listened = true;
      boolean expectsOthers = settings.getMinCopies() > 1;
      Duration listen = expectsOthers && config.seeds().isEmpty() ? LISTEN_WITHOUT_SEEDS : LISTEN;
      history.reach(index + 1).completeOnTimeout(false, listen.toMillis(), MILLISECONDS).join();
    }
  }

  /**
   * Whether {@link #newCluster} can be asked. Silent seeds are usual at a first start, but at any
   * other they may be a cluster that is down.
   */
  boolean hasHeardSeeds(NodeConfig.Founding founding) {
    listen(founding.settings(), 0);
    Map<String, Introduction> met = meet(config.seeds());
    seedHasCluster = met.values().stream().anyMatch(seed -> seed.getCluster() != 0);
    Set<String> silent = Set.copyOf(Sets.difference(Set.copyOf(config.seeds()), met.keySet()));
    if (hasSignOfCluster() || silent.isEmpty() || !founding.mayBeLeftOver()) {
      return true;
    }
    if (!silent.equals(reported)) {
      reported = silent;
      LOG.warn(
          "This node may have founded a cluster before, so it founds none until {} say that they"
              + " have none. Start them. If they are gone for good, leave out --join, and delete the"
              + " mark beside --token-file or --secret-file.",
          silent);
    }
    return false;
  }

  private boolean hasSignOfCluster() {
    return seedHasCluster || history.known().isPresent() || follower.hasHeardOfState();
  }

  /** The first state of a new cluster, if there is no sign of any. */
  Optional<CatalogState> newCluster(NodeConfig.Founding founding, NodeRecord self) {
    if (hasSignOfCluster()) {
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
