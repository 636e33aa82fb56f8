package org.seqshard.upkeep;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/**
 * Gets back the disk space of deleted files. A file keeps its space until the garbage collector
 * drops its mapping, and with a heap that never fills, old objects are never collected.
 */
final class Unmapper {
  private static final long WORTH_COLLECTING_BYTES = 256 << 20;

  /** A mapping is worth as much as this, so 2,048 small files earn a collection too. */
  private static final long LEAST_BYTES_A_FILE = 128 << 10;

  /** Longer than shards keep unused ranges open. */
  private static final Duration PERIOD = Duration.ofSeconds(90);

  private final InstantSource clock;
  private Instant periodEnd;
  private long recentBytes;
  private long olderBytes;

  Unmapper(InstantSource clock) {
    this.clock = clock;
    this.periodEnd = clock.instant().plus(PERIOD);
  }

  void noteDeleted(long bytes) {
    recentBytes += Math.max(bytes, LEAST_BYTES_A_FILE);
  }

  void step() {
    if (clock.instant().isBefore(periodEnd)) {
      return;
    }
    if (olderBytes >= WORTH_COLLECTING_BYTES) {
      // Nodes run with ExplicitGCInvokesConcurrent, so queries go on.
      System.gc();
      olderBytes = 0;
    }
    olderBytes += recentBytes;
    recentBytes = 0;
    periodEnd = clock.instant().plus(PERIOD);
  }
}
