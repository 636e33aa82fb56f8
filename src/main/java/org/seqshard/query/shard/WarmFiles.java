package org.seqshard.query.shard;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** Some kernels drop every page that has lain unused for a minute. */
  private static final Duration PAUSE = Duration.ofSeconds(10);

  /** The rest is left to loads, merges and other queries. */
  private static final double CACHE_SHARE = 0.75;

  /** Fetching one page alone costs about what these do in bulk. */
  private static final int BYTES_A_FAULT = 128 << 10;

  /** What is left of a file's reads after a round. */
  private static final double FADING = 0.9;

  private final long room;
  private final Supplier<List<FileUse>> newUses;
  private final Map<String, Double> pagesByName = new HashMap<>();
  private Set<String> keptBefore = Set.of();

  /** The supplier gives the uses since it was last asked. */
  WarmFiles(long cacheBytes, Supplier<List<FileUse>> newUses) {
    this.room = (long) (CACHE_SHARE * cacheBytes);
    this.newUses = newUses;
  }

  /** Until it is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(PAUSE);
        round();
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void round() {
    try {
      Set<String> kept = new HashSet<>();
      for (FileUse use : choose()) {
        use.counting().load();
        if (!keptBefore.contains(use.name())) {
          // The queries' own mapping would else take a fault for every 16 pages.
          use.load();
        }
        kept.add(use.name());
      }
      keptBefore = kept;
    } catch (RuntimeException | InternalError e) {
      LOG.debug("A file in use cannot be read. The next query of it will have it replaced.", e);
    }
  }

  /** Of the files read since the last round, those that fit and have most reads for their size. */
  List<FileUse> choose() {
    Map<String, FileUse> uses = new HashMap<>();
    for (FileUse use : newUses.get()) {
      uses.merge(use.name(), use, (one, other) -> one.plus(other.pages()));
    }
    pagesByName.replaceAll((_, pages) -> FADING * pages);
    pagesByName.values().removeIf(pages -> pages < 1);
    uses.replaceAll((name, use) -> use.plus(pagesByName.getOrDefault(name, 0.0)));
    uses.forEach((name, use) -> pagesByName.put(name, use.pages()));

    List<FileUse> ranked = new ArrayList<>(uses.values());
    ranked.sort(Comparator.comparingDouble(use -> use.bytes() / use.pages()));
    List<FileUse> chosen = new ArrayList<>();
    long left = room;
    for (FileUse use : ranked) {
      if (use.bytes() <= Math.min(left, (long) (use.pages() * BYTES_A_FAULT))) {
        chosen.add(use);
        left -= use.bytes();
      }
    }
    return chosen;
  }
}
