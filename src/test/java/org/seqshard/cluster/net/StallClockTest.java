package org.seqshard.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class StallClockTest {
  @Test
  void oneStalledNetworkThreadCountsBothDuringTheStallAndAfterIt() throws InterruptedException {
    long before = StallClock.nanos();
    var release = new Semaphore(0);
    NetworkThreads.GROUP.execute(release::acquireUninterruptibly);
    Thread.sleep(800);
    long during = StallClock.nanos() - before;
    release.release();
    Thread.sleep(200);

    assertTrue(during > MILLISECONDS.toNanos(100), during + " ns");
    assertTrue(StallClock.nanos() - before >= during);
  }
}
