package org.seqshard.query.gateway;

import java.util.concurrent.atomic.AtomicInteger;
import org.seqshard.cluster.net.Timing;
import org.seqshard.cluster.net.UsualDelay;

/**
 * Keeps hedges of slow calls to one call in twenty, and to fewer the slower all calls are, so that
 * they cannot feed an overload. Thread-safe.
 */
final class HedgeBudget {
  private static final int CALLS_PER_HEDGE = 20;
  private static final int MOST_SAVED = 50 * CALLS_PER_HEDGE;

  private final UsualDelay usual;
  private final AtomicInteger credit = new AtomicInteger(MOST_SAVED);

  HedgeBudget(UsualDelay usual) {
    this.usual = usual;
  }

  void earn() {
    if (credit.get() < MOST_SAVED) {
      credit.incrementAndGet();
    }
  }

  boolean spend() {
    double load = Math.max(1, (double) usual.meanNanos() / Timing.LOADED_DELAY);
    int price = (int) (CALLS_PER_HEDGE * load * load);
    return credit.getAndUpdate(c -> c >= price ? c - price : c) >= price;
  }
}
