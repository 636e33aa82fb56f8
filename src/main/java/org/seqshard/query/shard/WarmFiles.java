package org.seqshard.query.shard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files that queries read most in the system's cache. Queries fetch pages one at a time,
 * and Linux does not count their reads as uses, so every load would push those pages out. A round
 * here reads what is missing in bulk, and uses the rest. See journal/page-advice.md.
 */
final class WarmFiles implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmFiles.class);

  private static final Duration PAUSE = Duration.ofSeconds(2);

  /** Some kernels drop every page that has lain unused for a minute. */
  private static final long TOUCH_NANOS = Duration.ofSeconds(12).toNanos();

  /** A file that nobody has read for so many rounds is forgotten. */
  static final int IDLE_ROUNDS = 15;

  /** The rest is left to loads, merges and other queries. */
  private static final double CACHE_SHARE = 0.85;

  /** It keeps this much however little of it stays. */
  private static final double LEAST_CACHE_SHARE = 0.25;

  /** The share of the cache that each round wins back, which makes 3 MB a second of 2.4 GB. */
  private static final double REGAINED_SHARE = 0.0025;

  /** Each page that queries have read lately earns a file so many bytes of the cache. */
  private static final int BYTES_A_READ = 1 << 20;

  /** What is left of a file's reads after a round. */
  private static final double FADING = 0.98;

  private static final Comparator<FileUse> BUSIEST_FIRST =
      Comparator.comparingDouble(use -> use.bytes() / use.pages());

  private record Recent(FileUse use, int round) {}

  private final long cacheBytes;
  private final Supplier<List<FileUse>> newUses;
  private final Map<String, Recent> recent = new ConcurrentHashMap<>();
  private final Map<String, Long> touchedNanos = new HashMap<>();
  private int round;
  private double room;
  private long chosenBytes;

  /** The supplier gives the uses since it was last asked. */
  WarmFiles(long cacheBytes, Supplier<List<FileUse>> newUses) {
    this.cacheBytes = cacheBytes;
    this.room = CACHE_SHARE * cacheBytes;
    this.newUses = newUses;
  }

  /** Until it is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(PAUSE);
        warm();
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void warm() {
    try {
      choose().forEach(this::warm);
    } catch (RuntimeException | InternalError e) {
      LOG.debug("A file in use cannot be read. The next query of it will have it replaced.", e);
      recent.clear();
    }
    touchedNanos.keySet().retainAll(recent.keySet());
  }

  private void warm(FileUse use) {
    Long touched = touchedNanos.get(use.name());
    long untouched = touched == null ? Long.MAX_VALUE : System.nanoTime() - touched;
    if (untouched > TOUCH_NANOS) {
      long missing = use.counting().load();
      if (untouched < 3 * TOUCH_NANOS) {
        giveUp(missing);
      }
      touchedNanos.put(use.name(), System.nanoTime());
    }
    if (touched == null) {
      // The queries' own mapping would else take a fault for every 16 pages.
      use.load();
    }
  }

  /** Any thread may call it. */
  void forgetDeleted() {
    recent.values().removeIf(kept -> !kept.use.file().untouched());
  }

  /** So many bytes did not stay, so others need the memory, and reading them again is waste. */
  void giveUp(long bytes) {
    if (bytes > 0) {
      room = Math.max(LEAST_CACHE_SHARE * cacheBytes, Math.min(room, (double) chosenBytes) - bytes);
    }
  }

  /** Begins a round. Gives those that fit, of the files that are read most for their size. */
  List<FileUse> choose() {
    round++;
    recent.values().removeIf(file -> round - file.round > IDLE_ROUNDS);
    recent.replaceAll((_, file) -> new Recent(file.use.times(FADING), file.round));
    for (FileUse use : newUses.get()) {
      recent.merge(
          use.name(),
          new Recent(use, round),
          (before, _) -> new Recent(use.plus(before.use.pages()), round));
    }
    List<FileUse> chosen = new ArrayList<>();
    room = Math.min(CACHE_SHARE * cacheBytes, room + REGAINED_SHARE * cacheBytes);
    long left = (long) room;
    for (FileUse use : recent.values().stream().map(Recent::use).sorted(BUSIEST_FIRST).toList()) {
      if (use.bytes() <= Math.min(left, (long) (use.pages() * BYTES_A_READ))) {
        chosen.add(use);
        left -= use.bytes();
      }
    }
    chosenBytes = (long) room - left;
    return chosen;
  }
}
