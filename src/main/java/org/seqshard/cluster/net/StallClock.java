package org.seqshard.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.ScheduledExecutorService;

/**
 * The time for which a process could not have heard an answer, because it was paused or its network
 * threads were behind. That time is no evidence against other nodes. Thread-safe.
 */
public final class StallClock {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final long LATE_NANOS = 2 * TICK_NANOS;

  private static final StallClock OWN = new StallClock(NetworkThreads.GROUP);

  private record Tick(long nanos, long deafNanos) {
    long deafNanosAt(long now) {
      return deafNanos + Math.max(0, now - nanos - LATE_NANOS);
    }
  }

  private final ScheduledExecutorService threads;
  private volatile Tick last = new Tick(System.nanoTime(), 0);

  private StallClock(ScheduledExecutorService threads) {
    this.threads = threads;
    tick();
  }

  /** Of this process, in all. Only differences between two readings have a meaning. */
  public static long nanos() {
    return OWN.last.deafNanosAt(System.nanoTime());
  }

  /** The group hands each task to its next thread, so any one that stalls holds up the ticks. */
  private void tick() {
    long now = System.nanoTime();
    last = new Tick(now, last.deafNanosAt(now));
    var _ = threads.schedule(this::tick, TICK_NANOS, NANOSECONDS);
  }
}
