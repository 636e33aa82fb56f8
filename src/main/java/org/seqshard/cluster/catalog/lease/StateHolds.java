package org.seqshard.cluster.catalog.lease;

import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.net.Clock;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Forecast;

/**
 * Hands out holds, and makes a query wait in the rare moments that no lease covers. Thread-safe.
 */
public final class StateHolds {
  private static final long RETRY_NANOS = Duration.ofMillis(10).toNanos();

  /** How many times its patience a query waits while there is reason to expect news. */
  public static final int PATIENCE_WHILE_EXPECTING = 3;

  private final long origin;
  private final Leases leases = new Leases();
  private final SortedMultiset<Long> held = TreeMultiset.create();
  private final Runnable askVoters;
  private final BooleanSupplier expectsNews;
  private final Clock clock;
  private long oldestWithFiles;
  private long gaveUpAt = -1;

  /**
   * Neither function may block.
   *
   * @param askVoters asks them for forecasts
   * @param expectsNews whether a connection is being made or a change fetched
   */
  public StateHolds(Runnable askVoters, BooleanSupplier expectsNews, Clock clock) {
    this.askVoters = askVoters;
    this.expectsNews = expectsNews;
    this.clock = clock;
    this.origin = clock.rawNanos();
  }

  public synchronized void learn(CatalogState state) {
    leases.learn(state);
    notifyAll();
  }

  /** The times are the raw clock's. */
  public synchronized void hear(String voter, Forecast forecast, Moment spoken) {
    leases.hear(
        voter,
        forecast,
        new Moment(spoken.earliestNanos() - origin, spoken.latestNanos() - origin));
    notifyAll();
  }

  /** Files of older states may be gone. Only a node that was taken for down has such a state. */
  public synchronized void requireIndex(long index) {
    oldestWithFiles = Math.max(oldestWithFiles, index);
  }

  /** A hold on this epoch or a later one. Throws NO_QUORUM, at once if the last try did too. */
  public synchronized StateHold hold(long epoch, long patienceNanos) {
    var wait = new Wait(epoch, patienceNanos);
    while (true) {
      StateHold hold = wait.poll();
      if (hold != null) {
        return hold;
      }
      pause(wait.pauseNanos());
    }
  }

  /** What {@link #hold} does, in steps that never block. */
  public final class Wait {
    private final long epoch;
    private final long patienceNanos;
    private final long began = now();
    private long waited;
    private long listened;
    private boolean unforeseen;
    private long pauseNanos;

    public Wait(long epoch, long patienceNanos) {
      this.epoch = epoch;
      this.patienceNanos = patienceNanos;
    }

    /** Null if there is no hold yet. */
    public @Nullable StateHold poll() {
      synchronized (StateHolds.this) {
        long now = now();
        Optional<CatalogState> state =
            leases
                .readable(began, now)
                .filter(s -> s.epoch() >= epoch && s.index() >= oldestWithFiles);
        if (state.isPresent()) {
          return hold(state.get());
        }
        long before = listened;
        listened = clock.listened();
        waited += unforeseen ? listened - before : 0;
        requireHope(now);
        long next = leases.nextStart(now);
        unforeseen = next == Long.MAX_VALUE;
        if (unforeseen || !leases.reachPast(began)) {
          askVoters.run();
        }
        pauseNanos = Math.min(RETRY_NANOS, next - now);
        return null;
      }
    }

    /** Until the next poll. */
    public long pauseNanos() {
      return pauseNanos;
    }

    private void requireHope(long now) {
      boolean tooLong =
          waited > patienceNanos
              && (waited > PATIENCE_WHILE_EXPECTING * patienceNanos || !expectsNews.getAsBoolean());
      if (tooLong) {
        gaveUpAt = now;
      }
      if (tooLong || (gaveUpAt >= 0 && !leases.reachPast(gaveUpAt))) {
        throw new SeqshardException(
            ErrorCode.NO_QUORUM,
            "This node cannot reach a majority of the catalog's voters, so it cannot tell which"
                + " version is the newest. Try another node, or start the voters that are down.");
      }
    }
  }

  /** Whether a hold could be had now. Unlike a hold, this never troubles the voters. */
  public synchronized boolean isReady() {
    long now = now();
    return leases.readable(now, now).isPresent();
  }

  private void pause(long nanos) {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, nanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SeqshardException(ErrorCode.CANCELLED, "The request was interrupted.", e);
    }
  }

  private StateHold hold(CatalogState state) {
    held.add(state.index());
    var open = new AtomicBoolean(true);
    return new StateHold(
        state,
        () -> {
          if (open.getAndSet(false)) {
            release(state.index());
          }
        });
  }

  private synchronized void release(long index) {
    held.remove(index);
  }

  /** The oldest index that is held here or could still be; 0 before the first state. */
  public synchronized long oldestIndex() {
    List<CatalogState> states = leases.states();
    long holdable = states.isEmpty() ? 0 : states.getFirst().index();
    return held.isEmpty() ? holdable : Math.min(holdable, held.elementSet().first());
  }

  /** The voters of every state that may still be read. */
  public synchronized List<String> voters() {
    return leases.states().stream().flatMap(state -> state.voters().stream()).distinct().toList();
  }

  private long now() {
    return clock.rawNanos() - origin;
  }
}
