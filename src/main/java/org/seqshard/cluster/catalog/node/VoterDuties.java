package org.seqshard.cluster.catalog.node;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.raft.Committed;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.catalog.voters.Regrouping;
import org.seqshard.cluster.catalog.voters.Voter;
import org.seqshard.cluster.catalog.voters.VoterChanges;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's recurring duties as a voter or the leader. They block, so they get their own thread. */
final class VoterDuties {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(VoterDuties.class);

  private final String name;
  private final Committed committed;
  private final Voter voter;
  private final VoterChanges voterChanges;
  private final Regrouping regrouping;
  private final Rivalry rivalry;
  private volatile boolean withoutLostVoters;
  private String lastFailure = "";

  VoterDuties(
      String name,
      Committed committed,
      Voter voter,
      VoterChanges voterChanges,
      Regrouping regrouping,
      Rivalry rivalry) {
    this.name = name;
    this.committed = committed;
    this.voter = voter;
    this.voterChanges = voterChanges;
    this.regrouping = regrouping;
    this.rivalry = rivalry;
  }

  void goOnWithoutLostVoters(boolean allowed) {
    withoutLostVoters = allowed;
  }

  /** Schedules itself, for as long as the threads run. */
  void run(ScheduledExecutorService threads) {
    tryStep();
    boolean idle =
        !withoutLostVoters
            && voter.seat().isEmpty()
            && committed.known().filter(state -> !state.voters().contains(name)).isPresent();
    long millis = (idle ? IDLE_INTERVAL : INTERVAL).toMillis();
    var _ = threads.schedule(() -> run(threads), millis, TimeUnit.MILLISECONDS);
  }

  private void tryStep() {
    try {
      if (rivalry.settle()) {
        // A log's last entries may not be committed, so it serves only to find the other voters.
        committed.known().or(voter::logged).ifPresent(this::step);
      }
      lastFailure = "";
    } catch (RuntimeException e) {
      String failure = Throwables.getRootCause(e).toString();
      if (!failure.equals(lastFailure)) {
        LOG.info("A change of voters will be tried again: {}", failure);
      }
      lastFailure = failure;
    }
  }

  private void step(CatalogState state) {
    voter.tend(state);
    regrouping.consider(state, withoutLostVoters);
    Optional<Seat> leader = voter.seat().filter(Seat::leads);
    leader.ifPresentOrElse(voterChanges::step, voterChanges::forget);
  }
}
