package org.seqshard.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class DeafnessTest {
  @Test
  void oneStalledNetworkThreadCountsBothDuringTheStallAndAfterIt() throws InterruptedException {
    long before = Deafness.nanos();
    var release = new Semaphore(0);
    NetworkThreads.GROUP.execute(release::acquireUninterruptibly);
    Thread.sleep(800);
    long during = Deafness.nanos() - before;
    release.release();
    Thread.sleep(200);

    assertTrue(during > MILLISECONDS.toNanos(100), during + " ns");
    assertTrue(Deafness.nanos() - before >= during);
  }
}
