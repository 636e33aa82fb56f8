package org.seqshard.tools.cli;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * Estimates from the pace over the later half of the time so far, or a minute if that is more. So
 * it forgets a slow start, and a pause or a file that is read again moves it little. Thread-safe.
 */
final class TimeLeft {
  private static final long LEAST_WINDOW_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** The first file is read alone, so the pace says little before this share, or a minute. */
  private static final int FIRST_PART = 20;

  private final Deque<Reading> readings = new ArrayDeque<>();
  private long firstNanos;
  private long most;

  private record Reading(long nanos, long done) {}

  /** Empty at first, and while nothing has moved for long. */
  synchronized Optional<Duration> estimate(long nanos, long done, long total) {
    most = Math.max(most, done);
    if (readings.isEmpty()) {
      firstNanos = nanos;
    }
    if (readings.isEmpty() || nanos - readings.getLast().nanos() >= GAP_NANOS) {
      readings.add(new Reading(nanos, most));
    }
    long window = Math.max(LEAST_WINDOW_NANOS, (nanos - firstNanos) / 2);
    while (nanos - readings.getFirst().nanos() > window) {
      readings.removeFirst();
    }
    Reading oldest = readings.getFirst();
    boolean early = most < total / FIRST_PART && nanos - firstNanos < LEAST_WINDOW_NANOS;
    if (early || most == oldest.done()) {
      return Optional.empty();
    }
    double nanosAByte = (double) (nanos - oldest.nanos()) / (most - oldest.done());
    return Optional.of(Duration.ofNanos((long) (nanosAByte * Math.max(0, total - done))));
  }
}
