package org.seqshard.server.admission;

import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

import java.util.function.BooleanSupplier;

/**
 * How many of a lane's places are in use. Queries beyond what keeps the shards busy only stand in
 * queues there, so the window narrows while their queueing exceeds a target, as TCP's does by
 * delay. Each gateway does so alone, and together they bound the shards' queues. It also narrows
 * while this node is crowded, which moves its queue into the lane. Not thread-safe.
 */
final class Window {
  private static final long ROUND_NANOS = 100 * MILLI;

  /** After so long with no queueing, the window is wide open. */
  private static final long MEMORY_NANOS = 5 * SECOND;

  private static final double DEEPEST_CUT = 0.5;
  private static final double CROWDED_CUT = 0.7;
  private static final int GROWTH_PARTS = 8;

  private final int least;
  private final int most;
  private final long targetNanos;
  private final BooleanSupplier crowded;
  private int places;
  private long roundNanos;
  private long cutNanos;
  private long queuedNanos;
  private int queries;
  private boolean swamped;

  Window(int least, int most, long targetNanos, BooleanSupplier crowded, long now) {
    this.crowded = crowded;
    this.least = least;
    this.most = most;
    this.targetNanos = targetNanos;
    this.places = most;
    this.roundNanos = now;
    this.cutNanos = now - MEMORY_NANOS;
  }

  int places(long now) {
    if (now - cutNanos >= MEMORY_NANOS) {
      places = most;
    }
    return places;
  }

  /** Whether the last round queued for over twice the target, and too lately to have cleared. */
  boolean isSwamped(long now) {
    return swamped && now - cutNanos < MEMORY_NANOS;
  }

  /** One of so many running queries has ended. */
  void ended(long beganNanos, long queued, int running, long now) {
    // What began before the last cut says nothing of its effect.
    if (beganNanos - cutNanos < 0) {
      return;
    }
    queuedNanos += queued;
    queries++;
    if (now - roundNanos >= ROUND_NANOS) {
      double share = (double) targetNanos * queries / Math.max(1, queuedNanos);
      swamped = share < DEEPEST_CUT;
      share = crowded.getAsBoolean() ? Math.min(share, CROWDED_CUT) : share;
      if (share < 1) {
        places = Math.max(least, (int) (Math.min(places, running) * Math.max(DEEPEST_CUT, share)));
        cutNanos = now;
      } else {
        places = Math.min(most, places + Math.max(1, places / GROWTH_PARTS));
      }
      roundNanos = now;
      queuedNanos = 0;
      queries = 0;
    }
  }
}
