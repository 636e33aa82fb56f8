package org.seqshard.shard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.shard.QuickReads.LONGEST_NANOS;
import static org.seqshard.shard.QuickReads.MOST_AT_ONCE;

import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.wire.ShardReply;

class QuickReadsTest {
  private static final ShardReply REPLY = ShardReply.newBuilder().addRanges(7).build();
  private static final long STEP_NANOS = LONGEST_NANOS / 10;

  private final AtomicLong clock = new AtomicLong(-SECONDS.toNanos(1));
  private final QuickReads reads = new QuickReads(clock::get);

  private Optional<ShardReply> read(int steps) {
    return reads.attempt(
        cancellation -> {
          for (int step = 0; step < steps; step++) {
            clock.addAndGet(STEP_NANOS);
            cancellation.check();
          }
          return REPLY;
        });
  }

  @Test
  void longReadIsDroppedAtItsFirstCheckPastTheLimit() {
    long start = clock.get();

    assertEquals(Optional.empty(), read(1000));
    assertEquals(LONGEST_NANOS + STEP_NANOS, clock.get() - start);
    assertEquals(Optional.of(REPLY), read(3));
  }

  @ParameterizedTest
  @CsvSource({"5, 0.5", "1000, 0.1"})
  void endlessReadsGetOnlyTheirShareOfTheTime(int steps, double share) {
    long start = clock.get();
    long idle = 0;
    while (clock.get() - start < SECONDS.toNanos(5)) {
      var _ = read(steps);
      clock.addAndGet(STEP_NANOS);
      idle += STEP_NANOS;
    }

    assertEquals(share, 1 - (double) idle / (clock.get() - start), 0.01);
  }

  @Test
  void readThatWaitedForTheDiskStopsOthersForAWhile() {
    var slow =
        reads.attempt(
            _ -> {
              clock.addAndGet(SECONDS.toNanos(1));
              return REPLY;
            });

    assertEquals(Optional.of(REPLY), slow);
    clock.addAndGet(SECONDS.toNanos(1) / 2);
    assertFalse(read(1).isPresent());
    clock.addAndGet(SECONDS.toNanos(1) / 2);
    assertTrue(read(1).isPresent());
  }

  @Test
  void hungDiskKeepsOnlyAFewThreads() {
    var hanging = new Semaphore(0);
    var disk = new Semaphore(0);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < MOST_AT_ONCE; i++) {
        threads.execute(
            () ->
                reads.attempt(
                    _ -> {
                      hanging.release();
                      disk.acquireUninterruptibly();
                      return REPLY;
                    }));
      }
      hanging.acquireUninterruptibly(MOST_AT_ONCE);
      Optional<ShardReply> meanwhile = read(1);
      disk.release(MOST_AT_ONCE);
      assertEquals(Optional.empty(), meanwhile);
    }

    assertEquals(Optional.of(REPLY), read(1));
  }

  @Test
  void failureIsLeftToTheSecondTry() {
    assertEquals(
        Optional.empty(),
        reads.attempt(
            _ -> {
              throw new InternalError("a mapped file was cut short");
            }));
  }
}
