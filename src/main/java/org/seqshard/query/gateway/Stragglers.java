package org.seqshard.query.gateway;

import org.seqshard.cluster.net.Timing;
import org.seqshard.cluster.net.UsualDelay;

/**
 * Says when a call of one scatter is late. An estimate of its work can be far out, and then is so
 * for all calls alike; so where there are several, the others set the pace. Not thread-safe.
 */
final class Stragglers {
  /** With fewer calls, the first three quarters say little. */
  private static final int LEAST_TO_COMPARE = 8;

  private static final int ESTIMATES_ALLOWED = 2;

  /** Only many nodes failing at once keep a wide scatter from learning its pace. */
  private static final int WIDE_FACTOR = 4;

  /** A node crawls if another replica is so many times as fast. */
  private static final double CRAWLING_FACTOR = 2.5;

  private final UsualDelay usual;
  private final int calls;
  private int ended;
  private long endedWorkNanos;

  /** When three quarters of the calls had ended, and the mean of their estimates. */
  private long paceNanos = -1;

  private long paceWorkNanos;

  Stragglers(UsualDelay usual, int calls) {
    this.usual = usual;
    this.calls = calls;
  }

  /** A call ended well. Returns whether that has set the pace. */
  boolean ended(Call call, long sinceStartNanos) {
    endedWorkNanos += call.workNanos();
    if (paceNanos >= 0 || 4 * ++ended < 3 * calls) {
      return false;
    }
    paceNanos = sinceStartNanos;
    paceWorkNanos = endedWorkNanos / ended;
    return true;
  }

  /** How many more calls must end to set the pace; Integer.MAX_VALUE once it is set. */
  int endsToPace() {
    return paceNanos >= 0 ? Integer.MAX_VALUE : Math.ceilDiv(3 * calls, 4) - ended;
  }

  /** The age at which the call is worth a hedge; Long.MAX_VALUE if nothing says so yet. */
  long hedgeNanos(Call call) {
    if (paceNanos >= 0 && (isWide() || call.isLong())) {
      long ownShare = ESTIMATES_ALLOWED * Math.max(0, call.workNanos() - paceWorkNanos);
      return Math.max(usual.patienceNanos(), paceNanos * 3 / 2) + ownShare;
    }
    return isWide() || call.isLong() || call.delegated() ? Long.MAX_VALUE : expectedNanos(call);
  }

  /**
   * Whether a call has been for a second on a node that is far slower than other replicas of its
   * ranges.
   */
  boolean crawls(Call call, long now) {
    if (call.delegated() || !call.overNanos(Timing.SECOND, now)) {
      return false;
    }
    double sound = call.node().slowness(now) / CRAWLING_FACTOR;
    return call.needs().stream()
        .allMatch(
            need ->
                need.route().replicas().stream()
                    .anyMatch(other -> other.slowness(now) < sound && !other.suspect(now)));
  }

  /** The age at which it is worth asking whether the call's node is alive. */
  long pingNanos(Call call) {
    long alone = (isWide() || call.delegated() ? WIDE_FACTOR : 1) * expectedNanos(call);
    return Math.min(Math.min(alone, hedgeNanos(call)), Timing.LONGEST_QUIET);
  }

  private long expectedNanos(Call call) {
    return usual.patienceNanos() + ESTIMATES_ALLOWED * call.workNanos();
  }

  private boolean isWide() {
    return calls >= LEAST_TO_COMPARE;
  }
}
