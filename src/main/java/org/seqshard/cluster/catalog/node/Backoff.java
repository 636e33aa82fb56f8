package org.seqshard.cluster.catalog.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.seqshard.cluster.net.Timing;

/**
 * Paces the tries of one wait. Pauses and timeouts grow with the time waited so far: at fixed ones,
 * a thousand joining nodes kept their voter too busy to answer any of them in time.
 */
final class Backoff {
  private static final long LEAST_PAUSE_MILLIS = 30;

  private final long beganNanos = System.nanoTime();

  Duration waited() {
    return Duration.ofNanos(System.nanoTime() - beganNanos);
  }

  boolean isPast(Duration patience) {
    return waited().compareTo(patience) > 0;
  }

  Duration timeout() {
    return Timing.BRIEF_CALL.plus(waited());
  }

  void pause() {
    long longest = Math.min(waited().toMillis() / 5, Timing.LONGEST_RETRY_GAP / Timing.MILLI);
    long millis = LEAST_PAUSE_MILLIS + ThreadLocalRandom.current().nextLong(longest + 1);
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
  }
}
