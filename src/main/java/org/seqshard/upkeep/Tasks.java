package org.seqshard.upkeep;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Range;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one kind of work on ranges. A range whose work fails rests, so that others get a turn. */
final class Tasks {
  private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);
  private static final Duration FIRST_REST = Duration.ofMillis(250);
  private static final int MOST_DOUBLINGS = 6;

  /** A failure is more than bad luck once it has come this many times in a row. */
  private static final int REPEATED_FAILURES = 3;

  private static final Duration FORGOTTEN_AFTER = Duration.ofSeconds(30);

  private final InstantSource clock;
  private final Map<Integer, String> running = new ConcurrentHashMap<>();
  private final Map<Integer, Failure> failures = new ConcurrentHashMap<>();

  private record Failure(String what, int times, Instant restsUntil) {}

  Tasks(InstantSource clock) {
    this.clock = clock;
  }

  boolean isRunning(Range range) {
    return running.containsKey(range.getId());
  }

  boolean isResting(Range range) {
    Failure failure = failures.get(range.getId());
    return failure != null && clock.instant().isBefore(failure.restsUntil);
  }

  boolean keepsFailing(Range range) {
    return failuresInARow(range) >= REPEATED_FAILURES;
  }

  int failuresInARow(Range range) {
    Failure failure = failures.get(range.getId());
    return failure == null ? 0 : failure.times;
  }

  void run(Range range, String what, Runnable work) {
    running.put(range.getId(), what);
    try {
      work.run();
      failures.remove(range.getId());
      LOG.debug("Done {}", what);
    } catch (RuntimeException | InternalError e) {
      // An InternalError is how a failed read of a mapped file shows.
      fail(range.getId(), what, e);
    } finally {
      running.remove(range.getId());
    }
  }

  private void fail(int range, String what, Throwable cause) {
    Instant now = clock.instant();
    failures.values().removeIf(old -> now.isAfter(old.restsUntil.plus(FORGOTTEN_AFTER)));
    Failure before = failures.get(range);
    // A refusal only means that the catalog moved on, and under steady loads it does so often.
    boolean overtaken = cause instanceof SeqshardException e && e.code() == ErrorCode.CONFLICT;
    int times = overtaken ? 0 : before == null ? 1 : before.times + 1;
    Duration rest = FIRST_REST.multipliedBy(1L << Math.min(times, MOST_DOUBLINGS));
    String failed = "failed at " + what + ": " + cause.getMessage();
    failures.put(range, new Failure(failed, times, now.plus(rest)));
    if (!(cause instanceof SeqshardException)) {
      LOG.warn("Upkeep {}", failed, cause);
    } else if (times >= REPEATED_FAILURES) {
      LOG.warn("Upkeep {}", failed);
    }
  }

  /** What is under way, and what keeps failing. */
  List<String> describe() {
    Instant now = clock.instant();
    return Stream.concat(
            running.values().stream(),
            failures.values().stream()
                .filter(failure -> failure.times >= REPEATED_FAILURES)
                .filter(failure -> now.isBefore(failure.restsUntil))
                .map(Failure::what))
        .toList();
  }
}
