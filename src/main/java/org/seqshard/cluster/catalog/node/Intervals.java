package org.seqshard.cluster.catalog.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.seqshard.cluster.catalog.CatalogState;

/**
 * The catalog's intervals. A cluster never goes back to the shorter ones, so a voter that restarts
 * cannot have promised more than the delay that it then waits out.
 *
 * @param leaseNanos how long a voter waits before it shows an epoch, and so how long a lease lasts
 */
record Intervals(long leaseNanos, long renewalNanos, long downAfterNanos, long patienceNanos) {
  /** Renews late, since a lease that does run out costs only one round trip. */
  private static final Intervals SMALL = ofMillis(600, 400, 3_000, 2_000);

  /** A forecast is up to one renewal old at a relay and two beyond it, and leaves 2 s to spare. */
  private static final Intervals LARGE = ofMillis(4_000, 1_000, 8_000, 4_000);

  private static Intervals ofMillis(long lease, long renewal, long downAfter, long patience) {
    return new Intervals(
        MILLISECONDS.toNanos(lease),
        MILLISECONDS.toNanos(renewal),
        MILLISECONDS.toNanos(downAfter),
        MILLISECONDS.toNanos(patience));
  }

  static Intervals of(CatalogState state) {
    return state.head().getLarge() ? LARGE : SMALL;
  }

  /** Between glances, when queries are waiting for a lease. */
  long leastGapNanos() {
    return leaseNanos / 30;
  }

  /** How long one node has to deliver changes before another is asked too. */
  long hedgeNanos() {
    return leaseNanos / 8;
  }
}
