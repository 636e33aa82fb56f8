package org.seqshard.common;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** Waits for a condition that nothing announces. */
public final class Patience {
  private static final long SHORTEST_PAUSE_MILLIS = 10;
  private static final long LONGEST_PAUSE_MILLIS = 1000;

  private Patience() {}

  /** A condition whose test may fail. */
  public interface Condition<E extends Exception> {
    boolean holds() throws E;
  }

  /** The same, but the time starts again whenever there is a sign of progress. */
  public static <E extends Exception> boolean await(
      Duration limit, Condition<E> condition, Condition<E> progress) throws E {
    Condition<E> either = () -> condition.holds() || progress.holds();
    while (await(limit, either)) {
      if (await(Duration.ofMillis(LONGEST_PAUSE_MILLIS), condition)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the condition came to hold in time. Polling adds about a twentieth to the wait. */
  public static <E extends Exception> boolean await(Duration limit, Condition<E> condition)
      throws E {
    long start = System.nanoTime();
    while (!condition.holds()) {
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      if (waited.compareTo(limit) >= 0) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(
              Math.clamp(waited.toMillis() / 20, SHORTEST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS)));
    }
    return true;
  }
}
