package org.seqshard.query.gateway;

import java.util.concurrent.atomic.AtomicInteger;

/** Keeps hedges of slow calls to one call in twenty, so that they cannot feed an overload. */
final class HedgeBudget {
  private static final int CALLS_PER_HEDGE = 20;
  private static final int MOST_SAVED = 50 * CALLS_PER_HEDGE;

  private final AtomicInteger credit = new AtomicInteger(MOST_SAVED);

  void earn() {
    if (credit.get() < MOST_SAVED) {
      credit.incrementAndGet();
    }
  }

  boolean spend() {
    return credit.getAndUpdate(c -> c >= CALLS_PER_HEDGE ? c - CALLS_PER_HEDGE : c)
        >= CALLS_PER_HEDGE;
  }
}
