package org.seqshard.upkeep;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import org.seqshard.index.store.FileStore;

/** Gets back the disk space of deleted files, once that is worth a garbage collection. */
final class Unmapper {
  private static final long WORTH_COLLECTING_BYTES = 256 << 20;

  /** A mapping is worth as much as this, so 2,048 small files earn a collection too. */
  private static final long LEAST_BYTES_A_FILE = 128 << 10;

  private static final Duration PERIOD = Duration.ofSeconds(90);

  /** On a nearly full disk, every file's room is worth a collection. */
  private static final Duration PERIOD_IF_FULL = Duration.ofSeconds(10);

  private final FileStore store;
  private final InstantSource clock;
  private final LongSupplier freeBytes;
  private Instant periodEnd;
  private Instant lookedIfFull = Instant.MIN;
  private long deletedBytes;

  Unmapper(FileStore store, InstantSource clock) {
    this(store, clock, store.folder().toFile()::getUsableSpace);
  }

  Unmapper(FileStore store, InstantSource clock, LongSupplier freeBytes) {
    this.freeBytes = freeBytes;
    this.store = store;
    this.clock = clock;
    this.periodEnd = clock.instant().plus(PERIOD);
  }

  void noteDeleted(long bytes) {
    deletedBytes += Math.max(bytes, LEAST_BYTES_A_FILE);
  }

  void step() {
    if (!clock.instant().isBefore(lookedIfFull.plus(PERIOD_IF_FULL))) {
      if (freeBytes.getAsLong() < WORTH_COLLECTING_BYTES) {
        store.awaitUnmapped();
      }
      lookedIfFull = clock.instant();
    }
    if (deletedBytes >= WORTH_COLLECTING_BYTES && !clock.instant().isBefore(periodEnd)) {
      store.unmapDeleted();
      deletedBytes = 0;
      periodEnd = clock.instant().plus(PERIOD);
    }
  }
}
