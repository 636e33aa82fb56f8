package org.seqshard.cluster.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * The time of a real process. It is stalled while it is paused or its network threads are behind,
 * which a timer on those threads measures. Thread-safe.
 */
public final class SystemClock implements Clock {
  public static final Clock OF_PROCESS = new SystemClock();

  private record Tick(long nanos, long stalledNanos) {
    long stalledNanosAt(long now) {
      return stalledNanos + Math.max(0, now - nanos - Timing.OWN_STALL);
    }
  }

  private volatile Tick last = new Tick(System.nanoTime(), 0);

  private SystemClock() {
    tick();
  }

  /** The group hands each task to its next thread, so any one that stalls holds up the ticks. */
  private void tick() {
    long now = System.nanoTime();
    last = new Tick(now, last.stalledNanosAt(now));
    after(Timing.OWN_STALL / 2, this::tick);
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long rawNanos() {
    return RawTime.OF_MACHINE.nanos();
  }

  @Override
  public long listened(long now) {
    return now - last.stalledNanosAt(now);
  }

  @Override
  public void after(long nanos, Runnable task) {
    var _ = NetworkThreads.GROUP.schedule(task, nanos, NANOSECONDS);
  }
}
