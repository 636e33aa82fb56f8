package org.seqshard.faults.history;

import java.time.Duration;

/** What kind of client sent a query. */
public enum Asker {
  PROMPT(Duration.ZERO),
  SLOW(Duration.ofSeconds(2)),
  FLOOD(Duration.ZERO),
  SLOW_FLOOD(Duration.ofMillis(500));

  private final Duration dawdle;

  Asker(Duration dawdle) {
    this.dawdle = dawdle;
  }

  /** How long it leaves the body unread, so that a fault can catch it on its way. */
  public Duration dawdle() {
    return dawdle;
  }
}
