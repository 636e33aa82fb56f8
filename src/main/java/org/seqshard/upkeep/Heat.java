package org.seqshard.upkeep;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.seqshard.wire.Range;

/** How much of this node's time queries take, range by range. Thread-safe. */
final class Heat {
  static final Duration WINDOW = Duration.ofSeconds(10);

  /** Shares of the node's cores. A hot range with twice the replicas is still not cool. */
  private static final double HOT = 0.3;

  private static final double COOL = 0.1;

  private final Supplier<Map<Integer, Long>> busyNanos;
  private final InstantSource clock;
  private final Set<Integer> hot = new HashSet<>();
  private final Map<Integer, Double> shares = new HashMap<>();
  private Map<Integer, Long> atWindowStart = Map.of();
  private Instant windowStart;

  Heat(Supplier<Map<Integer, Long>> busyNanos, InstantSource clock) {
    this.busyNanos = busyNanos;
    this.clock = clock;
    this.windowStart = clock.instant();
  }

  /** True at most once a window, so that each new replica can take effect. */
  synchronized boolean takeIfHot(Range range) {
    roll();
    return hot.remove(range.getId());
  }

  synchronized boolean isCool(Range range) {
    roll();
    return shares.getOrDefault(range.getId(), 0.0) < COOL;
  }

  private void roll() {
    Instant now = clock.instant();
    Duration elapsed = Duration.between(windowStart, now);
    if (elapsed.compareTo(WINDOW) < 0) {
      return;
    }
    double coreNanos = (double) elapsed.toNanos() * Runtime.getRuntime().availableProcessors();
    Map<Integer, Long> busy = busyNanos.get();
    // Calls that wait side by side add up to more than the cores have. A node that is merely slow
    // would then find every range hot, and add copies to its trouble.
    double allNanos = Math.max(coreNanos, (double) (sum(busy) - sum(atWindowStart)));
    hot.clear();
    busy.forEach(
        (range, nanos) -> {
          double share = (nanos - atWindowStart.getOrDefault(range, 0L)) / allNanos;
          shares.put(range, share);
          if (share >= HOT) {
            hot.add(range);
          }
        });
    atWindowStart = busy;
    windowStart = now;
  }

  private static long sum(Map<Integer, Long> nanos) {
    return nanos.values().stream().mapToLong(Long::longValue).sum();
  }
}
