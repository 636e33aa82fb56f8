package org.seqshard.index.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.seqshard.common.Patience;

class DiskWatchTest {
  @Test
  void diskCountsAsHungOnlyWhileAProbeIsLongOverdue() {
    var answers = new Semaphore(0);
    var watch = new DiskWatch(answers::acquireUninterruptibly, 30);

    int ticks = 0;
    while (watch.tick()) {
      ticks++;
    }
    assertEquals(31, ticks);

    answers.release();
    assertTrue(Patience.await(Duration.ofMinutes(1), watch::tick));
  }
}
