package org.seqshard.common;

import com.google.common.util.concurrent.RateLimiter;
import java.time.Duration;

/**
 * Slows this process's bulk transfers while it serves queries. A thread's priority cannot: their
 * bytes share the queries' link, network thread and kernel. Thread-safe.
 */
public final class Foreground {
  /** For builds: one for each core, as far as the heap has 160 MiB for each. */
  public static final int BULK_THREADS =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / (160 << 20),
          1,
          Runtime.getRuntime().availableProcessors());

  private static final long REMEMBERED_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double BYTES_A_CORE_SECOND = 8e6;

  /** A limiter with a warm-up saves no permits, so that a pause earns no burst. */
  private static final RateLimiter BULK =
      RateLimiter.create(
          BYTES_A_CORE_SECOND * Runtime.getRuntime().availableProcessors(), Duration.ofMillis(1));

  private static volatile long lastQueryNanos = System.nanoTime() - REMEMBERED_NANOS;

  private Foreground() {}

  /** Notes a query, or a part of one. */
  public static void seen() {
    lastQueryNanos = System.nanoTime();
  }

  /** Waits until it is the turn of this many bytes, sent or received. */
  public static void giveWay(int bytes) {
    if (bytes > 0 && isBusy()) {
      BULK.acquire(bytes);
    }
  }

  public static boolean isBusy() {
    return System.nanoTime() - lastQueryNanos < REMEMBERED_NANOS;
  }
}
