package org.seqshard.query.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.query.shard.HeavyLane.Rank;
import org.seqshard.query.shard.HeavyLane.Turn;

/**
 * The CPU time that one call has taken, measured at its checks for cancellation. Past {@link
 * ShardService#HEAVY_NANOS}, or from its start if it is one of a wide step's, it runs only in the
 * heavy lane. There the call that has had least goes first, until calls are long: those run in
 * order of arrival, so that some of them end. Thread-safe.
 */
final class Effort {
  /**
   * A call that has taken this much is long, and its gateway hears of each further such stretch.
   */
  static final long LONG_NANOS = 16 * ShardService.HEAVY_NANOS;

  /** A long call goes to the back after this much, so that none holds up the others for good. */
  private static final long LONG_TURN_NANOS = SECONDS.toNanos(2);

  private static final long LOOK_NANOS = MILLISECONDS.toNanos(1);

  /** The level of wide steps' calls that have yet to prove heavy. */
  static final long WIDE_LEVEL = 0;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final AtomicLong ARRIVALS = new AtomicLong();
  private static final ScopedValue<Stint> STINT = ScopedValue.newInstance();

  private final @Nullable HeavyLane lane;
  private final boolean wide;
  private final Cancellation cancellation;
  private final LongConsumer report;
  private long spentNanos;
  private long reportedNanos;
  private long arrival;

  /**
   * @param lane without one, a call that turns out heavy is cancelled
   * @param report is told the nanoseconds of each long stretch, and may throw
   */
  Effort(@Nullable HeavyLane lane, boolean wide, Cancellation cancellation, LongConsumer report) {
    this.lane = lane;
    this.wide = wide && lane != null;
    this.cancellation = cancellation;
    this.report = report;
    cancellation.afterEachStretch(1, Effort::look);
  }

  /** Does a part of the call's work on this thread. */
  void run(Runnable work) {
    var stint = new Stint();
    try {
      if (wide) {
        stint.takeTurn(spend(0));
        cancellation.check();
      }
      ScopedValue.where(STINT, stint).run(work);
    } finally {
      stint.leave();
    }
  }

  /** The CPU time so far, to within a millisecond for each thread. */
  synchronized long spentNanos() {
    return spentNanos;
  }

  /** To be called before a wait. The next check takes a turn again. */
  static void standAside() {
    if (STINT.isBound()) {
      STINT.get().leave();
    }
  }

  private static void look() {
    if (STINT.isBound()) {
      STINT.get().look();
    }
  }

  /** Adds to the time, and returns the call's rank in the lane, or null while it is light. */
  private synchronized @Nullable Rank spend(long nanos) {
    if (arrival == 0 || (spentNanos + nanos) / LONG_TURN_NANOS > spentNanos / LONG_TURN_NANOS) {
      arrival = ARRIVALS.incrementAndGet();
    }
    spentNanos += nanos;
    if (spentNanos - reportedNanos >= LONG_NANOS) {
      report.accept(spentNanos - reportedNanos);
      reportedNanos = spentNanos;
    }
    long level = Long.highestOneBit(Math.min(spentNanos, LONG_NANOS) / ShardService.HEAVY_NANOS);
    return level == WIDE_LEVEL && !wide ? null : new Rank(level, arrival);
  }

  /**
   * One thread's share. The CPU clock is dear, so a short one never reads it. A virtual thread has
   * none, and counts its looks.
   */
  private final class Stint {
    private long nextLookNanos = System.nanoTime() + LOOK_NANOS;
    private long cpuNanos = -1;
    private long heldSinceNanos;
    private @Nullable Turn turn;

    void look() {
      long now = System.nanoTime();
      if (now - nextLookNanos < 0) {
        return;
      }
      long cpu = THREADS.getCurrentThreadCpuTime();
      if (lane != null && turn != null && cpuNanos >= 0) {
        lane.ran(now - heldSinceNanos, cpu - cpuNanos);
      }
      // Reading the CPU clock is where a thread mostly loses its core, so no gap is left for it.
      heldSinceNanos = now;
      takeTurn(spend(cpuNanos < 0 ? LOOK_NANOS : cpu - cpuNanos));
      cpuNanos = cpu;
    }

    void takeTurn(@Nullable Rank rank) {
      if (rank != null && lane == null) {
        cancellation.cancel(ErrorCode.CANCELLED, "The call is too heavy for this thread.");
      } else if (rank != null && lane != null && (turn == null || turn.isOver(rank))) {
        leave();
        turn = lane.enter(rank, cancellation);
        heldSinceNanos = System.nanoTime();
      }
      nextLookNanos = System.nanoTime() + LOOK_NANOS;
    }

    void leave() {
      if (turn != null) {
        turn.leave();
        turn = null;
      }
    }
  }
}
