package org.seqshard.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class SystemClockTest {
  private static long stalledNanos() {
    long now = System.nanoTime();
    return now - SystemClock.OF_PROCESS.listened(now);
  }

  @Test
  void oneStalledNetworkThreadCountsBothDuringTheStallAndAfterIt() throws InterruptedException {
    long before = stalledNanos();
    var release = new Semaphore(0);
    NetworkThreads.GROUP.execute(release::acquireUninterruptibly);
    Thread.sleep(800);
    long during = stalledNanos() - before;
    release.release();
    Thread.sleep(200);

    assertTrue(during > MILLISECONDS.toNanos(100), during + " ns");
    assertTrue(stalledNanos() - before >= during);
  }
}
