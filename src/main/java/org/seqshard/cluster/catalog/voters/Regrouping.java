package org.seqshard.cluster.catalog.voters;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Recovery;
import org.seqshard.cluster.catalog.images.Images;
import org.seqshard.cluster.catalog.raft.SeatFolders;
import org.seqshard.cluster.catalog.voters.Witnesses.Testimony;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.CatalogImage;
import org.seqshard.wire.GroupRequest;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.NewGroup;
import org.seqshard.wire.Remains;
import org.seqshard.wire.SeatRecord;
import org.seqshard.wire.Standing;
import org.seqshard.wire.VersionRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forms a new Raft group when the old one has lost its majority, as after a restart of everything.
 * It needs all voters: a majority might be one that lags and one whose disk was rolled back. Each
 * is frozen first, so the old group can commit nothing more, and the best log has all that it did
 * commit. Who the voters are is taken from no one disk either: see {@link Witnesses}. Runs on one
 * thread.
 */
public final class Regrouping {
  private static final Logger LOG = LoggerFactory.getLogger(Regrouping.class);

  private static final Duration STUCK_AFTER = Duration.ofSeconds(6);

  /**
   * Several elections' worth, for a group whose majority still has its seats. That is more likely
   * overloaded than stuck, and regrouping adds to its load, so each one soon after doubles this.
   */
  private static final Duration SEATED_STUCK_AFTER = Duration.ofSeconds(12);

  private static final Duration SOON_AFTER = Duration.ofMinutes(2);
  private static final int MAX_DOUBLINGS = 2;

  private final String name;
  private final Voter voter;
  private final Peers peers;
  private final Witnesses witnesses;
  private final Supplier<Optional<CatalogState>> firstLog;
  private final RecoveryTurn turn;
  private long hopefulNanos = System.nanoTime();
  private long regroupedNanos = hopefulNanos;
  private int doublings;
  private long recoveredIndex;
  private Set<String> awaited = Set.of();

  public Regrouping(String name, Voter voter, Peers peers, Witnesses witnesses) {
    this.name = name;
    this.voter = voter;
    this.peers = peers;
    this.witnesses = witnesses;
    this.turn = new RecoveryTurn(name, witnesses::claimRecovery);
    this.firstLog = Suppliers.memoize(() -> voter.logged().map(Regrouping::withoutData));
  }

  private static CatalogState withoutData(CatalogState state) {
    return CatalogState.of(state.toImage().toBuilder().clearRanges().clearSamples().build());
  }

  /** Starts the first group of a new cluster. */
  public void found(CatalogState first) {
    var group = request(first, System.currentTimeMillis());
    voter.regroup(
        NewGroup.newBuilder()
            .setGeneration(group.getGeneration())
            .addSeats(voter.freeze(group).getSeat())
            .setLedger(LedgerImage.newBuilder().setCatalog(first.toImage()))
            .build());
  }

  /**
   * Regroups if that is needed and possible. Only the first voter does, unless the operator has
   * told this node to go on without the voters that do not answer.
   */
  public void consider(CatalogState known, boolean withoutLost) {
    List<String> voters = awaitedVoters(known);
    if (voter.isLed() || !(withoutLost || voters.contains(name))) {
      hopefulNanos = System.nanoTime();
      return;
    }
    Map<String, Standing> standings =
        Poll.of(peers, voters, Timing.CALL, (stub, reply) -> stub.survey(request(known, 0), reply));
    if (standings.values().stream().anyMatch(Standing::getLed)) {
      hopefulNanos = System.nanoTime();
      return;
    }
    boolean stuck = System.nanoTime() - hopefulNanos > STUCK_AFTER.toNanos();
    if (standings.size() < voters.size() && !(stuck && withoutLost)) {
      if (stuck) {
        reportMissing(voters, standings.keySet());
      }
      return;
    }
    long seated = standings.values().stream().filter(Standing::getSeated).count();
    boolean unseated = seated <= voters.size() / 2;
    boolean hopeless = unseated || (stuck && withoutLost) || isSeatedButStuck();
    // Two nodes that both regroup at once would keep freezing each other's groups.
    if (hopeless && ((stuck && withoutLost) || voters.getFirst().equals(name))) {
      long seen = standings.values().stream().mapToLong(Standing::getGeneration).max().orElse(0);
      Optional<Testimony> testimony =
          witnesses.ask(known, withoutLost).map(heard -> withoutDeparted(heard, known));
      if (testimony.isEmpty() || (!(stuck && withoutLost) && mustAwait(testimony.get()))) {
        return;
      }
      if (withoutLost && !turn.take(testimony.get().recovering())) {
        return;
      }
      regroup(known, Math.max(seen + 1, System.currentTimeMillis()), testimony.get(), withoutLost);
      hopefulNanos = System.nanoTime();
      regroupedNanos = hopefulNanos;
      doublings = unseated ? 0 : Math.min(doublings + 1, MAX_DOUBLINGS);
    }
  }

  /**
   * The saved state may still name a voter that the log has dropped. If the best log has it, it is
   * awaited after all.
   */
  private List<String> awaitedVoters(CatalogState known) {
    if (voter.hasBeenSeated()
        || System.nanoTime() - hopefulNanos < STUCK_AFTER.toNanos()
        || !known.voters().contains(name)) {
      return known.voters();
    }
    return firstLog
        .get()
        .filter(log -> log.index() > known.index())
        .map(log -> known.voters().stream().filter(log.voters()::contains).toList())
        .filter(staying -> staying.size() == known.voters().size() - 1 && staying.contains(name))
        .orElse(known.voters());
  }

  /** The log may have departures that the saved state lacks. */
  private Testimony withoutDeparted(Testimony testimony, CatalogState known) {
    Set<String> silent = new TreeSet<>(testimony.awaited());
    silent.removeIf(known::hasLetGo);
    silent.removeIf(node -> firstLog.get().filter(log -> log.hasLetGo(node)).isPresent());
    return new Testimony(silent, testimony.silent(), testimony.voters(), testimony.recovering());
  }

  private boolean mustAwait(Testimony testimony) {
    Set<String> silent = testimony.awaited();
    reportOnce(
        "This node cannot tell whether its folder is a copy from before {} joined, and waits for"
            + " them. Start them, even with empty folders. Take those that are gone for good out of"
            + " --join, or start this node with --recover.",
        silent);
    return !silent.isEmpty();
  }

  private boolean isSeatedButStuck() {
    long now = System.nanoTime();
    doublings = now - regroupedNanos > SOON_AFTER.toNanos() ? 0 : doublings;
    return now - hopefulNanos > (SEATED_STUCK_AFTER.toNanos() << doublings);
  }

  private void regroup(
      CatalogState known, long generation, Testimony testimony, boolean withoutLost) {
    var group = request(known, generation);
    Duration patience = Images.patience(known.toImage());
    Map<String, Remains> frozen = new TreeMap<>();
    Set<String> asked = new TreeSet<>(awaitedVoters(known));
    Set<String> next = new TreeSet<>(withoutLost ? testimony.voters() : asked);
    next.add(name);
    LedgerImage best;
    do {
      frozen.putAll(Poll.of(peers, next, patience, (stub, reply) -> stub.freeze(group, reply)));
      asked.addAll(next);
      // One that answers and refuses may have a leader by now, so it is never given up.
      Set<String> needed = withoutLost ? testimony.voters() : asked;
      if (!frozen.containsKey(name) || !frozen.keySet().containsAll(needed)) {
        reportUnfrozen(Sets.difference(needed, frozen.keySet()), withoutLost);
        return;
      }
      best = best(frozen.values());
      // A log can name voters that this node had not heard of.
      next = new TreeSet<>(voters(best));
      next.removeAll(asked);
    } while (!next.isEmpty());

    boolean mayLackVersions = mayLackVersions(best, frozen, testimony);
    if (mayLackVersions && !withoutLost && !isAllThatIsLeft(known, frozen)) {
      return;
    }
    if (mayLackVersions || !frozen.keySet().containsAll(voters(best))) {
      best = recovered(best, frozen.keySet(), testimony, mayLackVersions);
    }
    frozen.keySet().retainAll(voters(best));
    List<SeatRecord> seats = frozen.values().stream().map(Remains::getSeat).toList();
    var formed =
        NewGroup.newBuilder().setGeneration(generation).addAllSeats(seats).setLedger(best).build();
    Map<String, SeatRecord> taken =
        Poll.of(
            peers,
            frozen.keySet(),
            Images.patience(best.getCatalog()),
            (stub, reply) -> stub.regroup(formed, reply));
    if (!taken.isEmpty()) {
      LOG.info(
          "The catalog resumes at version {} with voters {}.",
          best.getCatalog().getHead().getVersion(),
          taken.keySet());
    }
  }

  /** Whether the voters that are absent or have lost their logs could commit by themselves. */
  private boolean mayLackVersions(
      LedgerImage best, Map<String, Remains> frozen, Testimony testimony) {
    if (best.getCatalog().getHead().getIndex() == recoveredIndex) {
      // The last try has allowed for them, and then seated too few.
      return false;
    }
    List<String> voters = voters(best);
    long sound =
        frozen.entrySet().stream()
            .filter(
                node ->
                    voters.contains(node.getKey()) || testimony.voters().contains(node.getKey()))
            .filter(node -> hasAllItVotedOn(node.getValue()))
            .count();
    return voters.size() - sound > voters.size() / 2 || !testimony.awaited().isEmpty();
  }

  /** One without a log may have yet to be admitted, but looks like one whose log was deleted. */
  private static boolean hasAllItVotedOn(Remains voter) {
    return voter.hasLedger() && !voter.getLacksLog();
  }

  /** Neither a log that may yet be read nor any running node has more. */
  private boolean isAllThatIsLeft(CatalogState known, Map<String, Remains> frozen) {
    Set<String> unread = Set.copyOf(Maps.filterValues(frozen, Remains::getUnreadable).keySet());
    reportOnce(
        "The voters {} cannot read their catalog logs. Mend that, or give up what only those"
            + " logs have with --recover.",
        unread);
    return unread.isEmpty() && witnesses.ask(known, true).isPresent();
  }

  private LedgerImage recovered(
      LedgerImage best, Set<String> present, Testimony testimony, boolean mayLackVersions) {
    if (!present.containsAll(voters(best))) {
      LOG.warn("Going on with only {} of the voters {}.", present, voters(best));
    }
    CatalogHead head = Recovery.withVoters(best.getCatalog().getHead(), present);
    Set<String> unlisted = new TreeSet<>(testimony.silent());
    best.getCatalog().getNodesList().forEach(node -> unlisted.remove(node.getName()));
    head = Recovery.withoutSeeds(head, unlisted);
    if (mayLackVersions) {
      long newest = head.getVersion();
      head = Recovery.pastLostVersions(head, System.currentTimeMillis());
      LOG.warn(
          "Voters that are lost or have lost their logs may have made versions after {}. Those are"
              + " lost, and so that no number is used twice, the same samples go on as version {}.",
          newest,
          head.getVersion());
    }
    recoveredIndex = head.getIndex();
    return best.toBuilder().setCatalog(best.getCatalog().toBuilder().setHead(head)).build();
  }

  /** The most complete of the logs that lead to all that is known to be committed, or else that. */
  static LedgerImage best(Collection<Remains> frozen) {
    CatalogImage known =
        frozen.stream()
            .map(Remains::getKnown)
            .max(Comparator.comparingLong(image -> image.getHead().getIndex()))
            .orElseThrow();
    return frozen.stream()
        .filter(
            remains ->
                remains.hasLedger()
                    && mayFollow(remains.getLedger().getCatalog().getHead(), known.getHead()))
        .max(SeatFolders.MORE_COMPLETE)
        .map(Remains::getLedger)
        .orElse(LedgerImage.newBuilder().setCatalog(known).build());
  }

  /**
   * A deposed leader's log can be the longer one, and yet lack a version or have another. Only the
   * date of its commit tells one from another: the rest of a version's record can change.
   */
  private static boolean mayFollow(CatalogHead log, CatalogHead known) {
    return log.getIndex() >= known.getIndex()
        && log.getVersion() >= known.getVersion()
        && Stream.of(log, known)
                .flatMap(head -> head.getVersionsList().stream())
                .filter(version -> version.getVersion() == known.getVersion())
                .map(VersionRecord::getCommittedMillis)
                .distinct()
                .count()
            <= 1;
  }

  private static List<String> voters(LedgerImage ledger) {
    return ledger.getCatalog().getHead().getVotersList();
  }

  private void reportMissing(List<String> voters, Set<String> answering) {
    Set<String> missing = new TreeSet<>(voters);
    missing.removeAll(answering);
    reportOnce(
        "This node hears no catalog leader and cannot reach voters {}. Start them, even with"
            + " empty folders. Only if they are gone for good, start one node with --recover.",
        missing);
  }

  private void reportUnfrozen(Set<String> running, boolean withoutLost) {
    if (withoutLost) {
      reportOnce(
          "The voters {} are running, but have not handed over their logs. If that lasts, see"
              + " their own logs, or stop them to recover without them.",
          running);
    }
  }

  private void reportOnce(String warning, Set<String> nodes) {
    if (!nodes.isEmpty() && !nodes.equals(awaited)) {
      awaited = Set.copyOf(nodes);
      LOG.warn(warning, nodes);
    }
  }

  static GroupRequest request(CatalogState state, long generation) {
    return GroupRequest.newBuilder()
        .setCluster(state.head().getCluster())
        .setGeneration(generation)
        .build();
  }
}
