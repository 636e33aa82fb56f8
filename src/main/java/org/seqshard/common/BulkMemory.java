package org.seqshard.common;

import static java.util.Comparator.comparingLong;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;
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
 * holds. So some task always ends. A leader that holds little, or that goes at a client's pace,
 * loses its place after a while to a task that needs it. Thread-safe.
 */
public final class BulkMemory {
  private static final long STEP_BYTES = 1 << 20;

  /** So little is not counted, since there are only some tens of tasks. */
  private static final long SMALL_BYTES = 2 * STEP_BYTES;

  private static final long IDLE_NODE_STEPS = 64;

  /** Queries do not tell when they give bytes back. */
  private static final long LOOK_MILLIS = 50;

  private static final Duration SMALL_LEAD = Duration.ofSeconds(5);

  private static final ScopedValue<Task> CURRENT = ScopedValue.newInstance();

  /** This process's. */
  public static final BulkMemory OF_HEAP =
      new BulkMemory(
          HeapRoom.OF_HEAP,
          List.of(MemoryBudget.OF_HEAP, MemoryBudget.OF_SHARDS),
          Duration.ofSeconds(30));

  private final HeapRoom room;
  private final long ownSteps;
  private final long ceilingSteps;
  private final List<Loan> loans;
  private final Duration patience;
  private final Deque<Task> waiting = new ArrayDeque<>();
  private final Semaphore oneExpectsMuch = new Semaphore(1, true);
  private @Nullable Task leader;
  private boolean leaderIsShort;
  private long heldSteps;
  private long uploadSteps;

  private static final class Loan {
    final MemoryBudget budget;
    long steps;

    Loan(MemoryBudget budget) {
      this.budget = budget;
    }
  }

  /**
   * @param patience after so long without room the leader gives way too, since a listing that holds
   *     the memory may be waiting for the leader's. A large upload leads undisturbed for as long.
   */
  BulkMemory(HeapRoom room, List<MemoryBudget> lenders, Duration patience) {
    long steps = room.heapBytes / STEP_BYTES;
    this.room = room;
    this.ownSteps = steps / 8;
    this.ceilingSteps = Math.max(steps * 3 / 8, steps * 3 / 4 - IDLE_NODE_STEPS);
    this.loans = lenders.stream().map(Loan::new).toList();
    this.patience = patience;
  }

  /** Runs an upload on this thread. If it has to give way, that is OVERLOADED. */
  public <T, X extends Exception> T once(FailableSupplier<T, X> work) throws X {
    return new Task(true).run(work);
  }

  /** Runs the work on this thread, and again as the leader whenever it has had to give way. */
  public <T> T untilDone(Supplier<T> work) {
    for (boolean first = true; ; first = false) {
      var task = new Task(false);
      try {
        if (!first) {
          task.lead();
        }
        return task.run(work::get);
      } catch (SeqshardException e) {
        if (!task.gaveWay) {
          throw e;
        }
      }
    }
  }

  /**
   * Waits until no other task that expects much is left, and the present one leads. Several that
   * grow large side by side would give way.
   */
  public static void expectMuch() {
    if (CURRENT.isBound()) {
      CURRENT.get().expectMuch();
    }
  }

  /** For an upload at each read, since one that no longer grows would never be asked. */
  public static void giveWayToBuild() {
    if (CURRENT.isBound() && CURRENT.get().steps > 0 && CURRENT.get().blocksBuild()) {
      throw overloaded();
    }
  }

  private static SeqshardException overloaded() {
    return new SeqshardException(
        ErrorCode.OVERLOADED,
        "Other work holds the memory that this needs. Try again, or try another node.");
  }

  private static SeqshardException stopped(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new SeqshardException(ErrorCode.UNAVAILABLE, "The node stopped the work.", cause);
  }

  /** Takes all of the steps or none. */
  private boolean tryHold(long more) {
    long before = heldSteps;
    while (heldSteps < before + more) {
      if (!(heldSteps < ownSteps ? room.tryTake(STEP_BYTES) : tryBorrow())) {
        drop(heldSteps - before);
        return false;
      }
      heldSteps++;
    }
    return true;
  }

  private boolean tryBorrow() {
    Loan richest = Collections.max(loans, comparingLong(loan -> loan.budget.freeBytes()));
    boolean lent = richest.budget.lend(STEP_BYTES);
    richest.steps += lent ? 1 : 0;
    return lent;
  }

  /** Tasks that could take turns leave half of the room to queries. */
  private long sharedSteps() {
    return room.totalBytes() / 2 / STEP_BYTES;
  }

  /** What all tasks may hold together, and so one of them. */
  private long mostSteps() {
    return stepsWithin(room.mostForTask());
  }

  private long stepsWithin(long bytes) {
    return Math.min(ceilingSteps, bytes / STEP_BYTES);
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
      } else {
        room.count(-STEP_BYTES);
      }
    }
  }

  /** For one thread. */
  private final class Task implements WorkMemory.Source {
    private final boolean isUpload;
    private final Stopwatch sinceFirstLead = Stopwatch.createUnstarted();
    private long bytes;
    private long steps;
    private long wantedSteps;
    private boolean gaveWay;
    private boolean expectsMuch;

    Task(boolean isUpload) {
      this.isUpload = isUpload;
    }

    <T, X extends Exception> T run(FailableSupplier<T, X> work) throws X {
      try {
        return ScopedValue.where(CURRENT, this).call(() -> WorkMemory.callWith(this, work));
      } finally {
        give(bytes);
        oneExpectsMuch.release(expectsMuch ? 1 : 0);
        synchronized (BulkMemory.this) {
          if (equals(leader)) {
            leader = null;
            room.stretchFor(0);
          }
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
      if (needed > steps) {
        await(() -> tryTake(needed - steps));
      }
      bytes += more;
    }

    @Override
    public void give(long fewer) {
      bytes -= fewer;
      if (stepsFor(bytes) < steps) {
        synchronized (BulkMemory.this) {
          drop(steps - stepsFor(bytes));
          count(stepsFor(bytes) - steps);
          BulkMemory.this.notifyAll();
        }
      }
    }

    private boolean tryTake(long more) {
      long mostSteps = mostSteps();
      wantedSteps = steps + more;
      if (wantedSteps > mostSteps) {
        // No change waits for an upload, so their bytes will be free again.
        if (isUpload && wantedSteps <= stepsWithin(room.mostForTaskAlone())) {
          throw overloaded();
        }
        throw new SeqshardException(
            ErrorCode.TOO_LARGE,
            "This needs more than the %,d MiB that a node has for an upload or a task of a build. Split the batch, or give the nodes a larger heap."
                .formatted(mostSteps));
      }
      if (equals(leader)) {
        room.stretchFor(Math.min(mostSteps, stepsNeededAtOnce()) * STEP_BYTES);
      }
      long shared = heldSteps - (leader == null ? 0 : leader.steps) + more;
      boolean taken =
          heldSteps + more <= mostSteps
              && ((!leaderIsShort && shared <= sharedSteps() && tryHold(more))
                  || (tryLead() && tryHold(more)));
      if (taken) {
        count(more);
      }
      return taken;
    }

    private void count(long more) {
      steps += more;
      uploadSteps += isUpload ? more : 0;
    }

    /** Its own steps, and for a build those of the uploads, whose clients may take any time. */
    private long stepsNeededAtOnce() {
      return wantedSteps + (isUpload ? 0 : uploadSteps);
    }

    private boolean blocksBuild() {
      synchronized (BulkMemory.this) {
        return leaderIsShort
            && leader != null
            && !leader.isUpload
            && leader.stepsNeededAtOnce() > mostSteps();
      }
    }

    /** Once only: having lost the lead, it must not keep its client waiting for that. */
    void expectMuch() {
      if (!expectsMuch) {
        try {
          oneExpectsMuch.acquire();
        } catch (InterruptedException e) {
          throw stopped(e);
        }
        expectsMuch = true;
        lead();
      }
    }

    void lead() {
      await(this::tryLead);
    }

    private boolean tryLead() {
      if (leader == null ? equals(waiting.peek()) : leader.yieldsTo(this)) {
        leader = this;
        if (!sinceFirstLead.isRunning()) {
          sinceFirstLead.start();
        }
      }
      return equals(leader);
    }

    /** Two large tasks would undo each other in turn, so only an upload yields, to a build. */
    private boolean yieldsTo(Task other) {
      Duration led = sinceFirstLead.elapsed();
      return !waiting.contains(this)
          && (steps < sharedSteps() / 2
              ? led.compareTo(SMALL_LEAD) > 0
              : isUpload && !other.isUpload && led.compareTo(patience) > 0);
    }

    private void await(BooleanSupplier granted) {
      synchronized (BulkMemory.this) {
        waiting.add(this);
        try {
          for (long waitedMillis = 0; !granted.getAsBoolean(); ) {
            if (tryLead()) {
              leaderIsShort = true;
              waitedMillis += LOOK_MILLIS;
            }
            if (equals(leader) ? waitedMillis > patience.toMillis() : leaderIsShort && steps > 0) {
              gaveWay = true;
              throw overloaded();
            }
            BulkMemory.this.wait(LOOK_MILLIS);
          }
        } catch (InterruptedException e) {
          throw stopped(e);
        } finally {
          waiting.remove(this);
          leaderIsShort &= !equals(leader);
        }
      }
    }
  }
}
