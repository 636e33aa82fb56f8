package org.seqshard.ingest.transfer;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WorkersTest {
  @Test
  void closeWaitsForWorkThatItHasInterrupted() throws InterruptedException {
    var workers = new Workers("test", 1);
    var begun = new CountDownLatch(1);
    var closed = new AtomicBoolean();
    var endedAfterClose = new CompletableFuture<Boolean>();
    Thread closer = Thread.currentThread();
    Thread.startVirtualThread(
        () ->
            workers.run(
                () -> {
                  begun.countDown();
                  while (!Thread.currentThread().isInterrupted()
                      || (!closed.get() && closer.getState() != Thread.State.TIMED_WAITING)) {
                    Thread.onSpinWait();
                  }
                  return endedAfterClose.complete(closed.get());
                }));
    begun.await();

    workers.close();
    closed.set(true);

    assertFalse(endedAfterClose.join());
  }
}
