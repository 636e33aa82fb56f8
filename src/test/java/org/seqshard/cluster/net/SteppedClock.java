package org.seqshard.cluster.net;

import java.util.function.LongSupplier;

/** The real time, but the test says how much of it was listened to, and no timer fires. */
public record SteppedClock(LongSupplier listening) implements Clock {
  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long rawNanos() {
    return nanos();
  }

  @Override
  public long listened(long now) {
    return listening.getAsLong();
  }

  @Override
  public void after(long nanos, Runnable task) {}
}
