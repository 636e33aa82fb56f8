package org.seqshard.common;

import java.util.IdentityHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that queries may hold, one by one and all at once. Nothing waits for it. Thread-safe.
 */
public final class MemoryBudget {
  private static final long STEP_BYTES = 64 << 10;

  /**
   * A lease of so little is never refused, which keeps small queries answered beside large ones.
   */
  private static final long SMALL_BYTES = 256 << 10;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** This process's: a quarter of the heap for one query, and half as much again for all. */
  public static final MemoryBudget OF_HEAP = new MemoryBudget(HEAP_BYTES / 4, HEAP_BYTES / 8 * 3);

  /** What this process's shards hold for all gateways together; see {@link WorkMemory}. */
  public static final MemoryBudget OF_SHARDS = new MemoryBudget(HEAP_BYTES / 4, HEAP_BYTES / 4);

  private final long queryBytes;
  private final long totalBytes;
  private final AtomicLong freeBytes;

  public MemoryBudget(long queryBytes, long totalBytes) {
    this.queryBytes = queryBytes;
    this.totalBytes = totalBytes;
    this.freeBytes = new AtomicLong(totalBytes);
  }

  /** Whether under a quarter is left. */
  public boolean runsShort() {
    return freeBytes.get() < totalBytes / 4;
  }

  private SeqshardException tooLarge(String holder) {
    return new SeqshardException(
        ErrorCode.TOO_LARGE,
        "%s needs more than the %,d MiB that a query may hold in memory. Select fewer rows or columns, aggregate first, or add a LIMIT."
            .formatted(holder, queryBytes >> 20));
  }

  /** Takes all of the bytes or none. */
  private boolean reserve(long bytes) {
    return freeBytes.getAndUpdate(free -> free >= bytes ? free - bytes : free) >= bytes;
  }

  private static SeqshardException overloaded() {
    return new SeqshardException(
        ErrorCode.OVERLOADED, "Other queries hold the memory that this one needs. Try again soon.");
  }

  /** Bytes that come and go. A refusal changes nothing, and nothing counts once it is closed. */
  public final class Lease implements AutoCloseable {
    private final String holder;
    private long heldBytes;
    private boolean closed;

    /** The holder is what an error names. */
    public Lease(String holder) {
      this.holder = holder;
    }

    /** Throws OVERLOADED or TOO_LARGE if the bytes cannot be had. */
    public synchronized void take(long bytes) {
      if (!tryTake(bytes)) {
        throw refusal(bytes);
      }
    }

    /** Why so many more bytes could not be had. */
    public synchronized SeqshardException refusal(long bytes) {
      return heldBytes + bytes > queryBytes ? tooLarge(holder) : overloaded();
    }

    public synchronized boolean tryTake(long bytes) {
      long held = heldBytes + bytes;
      if (closed || held <= SMALL_BYTES) {
        insist(bytes);
        return true;
      }
      long more = inSteps(held) - inSteps(heldBytes);
      boolean taken = held <= queryBytes && (more == 0 || reserve(more));
      heldBytes = taken ? held : heldBytes;
      return taken;
    }

    /** Counts the bytes even past the budget, for a holder that something else keeps small. */
    public synchronized void insist(long bytes) {
      if (!closed) {
        long more = inSteps(heldBytes + bytes) - inSteps(heldBytes);
        heldBytes += bytes;
        if (more != 0) {
          freeBytes.addAndGet(-more);
        }
      }
    }

    public void give(long bytes) {
      insist(-bytes);
    }

    /** Most leases never reach the first step, and so touch nothing shared. */
    private static long inSteps(long bytes) {
      return bytes < STEP_BYTES ? 0 : Math.ceilDiv(bytes, STEP_BYTES) * STEP_BYTES;
    }

    @Override
    public synchronized void close() {
      give(heldBytes);
      closed = true;
    }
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
        throw tooLarge(holder);
      }
      if (heldBytes > reservedBytes) {
        long more = heldBytes - reservedBytes + STEP_BYTES;
        if (!reserve(more)) {
          throw overloaded();
        }
        reservedBytes += more;
      }
    }

    @Override
    public void close() {
      freeBytes.addAndGet(reservedBytes);
      reservedBytes = 0;
    }
  }
}
