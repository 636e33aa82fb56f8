package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.BindableService;
import io.grpc.ServerInterceptors;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.FormerReplicas;
import org.seqshard.cluster.catalog.Ids;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.images.ImageShelf;
import org.seqshard.cluster.catalog.lease.StateHolds;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.catalog.voters.Regrouping;
import org.seqshard.cluster.catalog.voters.Voter;
import org.seqshard.cluster.catalog.voters.VoterChanges;
import org.seqshard.cluster.catalog.voters.VoterService;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Foreground;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Command;
import org.seqshard.wire.Holder;
import org.seqshard.wire.NodeRecord;
import org.seqshard.wire.Range;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog of a real node. Serve its {@link #services}, then call {@link #join}. */
public final class ClusterCatalog implements Catalog, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterCatalog.class);

  private static final Duration REPORT_EVERY = Duration.ofSeconds(15);
  private static final Duration SEED_WAIT = Duration.ofMillis(200);
  private static final Duration CHORE_INTERVAL = Duration.ofSeconds(1);

  private final ScheduledThreadPoolExecutor chores =
      new ScheduledThreadPoolExecutor(3, threads("catalog-chores"), new DiscardPolicy());
  private final ExecutorService applier = Executors.newSingleThreadExecutor(threads("catalog"));
  private final ExecutorService voting = Executors.newCachedThreadPool(threads("catalog-voter"));
  private final History history = new History();
  private final FormerReplicas formerReplicas = new FormerReplicas();
  private final NodeRecord record;
  private final NodeFolder folder;
  private final Follower follower;
  private final Optional<NodeConfig.Founding> founding;
  private final Gate gate;
  private final ImageShelf shelf;
  private final Discovery discovery;
  private final Rivalry rivalry;
  private final Watch watch;
  private final Submitter submitter;
  private final Joiner joiner;
  private final Voter voter;
  private final Regrouping regrouping;
  private final VoterDuties keeper;
  private final PurgedRecords purged;
  private final PeerService peerService;
  private volatile boolean joined;
  private volatile boolean closed;

  /** The predicate says whether the node's disk has the file of this name. */
  public ClusterCatalog(NodeConfig config, Peers peers, Predicate<String> hasFile) {
    this(config, peers, hasFile, Timing.LOST, InstantSource.system());
  }

  ClusterCatalog(
      NodeConfig config,
      Peers peers,
      Predicate<String> hasFile,
      Duration lostAfter,
      InstantSource date) {
    String name = config.name();
    folder = new NodeFolder(config.folder());
    folder.load().ifPresent(history::learn);
    record =
        NodeRecord.newBuilder()
            .setName(name)
            .setFolder(folder.identity())
            .setBoot(Ids.draw())
            .setHttpUrl(config.httpUrl())
            .setBulkThreads(Foreground.BULK_THREADS)
            .setZone(config.zone())
            .setCacheBytes(config.cacheBytes())
            .build();
    follower = new Follower(name, history, peers, applier);
    founding = config.founding();
    gate = new Gate(record, history, peers.clock());
    peers.introductions().useFrom(gate::self);
    shelf = new ImageShelf(name);
    discovery = new Discovery(config, history, follower, gate, peers);
    watch = new Watch(self(), history, follower, peers);
    submitter = new Submitter(name, history, follower, watch, peers, () -> closed);
    joiner = new Joiner(record, history, submitter, hasFile);
    voter = new Voter(name, folder.seats(), peers, shelf, history);
    regrouping = new Regrouping(name, voter, peers, discovery);
    rivalry = new Rivalry(name, gate, history, follower, voter, folder);
    purged = new PurgedRecords(this, voter, folder);
    var voterChanges = new VoterChanges(this, peers, lostAfter, gate::uncalledFor);
    keeper = new VoterDuties(name, history, voter, voterChanges, regrouping, rivalry);
    keeper.goOnWithoutLostVoters(config.recoverWithoutLostVoters());
    var joins = new JoinBatches(submitter::send, voting);
    peerService =
        new PeerService(
            history,
            follower,
            watch,
            peers,
            shelf,
            gate,
            submitter,
            joins,
            voter,
            voterChanges,
            date,
            applier);
  }

  /** The longest that a query of this cluster waits for a lease. */
  public static Duration longestWait(CatalogState state) {
    return Duration.ofNanos(
        StateHolds.PATIENCE_WHILE_EXPECTING * Intervals.of(state).patienceNanos());
  }

  private static ThreadFactory threads(String name) {
    return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
  }

  public List<BindableService> services() {
    return List.of(
        () -> ServerInterceptors.intercept(peerService, gate),
        () -> ServerInterceptors.intercept(new VoterService(voter, voting), gate),
        shelf);
  }

  /** Completes if this run has gone on from a catalog that was not its cluster's, and must end. */
  public CompletionStage<Void> restartNeeded() {
    return rivalry.restartNeeded();
  }

  /**
   * Returns once this run has joined, a hold can be had, and the cluster has its voters, so that it
   * can bear a fault. Waits for as long as the catalog has no majority.
   */
  public void join() {
    if (founding.isPresent() && history.known().isEmpty() && !voter.hasLog()) {
      await("for its seeds", () -> discovery.hasHeardSeeds(founding.get()));
      discovery.newCluster(founding.get(), record).ifPresent(regrouping::found);
    }
    chores.execute(() -> keeper.run(chores));
    await("to hear of its cluster", this::hasState);
    watch.beat();
    long interval = CHORE_INTERVAL.toMillis();
    var _ = chores.scheduleWithFixedDelay(this::stayInTouch, 0, interval, MILLISECONDS);
    await("to join", () -> joiner.isIn(joiner.join()));
    keeper.goOnWithoutLostVoters(false);
    discovery.noteJoined();
    peerService.startForecasts();
    history.onChange(watch.holds()::learn);
    history.onChange(state -> formerReplicas.follow(state, oldestOwnIndex()));
    history.onChange(watch::noteNewRuns);
    joined = true;
    watch.keepLeases();
    var _ = chores.scheduleWithFixedDelay(purged::erase, interval, interval, MILLISECONDS);
    long index = history.index();
    var settling = new Backoff();
    await(
        "for the voters",
        () ->
            watch.holds().isReady() && (canBearAFault(index) || settling.isPast(Timing.LONG_CALL)));
  }

  private boolean hasState() {
    if (history.known().isEmpty()) {
      discovery.askAround();
    }
    return history.reach(1).completeOnTimeout(false, SEED_WAIT.toMillis(), MILLISECONDS).join();
  }

  /**
   * The free bytes without which this node could not take a seat after a restart of everything.
   * Nothing could then delete a file, since that needs the catalog.
   */
  public long roomToRestart() {
    return Seat.LEAST_FREE_BYTES + folder.bytesForASeat();
  }

  boolean votes() {
    return voter.seat().filter(Seat::isAdmitted).isPresent();
  }

  /** In a line each, of which this node is the subject. */
  public List<String> problems() {
    if (voter.isFailing()) {
      return List.of(
          "cannot vote, since it cannot write the catalog's log. That needs 16 MB free.");
    }
    return joined && awaitsItsVote() ? List.of("has yet to get its vote back.") : List.of();
  }

  private boolean canBearAFault(long joinedIndex) {
    return watch.hearing().settledIndex() >= joinedIndex && !awaitsItsVote();
  }

  private boolean awaitsItsVote() {
    return !votes() && current().voters().contains(record.getName());
  }

  private void await(String what, BooleanSupplier step) {
    var backoff = new Backoff();
    Duration nextReport = REPORT_EVERY;
    while (!closed) {
      String trouble;
      try {
        if (step.getAsBoolean()) {
          return;
        }
        trouble = follower.lastFailure();
      } catch (SeqshardException e) {
        trouble = e.getMessage();
      }
      if (backoff.isPast(nextReport)) {
        nextReport = backoff.waited().plus(REPORT_EVERY);
        LOG.warn("{} is still waiting {}. {}", record.getName(), what, trouble);
      }
      backoff.pause();
    }
    throw new SeqshardException(ErrorCode.CANCELLED, "The node stopped before it had joined.");
  }

  private void stayInTouch() {
    try {
      CatalogState state = current();
      // Made here while the version is not yet shown, so that no query waits for it.
      var _ = state.dataset();
      folder.keep(state);
      if (voter.isFailing()) {
        folder.releaseSpare();
      } else if (votes() && !state.awaitsMigration()) {
        folder.keepSpare(roomToRestart());
      }
      if (watch.hearing().takeLost()) {
        discovery.askAround();
        discovery.announce(state);
      }
      if (joined && voter.leads()) {
        discovery.callFounder(state, this::isUp);
      }
      // A record of another boot is left alone: two processes must not take turns at one name.
      if (joined
          && !joiner.isIn(state)
          && !state.nodes().containsKey(record.getName())
          && !watch.callBacks().isUncallable()) {
        joiner.yieldIdentityIfTaken(state, folder::redrawIdentity);
        joiner.join();
      }
    } catch (RuntimeException e) {
      LOG.warn("{} could not join again: {}", record.getName(), e.toString());
    }
  }

  @Override
  public Holder self() {
    return Holder.newBuilder().setNode(record.getName()).setBoot(record.getBoot()).build();
  }

  @Override
  public CatalogState current() {
    return history.current();
  }

  @Override
  public StateHold hold() {
    gate.requireNoRival();
    if (!joined || closed) {
      throw new SeqshardException(
          ErrorCode.NO_QUORUM,
          "This node is starting or stopping, or waits for the catalog's voters. Try another node.");
    }
    return watch.hold(0);
  }

  @Override
  public CatalogState awaitIndex(long index) {
    submitter.awaitIndex(index, () -> watch.hurryTo(index));
    return current();
  }

  @Override
  public Outcome submit(Command.Builder command) {
    return joined
        ? submitter.submit(command)
        : new Outcome.Refused(ErrorCode.NO_QUORUM, "This node has not joined yet.");
  }

  @Override
  public Duration downFor(String node) {
    return watch.hearing().liveness().downFor(node, current());
  }

  @Override
  public long oldestIndexInUse() {
    return Math.min(watch.hearing().liveness().oldestIndexInUse(), oldestOwnIndex());
  }

  @Override
  public long oldestOwnIndex() {
    return watch.holds().oldestIndex();
  }

  @Override
  public List<String> holdersOf(Range earlier) {
    return formerReplicas.holdersOf(earlier);
  }

  @Override
  public boolean keepsFilesSince(long index, CatalogState state) {
    return formerReplicas.keepsFilesSince(index, state);
  }

  @Override
  public boolean isLeader() {
    return voter.leads();
  }

  @Override
  public boolean isRelay() {
    CatalogState state = current();
    return state.head().getLarge()
        && !state.voters().contains(record.getName())
        && watch.relays(state).isEmpty();
  }

  @Override
  public boolean holdsPurgedRecords() {
    return purged.remain();
  }

  @Override
  public void onChange(Consumer<CatalogState> listener) {
    history.onChange(listener);
  }

  @Override
  public void close() {
    closed = true;
    watch.stop();
    chores.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    chores.shutdown();
    voter.close();
    voting.shutdown();
    applier.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(chores, CHORE_INTERVAL);
  }
}
