package org.seqshard.tools.client;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.FullDisk;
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

  /** One try uses up no more of the patience than this part, however long it was at work. */
  private static final int FEWEST_TRIES = 4;

  private static final int MOST_FRESH_STARTS = 10;

  private final long patienceNanos;
  private final Ticker clock;
  private int failures;
  private int freshStarts;
  private long lastFailureNanos;
  private long waitedNanos;

  Retries(Duration patience) {
    this(patience, Ticker.systemTicker());
  }

  Retries(Duration patience, Ticker clock) {
    this.patienceNanos = patience.toNanos();
    this.clock = clock;
  }

  /** Pauses before the next try, or throws the failure if another try is of no use. */
  void pauseOrThrow(SeqshardException failure) {
    Uninterruptibles.sleepUninterruptibly(pauseAfter(failure));
  }

  Duration pauseAfter(SeqshardException failure) {
    long now = clock.read();
    long took = now - lastFailureNanos;
    lastFailureNanos = now;
    // A busy node is working through its queue, which takes as long as it takes. A try that
    // outlasted the patience was at work, so losing it is a new fault. A refusal would come again.
    boolean newFault = took > patienceNanos && !(failure instanceof Transport.Refusal);
    if (failures++ == 0
        || failure.code() == ErrorCode.OVERLOADED
        || (newFault && ++freshStarts <= MOST_FRESH_STARTS)) {
      waitedNanos = 0;
    } else {
      waitedNanos += Math.min(took, patienceNanos / FEWEST_TRIES);
    }
    if (!PASSING.contains(failure.code())
        || FullDisk.isRefusal(failure)
        || waitedNanos >= patienceNanos
        || Thread.currentThread().isInterrupted()) {
      throw failure;
    }
    return Duration.ofMillis(Math.min(LONGEST_PAUSE_MILLIS, 50L * failures * failures));
  }
}
