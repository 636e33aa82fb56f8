package org.seqshard.common;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PatienceTest {
  @Test
  void timeStartsAgainOnlyWhileThereIsProgress() {
    var steps = new AtomicInteger();

    assertTrue(
        Patience.await(Duration.ZERO, () -> steps.get() == 2, () -> steps.incrementAndGet() > 0));
    assertFalse(Patience.await(Duration.ZERO, () -> false, () -> steps.decrementAndGet() > 0));
  }
}
