package org.seqshard.query.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class UsualDelayTest {
  private final UsualDelay usual = new UsualDelay();

  @Test
  void patienceGrowsWhileAllCallsAreSlowAndShrinksAfterwards() {
    assertEquals(120, patienceMillisAfter(1000, 500, 500));
    assertEquals(20, patienceMillisAfter(1000, 1, 1));
  }

  @Test
  void oneSilentNodeInTenDoesNotDelayItsOwnDetection() {
    assertEquals(20, patienceMillisAfter(1000, 1, 5000));
  }

  private long patienceMillisAfter(int calls, long mostMillis, long eachTenthMillis) {
    for (int call = 0; call < calls; call++) {
      usual.add(MILLISECONDS.toNanos(call % 10 == 0 ? eachTenthMillis : mostMillis));
    }
    return NANOSECONDS.toMillis(usual.patienceNanos());
  }
}
