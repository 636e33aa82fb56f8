package org.seqshard.tools.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** Paces the tries of one call that is safe to repeat, and says when to give up. */
final class Retries {
  private static final Set<ErrorCode> PASSING =
      EnumSet.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.OVERLOADED,
          ErrorCode.NO_QUORUM,
          ErrorCode.RANGES_UNAVAILABLE,
          ErrorCode.OUTCOME_UNKNOWN,
          ErrorCode.DEADLINE_EXCEEDED);
  private static final long LONGEST_PAUSE_MILLIS = 2000;

  private final Duration patience;
  private int failures;
  private long firstFailureNanos;

  Retries(Duration patience) {
    this.patience = patience;
  }

  /** Pauses before the next try, or throws the failure if another try is of no use. */
  void pauseOrThrow(SeqshardException failure) {
    long now = System.nanoTime();
    // A busy node is working through its queue, which takes as long as it takes.
    if (failures++ == 0 || failure.code() == ErrorCode.OVERLOADED) {
      firstFailureNanos = now;
    }
    if (!PASSING.contains(failure.code())
        || now - firstFailureNanos >= patience.toNanos()
        || Thread.currentThread().isInterrupted()) {
      throw failure;
    }
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofMillis(Math.min(LONGEST_PAUSE_MILLIS, 50L * failures * failures)));
  }
}
