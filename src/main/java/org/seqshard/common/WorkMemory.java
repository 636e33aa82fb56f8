package org.seqshard.common;

import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The heap that one piece of work on a shard holds, until it returns. Code that allocates in
 * proportion to the data or the request calls {@link #take} first. Thread-safe.
 */
public final class WorkMemory {
  /** So little is not counted, which keeps small queries answered while large ones are refused. */
  private static final long FREE_BYTES = 256 << 10;

  private static final ScopedValue<WorkMemory> CURRENT = ScopedValue.newInstance();

  private final MemoryBudget.Holding holding;
  private long taken;

  private WorkMemory(MemoryBudget.Holding holding) {
    this.holding = holding;
  }

  /** Runs the work on this thread, and then gives back what it took. */
  public static <T> T call(MemoryBudget budget, Supplier<T> work) {
    try (MemoryBudget.Account account = budget.new Account()) {
      var memory = new WorkMemory(account.holdAfresh(work, "Reading the index"));
      return ScopedValue.where(CURRENT, memory).call(work::get);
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

  /** Throws OVERLOADED or TOO_LARGE if the bytes cannot be had. Outside any work it is free. */
  public static void take(long bytes) {
    if (CURRENT.isBound()) {
      CURRENT.get().add(bytes);
    }
  }

  /** {@link #take} for the present work, from any thread. */
  public static LongConsumer taker() {
    return CURRENT.isBound() ? CURRENT.get()::add : _ -> {};
  }

  private synchronized void add(long bytes) {
    long counted = Math.min(bytes, taken + bytes - FREE_BYTES);
    taken += bytes;
    if (counted > 0) {
      holding.add(counted);
    }
  }
}
