package org.seqshard.query.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

@Timeout(60)
class EffortTest {
  private final HeavyLane lane = new HeavyLane(1, System::nanoTime);

  private final class Spinner {
    final Cancellation cancellation = new Cancellation();
    final AtomicLong reported = new AtomicLong();
    final CountDownLatch isLong = new CountDownLatch(1);

    CompletableFuture<Void> spinUntil(BooleanSupplier done) {
      var effort =
          new Effort(
              lane,
              false,
              cancellation,
              nanos -> {
                reported.addAndGet(nanos);
                isLong.countDown();
              });
      Runnable spin =
          () -> {
            while (!done.getAsBoolean()) {
              cancellation.check();
            }
          };
      return CompletableFuture.runAsync(
          () -> effort.run(spin), task -> Thread.ofPlatform().daemon().start(task));
    }

    void cancel(CompletableFuture<Void> spinning) {
      cancellation.cancel(ErrorCode.CANCELLED, "Enough.");
      assertThrows(CompletionException.class, spinning::join);
    }
  }

  @Test
  void callThatTurnsOutHeavyWaitsForATurnUntilItIsCancelled() {
    var turn = lane.ask(new HeavyLane.Rank(0, 0));
    var heavy = new Spinner();
    var spinning = heavy.spinUntil(() -> false);
    while (lane.waiters(Long.MAX_VALUE) == 0) {
      Thread.onSpinWait();
    }

    var checks = new AtomicLong();
    new Spinner().spinUntil(() -> checks.incrementAndGet() > 10).join();
    heavy.cancel(spinning);

    assertEquals(0, heavy.reported.get());
    turn.leave();
    assertEquals(1, lane.freeTurns());
  }

  @Test
  void callOfAWideStepWaitsForItsTurnButGoesBeforeAHeavyOne() {
    var turn = lane.ask(new HeavyLane.Rank(0, 0));
    var heavy = new Spinner();
    var spinning = heavy.spinUntil(() -> false);
    while (lane.waiters(Long.MAX_VALUE) == 0) {
      Thread.onSpinWait();
    }
    var effort = new Effort(lane, true, new Cancellation(), _ -> {});
    var wide = CompletableFuture.runAsync(() -> effort.run(() -> {}));
    while (lane.waiters(Effort.WIDE_LEVEL) == 0) {
      Thread.onSpinWait();
    }
    assertFalse(wide.isDone());

    turn.leave();
    wide.join();
    heavy.cancel(spinning);
    assertEquals(1, lane.freeTurns());
  }

  @Test
  void timeOffTheCoreDuringALookCountsAsSlowness() {
    var cancellation = new Cancellation();
    var reports = new AtomicLong();
    var effort =
        new Effort(
            lane,
            false,
            cancellation,
            nanos -> {
              if (reports.incrementAndGet() < 4) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(10 * nanos));
              }
            });
    effort.run(
        () -> {
          while (reports.get() < 4) {
            cancellation.check();
          }
        });

    assertTrue(lane.slowness() > 3, () -> lane.slowness() + " times");
  }

  @Test
  void callWithNoLaneIsCancelledOnceItTurnsOutHeavy() {
    var cancellation = new Cancellation();
    var effort = new Effort(null, false, cancellation, _ -> {});
    effort.run(cancellation::check);
    assertFalse(cancellation.isCancelled());

    Runnable endless =
        () -> {
          while (true) {
            cancellation.check();
          }
        };
    assertThrows(SeqshardException.class, () -> effort.run(endless));
  }

  @Test
  void newCallGoesBeforeALongOneButWaitsForItOnceItIsLongToo() throws InterruptedException {
    var first = new Spinner();
    var firstSpinning = first.spinUntil(() -> false);
    first.isLong.await();
    var second = new Spinner();
    var secondSpinning = second.spinUntil(() -> false);
    second.isLong.await();

    long before = first.reported.get();
    while (first.reported.get() < before + 3 * Effort.LONG_NANOS) {
      Thread.sleep(5);
    }

    assertFalse(second.reported.get() >= 2 * Effort.LONG_NANOS);
    second.cancel(secondSpinning);
    first.cancel(firstSpinning);
    assertEquals(1, lane.freeTurns());
  }
}
