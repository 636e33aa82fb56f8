package org.seqshard.ingest.table;

import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.seqshard.cluster.net.Timing;
import org.seqshard.wire.Holder;

/** How long one stage's tasks have taken, and what that says of those still to end. */
final class Pace {
  /** Soon, since a second try only ever goes to a node that would otherwise be idle. */
  private static final double LATE_TIMES_MEAN = 1.5;

  /**
   * A task that pulls from a node as it pauses waits until that is found silent, as would a second.
   */
  private static final long SLACK_NANOS = Timing.SILENT + Timing.LONGEST_QUIET;

  /** Half the rate that a node allows beside queries. */
  private static final long FETCH_NANOS_A_BYTE = 250;

  private final LongSummaryStatistics all = new LongSummaryStatistics();
  private final Map<Holder, LongSummaryStatistics> byNode = new HashMap<>();

  void note(Holder node, long nanos) {
    all.accept(nanos);
    byNode.computeIfAbsent(node, _ -> new LongSummaryStatistics()).accept(nanos);
  }

  /** The mean of all, for a node that has ended none. */
  double nanosOf(Holder node) {
    return byNode.getOrDefault(node, all).getAverage();
  }

  /** Whether the tasks are known to take little more than their calls. */
  boolean isBrief() {
    return all.getCount() > 0 && all.getAverage() < Timing.SECOND;
  }

  /** Each further try waits longer, or all idle nodes would end up at the one large task. */
  boolean isLate(long nanos, int tries) {
    return all.getCount() > 0 && nanos > tries * (LATE_TIMES_MEAN * all.getAverage() + SLACK_NANOS);
  }

  /** Whether the other node would end the task well before the one that has had it this long. */
  boolean wouldOvertake(Holder other, Holder builder, long nanos) {
    return nanosOf(builder) - nanos > nanosOf(other) + SLACK_NANOS;
  }

  /** Whether a task is long enough to fetch this much for it. */
  boolean isWorthFetching(long bytes) {
    return all.getAverage() > SLACK_NANOS + bytes * FETCH_NANOS_A_BYTE;
  }
}
