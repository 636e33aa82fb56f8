package org.seqshard.cluster.net;

/**
 * How much longer than their work this node's light calls take, whichever node they go to. The
 * patience is its mean plus four deviations, like TCP's timeout, so that about the same small share
 * of calls draws a ping or a hedge at any load. Thread-safe: a race loses one sample.
 */
public final class UsualDelay {
  private static final int DEVIATIONS = 4;
  private static final int CALLS_REMEMBERED = 32;

  private volatile long meanNanos = Timing.LOADED_DELAY;
  private volatile long deviationNanos = Timing.LOADED_DELAY;

  /** Samples are cut off at the patience, so one silent node does not delay its own detection. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  public void add(long nanos) {
    long error = Math.clamp(nanos, 0, patienceNanos()) - meanNanos;
    meanNanos += error / CALLS_REMEMBERED;
    deviationNanos += (Math.abs(error) - deviationNanos) / CALLS_REMEMBERED;
  }

  public long meanNanos() {
    return meanNanos;
  }

  public long patienceNanos() {
    long spread = Math.max(meanNanos, DEVIATIONS * deviationNanos);
    return Math.clamp(meanNanos + spread, Timing.LEAST_PATIENCE, Timing.MOST_PATIENCE);
  }
}
