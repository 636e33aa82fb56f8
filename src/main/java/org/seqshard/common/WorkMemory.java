package org.seqshard.common;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The heap that one piece of work on a shard holds, until it returns. Code that allocates in
 * proportion to the data or the request calls {@link #take} first. Thread-safe.
 */
public final class WorkMemory {
  private static final ScopedValue<WorkMemory> CURRENT = ScopedValue.newInstance();

  private final MemoryBudget.Lease lease;
  private final AtomicLong taken = new AtomicLong();

  private WorkMemory(MemoryBudget.Lease lease) {
    this.lease = lease;
  }

  /** Runs the work on this thread, and then gives back what it took. */
  public static <T> T call(MemoryBudget budget, Supplier<T> work) {
    try (MemoryBudget.Lease lease = budget.new Lease("Reading the index")) {
      return ScopedValue.where(CURRENT, new WorkMemory(lease)).call(work::get);
    }
  }

  public static void run(MemoryBudget budget, Runnable work) {
    var _ =
        call(
            budget,
            () -> {
              work.run();
              return true;
            });
  }

  /**
   * Runs a step of the present work, and then gives back what the step took. Whatever grows in it
   * but outlives it needs a {@link #taker} from before.
   */
  public static void passing(Runnable step) {
    if (!CURRENT.isBound()) {
      step.run();
      return;
    }
    var memory = new WorkMemory(CURRENT.get().lease);
    try {
      ScopedValue.where(CURRENT, memory).run(step);
    } finally {
      memory.lease.give(memory.taken.get());
    }
  }

  /** Throws OVERLOADED or TOO_LARGE if the bytes cannot be had. Outside any work it is free. */
  public static void take(long bytes) {
    if (CURRENT.isBound()) {
      CURRENT.get().add(bytes);
    }
  }

  /** {@link #take} for the present work or step, from any thread. */
  public static LongConsumer taker() {
    return CURRENT.isBound() ? CURRENT.get()::add : _ -> {};
  }

  private void add(long bytes) {
    lease.take(bytes);
    taken.addAndGet(bytes);
  }

  /** Pays for something that is filled and emptied many times, at its fullest. Not thread-safe. */
  public static final class Peak {
    private final LongConsumer take = taker();
    private long paidBytes;

    public void reach(long bytes) {
      if (bytes > paidBytes) {
        long paid = bytes + bytes / 4;
        take.accept(paid - paidBytes);
        paidBytes = paid;
      }
    }
  }
}
