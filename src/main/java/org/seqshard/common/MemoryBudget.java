package org.seqshard.common;

import java.util.IdentityHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that sorts, joins and groups may hold, for one query and for all at once. Thread-safe.
 */
public final class MemoryBudget {
  private static final long STEP_BYTES = 64 << 10;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** This process's: a quarter of the heap for one query, and half as much again for all. */
  public static final MemoryBudget OF_HEAP = new MemoryBudget(HEAP_BYTES / 4, HEAP_BYTES / 8 * 3);

  /** What this process's shards hold for all gateways together; see {@link WorkMemory}. */
  public static final MemoryBudget OF_SHARDS = new MemoryBudget(HEAP_BYTES / 4, HEAP_BYTES / 4);

  private final long queryBytes;
  private final AtomicLong freeBytes;

  public MemoryBudget(long queryBytes, long totalBytes) {
    this.queryBytes = queryBytes;
    this.freeBytes = new AtomicLong(totalBytes);
  }

  /** What one operator holds. */
  public static final class Holding {
    private final Account account;
    private final String holder;
    private long bytes;

    private Holding(Account account, String holder) {
      this.account = account;
      this.holder = holder;
    }

    public void add(long more) {
      bytes += more;
      account.hold(more, holder);
    }
  }

  /** What one query holds. For one thread. */
  public final class Account implements AutoCloseable {
    private final IdentityHashMap<Object, Holding> holdings = new IdentityHashMap<>(4);
    private long heldBytes;
    private long reservedBytes;

    /**
     * Within a correlated subquery an operator runs many times, each time dropping what it held.
     */
    public Holding holdAfresh(Object operator, String holder) {
      var holding = new Holding(this, holder);
      Holding before = holdings.put(operator, holding);
      heldBytes -= before == null ? 0 : before.bytes;
      return holding;
    }

    private void hold(long bytes, String holder) {
      heldBytes += bytes;
      if (heldBytes > queryBytes) {
        throw new SeqshardException(
            ErrorCode.TOO_LARGE,
            "%s needs more than the %,d MiB that a query may hold in memory. Select fewer rows or columns, aggregate first, or add a LIMIT."
                .formatted(holder, queryBytes >> 20));
      }
      if (heldBytes > reservedBytes) {
        long more = heldBytes - reservedBytes + STEP_BYTES;
        reservedBytes += more;
        if (freeBytes.addAndGet(-more) < 0) {
          throw new SeqshardException(
              ErrorCode.OVERLOADED,
              "Other queries hold the memory that this one needs. Try again soon.");
        }
      }
    }

    @Override
    public void close() {
      freeBytes.addAndGet(reservedBytes);
      reservedBytes = 0;
    }
  }
}
