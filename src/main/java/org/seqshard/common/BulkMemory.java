package org.seqshard.common;

import static java.util.Comparator.comparingLong;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.commons.lang3.function.FailableSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that uploads, builds and merges hold, which they charge through {@link WorkMemory}. All
 * but a small part is borrowed from the queries' budgets, so it is not promised twice.
 *
 * <p>A task that finds no room waits. One at a time, the <i>leader</i>, may go past the limit that
 * the others share, and never waits for one that waits: that one must give way, and drop what it
 * holds. So some task always ends. A leader that holds little and has stopped growing may be
 * waiting for its client, and loses its place to a task that needs it. Thread-safe.
 */
public final class BulkMemory {
  private static final long STEP_BYTES = 1 << 20;

  /** So little is not counted, since there are only some tens of tasks. */
  private static final long SMALL_BYTES = 2 * STEP_BYTES;

  private static final long IDLE_NODE_STEPS = 64;

  /** Queries do not tell when they give bytes back. */
  private static final long LOOK_MILLIS = 50;

  private static final long IDLE_AFTER_NANOS = Duration.ofSeconds(5).toNanos();

  private static final ScopedValue<Task> CURRENT = ScopedValue.newInstance();

  /** This process's. */
  public static final BulkMemory OF_HEAP =
      new BulkMemory(
          MemoryBudget.HEAP_BYTES,
          List.of(MemoryBudget.OF_HEAP, MemoryBudget.OF_SHARDS),
          Duration.ofSeconds(30));

  private final long ownSteps;
  private final long sharedSteps;
  private final long mostSteps;
  private final List<Loan> loans;
  private final Duration patience;
  private final Deque<Task> waiting = new ArrayDeque<>();
  private @Nullable Task leader;
  private boolean leaderIsShort;
  private long heldSteps;

  private static final class Loan {
    final MemoryBudget budget;
    long steps;

    Loan(MemoryBudget budget) {
      this.budget = budget;
    }
  }

  /**
   * @param patience after so long without room the leader gives way too, since a listing that holds
   *     the memory may be waiting for the leader's
   */
  public BulkMemory(long heapBytes, List<MemoryBudget> lenders, Duration patience) {
    long steps = heapBytes / STEP_BYTES;
    this.ownSteps = steps / 8;
    this.sharedSteps = steps * 3 / 8;
    this.mostSteps = Math.max(sharedSteps, steps * 3 / 4 - IDLE_NODE_STEPS);
    this.loans = lenders.stream().map(Loan::new).toList();
    this.patience = patience;
  }

  /** Runs the work on this thread. If it has to give way, that is OVERLOADED. */
  public <T, X extends Exception> T once(FailableSupplier<T, X> work) throws X {
    return new Task().run(work);
  }

  /** Runs the work on this thread, and again as the leader whenever it has had to give way. */
  public <T> T untilDone(Supplier<T> work) {
    for (boolean first = true; ; first = false) {
      var task = new Task();
      try {
        if (!first) {
          task.lead(true);
        }
        return task.run(work::get);
      } catch (SeqshardException e) {
        if (!task.gaveWay) {
          throw e;
        }
      }
    }
  }

  /** Waits until the present task leads. Several that grow large side by side would give way. */
  public static void expectMuch() {
    if (CURRENT.isBound() && !CURRENT.get().expectsMuch) {
      // Once only: having lost its place, it must not keep its client waiting for that.
      CURRENT.get().expectsMuch = true;
      CURRENT.get().lead(false);
    }
  }

  /** Takes all of the steps or none. */
  private boolean tryHold(long more) {
    long before = heldSteps;
    while (heldSteps < before + more) {
      if (heldSteps >= ownSteps) {
        Loan richest = Collections.max(loans, comparingLong(loan -> loan.budget.freeBytes()));
        if (!richest.budget.lend(STEP_BYTES)) {
          drop(heldSteps - before);
          return false;
        }
        richest.steps++;
      }
      heldSteps++;
    }
    return true;
  }

  private void drop(long steps) {
    for (long i = 0; i < steps; i++) {
      if (--heldSteps >= ownSteps) {
        Loan poorest =
            loans.stream()
                .filter(loan -> loan.steps > 0)
                .min(comparingLong(loan -> loan.budget.freeBytes()))
                .orElseThrow();
        poorest.budget.takeBack(STEP_BYTES);
        poorest.steps--;
      }
    }
  }

  /** For one thread. */
  private final class Task implements WorkMemory.Source {
    private long bytes;
    private long steps;
    private boolean gaveWay;
    private boolean expectsMuch;
    private boolean needsRoom;
    private long grewNanos;

    <T, X extends Exception> T run(FailableSupplier<T, X> work) throws X {
      try {
        return ScopedValue.where(CURRENT, this).call(() -> WorkMemory.callWith(this, work));
      } finally {
        give(bytes);
        synchronized (BulkMemory.this) {
          leader = equals(leader) ? null : leader;
          BulkMemory.this.notifyAll();
        }
      }
    }

    private static long stepsFor(long bytes) {
      return bytes <= SMALL_BYTES ? 0 : Math.ceilDiv(bytes, STEP_BYTES);
    }

    @Override
    public void take(long more) {
      long needed = stepsFor(bytes + more);
      if (needed > mostSteps) {
        throw new SeqshardException(
            ErrorCode.TOO_LARGE,
            "This needs more than the %,d MiB that a node has for an upload or a task of a build. Split the batch, or give the nodes a larger heap."
                .formatted(mostSteps));
      }
      if (needed > steps) {
        await(true, () -> tryTake(needed - steps));
      }
      bytes += more;
    }

    @Override
    public void give(long fewer) {
      bytes -= fewer;
      if (stepsFor(bytes) < steps) {
        synchronized (BulkMemory.this) {
          drop(steps - stepsFor(bytes));
          steps = stepsFor(bytes);
          BulkMemory.this.notifyAll();
        }
      }
    }

    private boolean tryTake(long more) {
      long shared = heldSteps - (leader == null ? 0 : leader.steps) + more;
      boolean taken =
          heldSteps + more <= mostSteps
              && ((!leaderIsShort && shared <= sharedSteps && tryHold(more))
                  || (tryLead() && tryHold(more)));
      if (taken) {
        steps += more;
        grewNanos = System.nanoTime();
      }
      return taken;
    }

    void lead(boolean forRoom) {
      await(forRoom, this::tryLead);
    }

    private boolean tryLead() {
      if (leader == null ? equals(waiting.peek()) : needsRoom && leader.isIdle()) {
        leader = this;
        grewNanos = System.nanoTime();
      }
      return equals(leader);
    }

    private boolean isIdle() {
      return steps < sharedSteps / 2
          && System.nanoTime() - grewNanos > IDLE_AFTER_NANOS
          && !waiting.contains(this);
    }

    private void await(boolean forRoom, BooleanSupplier granted) {
      synchronized (BulkMemory.this) {
        needsRoom = forRoom;
        waiting.add(this);
        try {
          for (long waitedMillis = 0; !granted.getAsBoolean(); ) {
            if (tryLead()) {
              leaderIsShort = true;
              waitedMillis += LOOK_MILLIS;
            }
            if (equals(leader) ? waitedMillis > patience.toMillis() : leaderIsShort && steps > 0) {
              gaveWay = true;
              throw new SeqshardException(
                  ErrorCode.OVERLOADED,
                  "Other work holds the memory that this needs. Try again, or try another node.");
            }
            BulkMemory.this.wait(LOOK_MILLIS);
          }
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new SeqshardException(ErrorCode.UNAVAILABLE, "The node stopped the work.", e);
        } finally {
          waiting.remove(this);
          leaderIsShort &= !equals(leader);
        }
      }
    }
  }
}
