package org.seqshard.common;

import com.google.common.base.CharMatcher;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.commons.lang3.function.FailableSupplier;

/**
 * The heap that one piece of work on a shard, or one task of {@link BulkMemory}, holds, until it
 * returns. Code that allocates in proportion to the data or the request calls {@link #take} first.
 * Thread-safe.
 */
public final class WorkMemory {
  private static final ScopedValue<WorkMemory> CURRENT = ScopedValue.newInstance();
  private static final CharMatcher LATIN_1 = CharMatcher.inRange((char) 0, (char) 0xff);
  private static final int STRING_BYTES = 40;

  private final Source source;
  private final AtomicLong taken = new AtomicLong();

  /** Where the bytes come from. */
  interface Source {
    void take(long bytes);

    void give(long bytes);
  }

  private WorkMemory(Source source) {
    this.source = source;
  }

  /** Runs the work on this thread, and then gives back what it took. */
  public static <T> T call(MemoryBudget budget, Supplier<T> work) {
    try (MemoryBudget.Lease lease = budget.new Lease("Reading the index")) {
      return callWith(lease, work::get);
    }
  }

  static <T, X extends Exception> T callWith(Source source, FailableSupplier<T, X> work) throws X {
    return ScopedValue.where(CURRENT, new WorkMemory(source)).call(work::get);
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
    var memory = new WorkMemory(CURRENT.get().source);
    try {
      ScopedValue.where(CURRENT, memory).run(step);
    } finally {
      memory.source.give(memory.taken.get());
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
    if (bytes < 0) {
      source.give(-bytes);
    } else {
      source.take(bytes);
    }
    taken.addAndGet(bytes);
  }

  /** The heap of a string, which takes two bytes a character unless all are Latin-1. */
  public static long bytesOf(String text) {
    return STRING_BYTES + (LATIN_1.matchesAllOf(text) ? 1L : 2L) * text.length();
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

    /** Gives all back, before its work or step ends. */
    public void release() {
      take.accept(-paidBytes);
      paidBytes = 0;
    }
  }
}
