package org.seqshard.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * Keeps the mappings of files under the system's limit, at which the JVM would crash. A mapping
 * ends only when the garbage collector finds it, and a heap with room is not searched unasked.
 * Thread-safe.
 */
final class MappingBudget {
  static final int GROWTH_PER_COLLECTION = 4096;

  private static final int LINUX_DEFAULT_LIMIT = 65_530;
  private static final Duration FEWER_FILES_WITHIN = Duration.ofMinutes(5);
  private static final Cleaner CLEANER = Cleaner.create();

  static final MappingBudget OF_PROCESS = new MappingBudget(systemLimit());

  private final int limit;
  private int taken;
  private int leastSinceCollection;
  private boolean collecting;

  /** The fewest files for which a load was refused, since the last that was not. */
  private int fewestFiles = Integer.MAX_VALUE;

  private Instant fewestAt = Instant.MIN;

  MappingBudget(int limit) {
    this.limit = limit;
  }

  private static int systemLimit() {
    // Read by lines: this file gives nothing to a second read, and readString begins with one byte.
    try (var lines = Files.newBufferedReader(Path.of("/proc/sys/vm/max_map_count"))) {
      return Integer.parseInt(lines.readLine());
    } catch (IOException | NumberFormatException _) {
      return LINUX_DEFAULT_LIMIT;
    }
  }

  /**
   * Counts one mapping, and leaves an eighth of the limit to the JVM. A refusal is an I/O error, so
   * that nothing takes the file for damaged or absent.
   */
  synchronized void takeUntilUnreachable(Object owner) throws IOException {
    boolean spent = taken >= limit - limit / 8;
    if (!collecting && (spent || taken - leastSinceCollection >= GROWTH_PER_COLLECTION)) {
      leastSinceCollection = taken;
      Thread.ofPlatform().daemon().name("unmap").start(this::collect);
      collecting = true;
    }
    if (spent) {
      throw new IOException(
          "This node has %d mappings of files. Raise vm.max_map_count from %d, and restart it."
              .formatted(taken, limit));
    }
    taken++;
    CLEANER.register(owner, this::giveBack);
  }

  /**
   * A file takes up to two mappings. The other half of the limit is for merges and the deleted. The
   * refusal says whether the files are still getting fewer.
   */
  synchronized void requireRoomForLoad(int files, Instant now) {
    if (files <= limit / 4) {
      fewestFiles = Integer.MAX_VALUE;
      return;
    }
    if (files < fewestFiles) {
      fewestFiles = files;
      fewestAt = now;
    }
    throw new SeqshardException(
        ErrorCode.OVERLOADED,
        ("A node has %d files, and takes no load above %d, a quarter of vm.max_map_count. "
                + "Wait for merges and clean-up, or raise that limit.")
            .formatted(files, limit / 4),
        now.isBefore(fewestAt.plus(FEWER_FILES_WITHIN))
            ? Map.of(FileStore.GETTING_FEWER, true)
            : Map.of(),
        null);
  }

  private synchronized void giveBack() {
    taken--;
    leastSinceCollection = Math.min(leastSinceCollection, taken);
  }

  static boolean mapsDeletedUnder(Path folder) throws IOException {
    String listed = new String(Files.readAllBytes(Path.of("/proc/self/maps")), UTF_8);
    return listed.lines().anyMatch(map -> map.contains(folder + "/") && map.endsWith("(deleted)"));
  }

  /** Nodes run with ExplicitGCInvokesConcurrent, so only this thread waits. */
  static void collectGarbage() {
    System.gc();
  }

  private void collect() {
    collectGarbage();
    synchronized (this) {
      collecting = false;
    }
  }
}
