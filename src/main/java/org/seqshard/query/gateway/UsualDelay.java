package org.seqshard.query.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long this gateway's light calls take, whichever node they go to. With a fixed patience, every
 * call in a busy cluster would draw a ping and then a second call. Thread-safe.
 */
final class UsualDelay {
  private static final long LEAST_PATIENCE_NANOS = MILLISECONDS.toNanos(20);
  private static final long MOST_PATIENCE_NANOS = MILLISECONDS.toNanos(120);
  private static final int DELAYS_OF_PATIENCE = 6;
  private static final int CALLS_REMEMBERED = 64;

  private volatile long meanNanos;

  /** One silent node moves the mean little. A race between two of these loses one, harmlessly. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  void add(long nanos) {
    meanNanos += (Math.clamp(nanos, 0, patienceNanos()) - meanNanos) / CALLS_REMEMBERED;
  }

  /** The age at which a call makes it worth asking whether its node is alive. */
  long patienceNanos() {
    return Math.clamp(DELAYS_OF_PATIENCE * meanNanos, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
  }
}
