package org.seqshard.tools.cli;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** Estimates from the last minute's pace, since a load starts slowly. Thread-safe. */
final class TimeLeft {
  private static final long WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

  private final Deque<Reading> readings = new ArrayDeque<>();

  private record Reading(long nanos, long done) {}

  /** Empty while nothing moves. */
  synchronized Optional<Duration> estimate(long nanos, long done, long total) {
    readings.add(new Reading(nanos, done));
    while (nanos - readings.getFirst().nanos() > WINDOW_NANOS) {
      readings.removeFirst();
    }
    Reading oldest = readings.getFirst();
    double nanosAByte = (double) (nanos - oldest.nanos()) / (done - oldest.done());
    return done > oldest.done()
        ? Optional.of(Duration.ofNanos((long) (nanosAByte * Math.max(0, total - done))))
        : Optional.empty();
  }
}
