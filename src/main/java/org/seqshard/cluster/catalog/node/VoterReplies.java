package org.seqshard.cluster.catalog.node;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.lease.StateHolds;
import org.seqshard.cluster.catalog.node.Reports.Report;
import org.seqshard.cluster.net.Clock;
import org.seqshard.cluster.net.Network;
import org.seqshard.wire.GlanceReply;

/** What this node makes of the voters' replies, however they reach it. Thread-safe. */
final class VoterReplies {
  private final History history;
  private final StateHolds holds;
  private final Liveness liveness;
  private final Reports reports = new Reports();
  private final Clock clock;
  private volatile long heardNanos;
  private volatile @Nullable String leader;
  private volatile long settledIndex;

  VoterReplies(History history, StateHolds holds, Network network) {
    this.history = history;
    this.holds = holds;
    this.clock = network.clock();
    this.heardNanos = clock.listened();
    this.liveness = new Liveness(clock::rawNanos, node -> network.health().of(node).returned());
  }

  void hear(List<Report> heard) {
    for (Report report : heard) {
      GlanceReply reply = report.reply();
      if (reports.add(report) && reply.getLeads()) {
        leader = report.voter();
        settledIndex = reply.getSettledIndex();
      }
      if (reply.hasForecast()) {
        holds.requireIndex(reply.getOldestIndexInUse());
        holds.hear(report.voter(), reply.getForecast(), report.spoken());
      }
    }
    liveness.review(reports, history.current());
  }

  /** A relay that has lost the voters looks for them itself. */
  void notLost() {
    heardNanos = clock.listened();
  }

  Reports reports() {
    return reports;
  }

  Liveness liveness() {
    return liveness;
  }

  boolean isUp(String node, CatalogState state) {
    return liveness.downFor(node, state).isZero();
  }

  Optional<String> leader() {
    return Optional.ofNullable(leader);
  }

  long settledIndex() {
    return settledIndex;
  }

  /**
   * True now and then while no voter or relay answers, as when all that this node knows of have
   * left. One thread at a time.
   */
  boolean takeLost() {
    boolean lost = clock.listened() - heardNanos > Intervals.of(history.current()).downAfterNanos();
    if (lost) {
      notLost();
    }
    return lost;
  }
}
