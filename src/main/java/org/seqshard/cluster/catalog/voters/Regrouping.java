package org.seqshard.cluster.catalog.voters;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Recovery;
import org.seqshard.cluster.catalog.raft.SeatFolders;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.GroupRequest;
import org.seqshard.wire.LedgerImage;
import org.seqshard.wire.NewGroup;
import org.seqshard.wire.Remains;
import org.seqshard.wire.SeatRecord;
import org.seqshard.wire.Standing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forms a new Raft group when the old one has lost its majority, as after a restart of everything.
 * It needs all voters: a majority might be one that lags and one whose disk was rolled back. Each
 * is frozen first, so the old group can commit nothing more, and the best log has all that it did
 * commit. Runs on one thread.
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
  private long hopefulNanos = System.nanoTime();
  private long regroupedNanos = hopefulNanos;
  private int doublings;
  private Set<String> awaited = Set.of();

  public Regrouping(String name, Voter voter, Peers peers) {
    this.name = name;
    this.voter = voter;
    this.peers = peers;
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
    List<String> voters = known.voters();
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
    if (hopeless && (withoutLost || voters.getFirst().equals(name))) {
      long seen = standings.values().stream().mapToLong(Standing::getGeneration).max().orElse(0);
      regroup(known, Math.max(seen + 1, System.currentTimeMillis()), withoutLost);
      hopefulNanos = System.nanoTime();
      regroupedNanos = hopefulNanos;
      doublings = unseated ? 0 : Math.min(doublings + 1, MAX_DOUBLINGS);
    }
  }

  private boolean isSeatedButStuck() {
    long now = System.nanoTime();
    doublings = now - regroupedNanos > SOON_AFTER.toNanos() ? 0 : doublings;
    return now - hopefulNanos > (SEATED_STUCK_AFTER.toNanos() << doublings);
  }

  private void regroup(CatalogState known, long generation, boolean withoutLost) {
    var group = request(known, generation);
    Map<String, Remains> frozen = new TreeMap<>();
    Set<String> asked = new TreeSet<>();
    Set<String> next = new TreeSet<>(known.voters());
    next.add(name);
    LedgerImage best;
    do {
      Duration timeout = withoutLost ? STUCK_AFTER : Timing.LONG_CALL;
      frozen.putAll(Poll.of(peers, next, timeout, (stub, reply) -> stub.freeze(group, reply)));
      asked.addAll(next);
      if (!frozen.containsKey(name) || (!withoutLost && frozen.size() < asked.size())) {
        return;
      }
      best = best(frozen.values());
      // A log can name voters that this node had not heard of.
      next = new TreeSet<>(voters(best));
      next.removeAll(asked);
    } while (!next.isEmpty());

    if (!frozen.keySet().containsAll(voters(best))) {
      LOG.warn("Going on with only {} of the voters {}.", frozen.keySet(), voters(best));
      var head = Recovery.withVoters(best.getCatalog().getHead(), frozen.keySet());
      best = best.toBuilder().setCatalog(best.getCatalog().toBuilder().setHead(head)).build();
    }
    frozen.keySet().retainAll(voters(best));
    List<SeatRecord> seats = frozen.values().stream().map(Remains::getSeat).toList();
    var formed =
        NewGroup.newBuilder().setGeneration(generation).addAllSeats(seats).setLedger(best).build();
    Map<String, SeatRecord> taken =
        Poll.of(
            peers, frozen.keySet(), Timing.LONG_CALL, (stub, reply) -> stub.regroup(formed, reply));
    LOG.info(
        "The catalog resumes at version {} with voters {}.",
        best.getCatalog().getHead().getVersion(),
        taken.keySet());
  }

  /** A state that some node knows to be committed beats every log that falls short of it. */
  private static LedgerImage best(Collection<Remains> frozen) {
    List<LedgerImage> ledgers = new ArrayList<>();
    ledgers.add(Collections.max(frozen, SeatFolders.MORE_COMPLETE).getLedger());
    frozen.forEach(r -> ledgers.add(LedgerImage.newBuilder().setCatalog(r.getKnown()).build()));
    return Collections.max(
        ledgers, Comparator.comparingLong(ledger -> ledger.getCatalog().getHead().getIndex()));
  }

  private static List<String> voters(LedgerImage ledger) {
    return ledger.getCatalog().getHead().getVotersList();
  }

  private void reportMissing(List<String> voters, Set<String> answering) {
    Set<String> missing = new TreeSet<>(voters);
    missing.removeAll(answering);
    if (!missing.equals(awaited)) {
      awaited = missing;
      LOG.warn(
          "This node hears no catalog leader and cannot reach voters {}. Start them, even with"
              + " empty folders. Only if they are gone for good, start one node with --recover.",
          missing);
    }
  }

  static GroupRequest request(CatalogState state, long generation) {
    return GroupRequest.newBuilder()
        .setCluster(state.head().getCluster())
        .setGeneration(generation)
        .build();
  }
}
