package org.seqshard.query.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Cancellation;

/**
 * The turns at which heavy work runs, one a core, so that light work meets at most one piece of it
 * there. The lowest rank goes first. But the oldest call is owed half of the time for which younger
 * ones pass it, so no stream of short calls starves a long one. Thread-safe.
 */
final class HeavyLane {
  /** What is owed is paid in turns of this length, which no lower rank cuts short. */
  static final long OWED_TURN_NANOS = MILLISECONDS.toNanos(8);

  private static final int STRETCHES_REMEMBERED = 128;

  /** By level, and within one by arrival. */
  record Rank(long level, long arrival) implements Comparable<Rank> {
    @Override
    public int compareTo(Rank other) {
      return level != other.level
          ? Long.compare(level, other.level)
          : Long.compare(arrival, other.arrival);
    }
  }

  private final NavigableSet<Turn> byRank =
      new TreeSet<>(
          Comparator.<Turn, Rank>comparing(turn -> turn.rank)
              .thenComparingLong(turn -> turn.number));
  private final NavigableSet<Turn> byAge =
      new TreeSet<>(
          Comparator.<Turn>comparingLong(turn -> turn.rank.arrival)
              .thenComparingLong(turn -> turn.number));
  private final LongSupplier clock;
  private int free;
  private long turnsAsked;
  private long owedNanos;
  private double meanCpuNanos = 1;
  private double meanHeldNanos = 1;

  HeavyLane(int turns, LongSupplier nanoClock) {
    this.free = turns;
    this.clock = nanoClock;
  }

  /** One thread's turn, which it must {@link #leave} once it has been given. */
  final class Turn {
    private final CompletableFuture<Boolean> given = new CompletableFuture<>();
    private final Rank rank;
    private final long number = turnsAsked++;
    private long sinceNanos;
    private boolean isOwed;

    private Turn(Rank rank) {
      this.rank = rank;
    }

    boolean isGiven() {
      return given.getNow(false);
    }

    /** Whether a call that now has this rank should make way. */
    boolean isOver(Rank now) {
      synchronized (HeavyLane.this) {
        return !byRank.isEmpty()
            && byRank.first().rank.compareTo(now) < 0
            && (!isOwed || clock.getAsLong() - sinceNanos >= OWED_TURN_NANOS);
      }
    }

    void leave() {
      synchronized (HeavyLane.this) {
        if (byAge.isEmpty()) {
          free++;
          return;
        }
        Turn oldest = byAge.first();
        if (oldest.rank.arrival < rank.arrival) {
          owedNanos += (clock.getAsLong() - sinceNanos) / 2;
        }
        oldest.isOwed = owedNanos >= OWED_TURN_NANOS;
        owedNanos -= oldest.isOwed ? OWED_TURN_NANOS : 0;
        (oldest.isOwed ? oldest : byRank.first()).endWait(true);
      }
    }

    private void endWait(boolean mayRun) {
      synchronized (HeavyLane.this) {
        if (byRank.remove(this)) {
          byAge.remove(this);
          owedNanos = byAge.isEmpty() ? 0 : owedNanos;
          sinceNanos = clock.getAsLong();
          given.complete(mayRun);
        }
      }
    }
  }

  synchronized int freeTurns() {
    return free;
  }

  /** Of this level or a lower one. */
  synchronized long waiters(long level) {
    return byRank.isEmpty()
        ? 0
        : byRank.stream().takeWhile(turn -> turn.rank.level <= level).count();
  }

  /** Like {@link #enter}, without the wait. */
  synchronized Turn ask(Rank rank) {
    var turn = new Turn(rank);
    if (free > 0) {
      free--;
      turn.sinceNanos = clock.getAsLong();
      turn.given.complete(true);
    } else {
      byRank.add(turn);
      byAge.add(turn);
    }
    return turn;
  }

  /** Waits for a turn. Null if it is cancelled first. */
  @Nullable Turn enter(Rank rank, Cancellation cancellation) {
    Turn turn = ask(rank);
    if (!turn.isGiven()) {
      cancellation.onCancel(() -> turn.endWait(false));
    }
    return turn.given.join() ? turn : null;
  }

  /** A thread held its turn for so long, and got so much of a core in that time. */
  synchronized void ran(long heldNanos, long cpuNanos) {
    meanHeldNanos += (heldNanos - meanHeldNanos) / STRETCHES_REMEMBERED;
    meanCpuNanos += (cpuNanos - meanCpuNanos) / STRETCHES_REMEMBERED;
  }

  /** How many times its CPU time work has lately taken in its turns: 1 on a sound machine. */
  synchronized double slowness() {
    return Math.max(1, meanHeldNanos / Math.max(1, meanCpuNanos));
  }
}
