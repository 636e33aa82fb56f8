package org.seqshard.common;

import com.carrotsearch.hppc.ObjectLongHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.commons.lang3.function.FailableRunnable;
import org.jspecify.annotations.Nullable;

/**
 * The heap that queries may hold: one by one, for each user and all at once. Only a query whose
 * answer has begun waits for it, since that one can no longer be refused. Thread-safe.
 */
public final class MemoryBudget {
  private static final long STEP_BYTES = 64 << 10;

  /**
   * A lease of so little is never refused, which keeps small queries answered beside large ones.
   */
  static final long SMALL_BYTES = 256 << 10;

  /** A user may hold so many times what is left free, so some is always left for the next. */
  private static final int TIMES_THE_FREE = 5;

  private static final long LOOK_NANOS = 10_000_000;

  private static final long HEAP_BYTES = HeapRoom.OF_HEAP.heapBytes;

  /** This process's: a quarter of the heap for one query, and half as much again for all. */
  public static final MemoryBudget OF_HEAP =
      new MemoryBudget(HEAP_BYTES / 4, HEAP_BYTES / 8 * 3, HeapRoom.OF_HEAP);

  /** What this process's shards hold for all gateways together; see {@link WorkMemory}. */
  public static final MemoryBudget OF_SHARDS =
      new MemoryBudget(HEAP_BYTES / 4, HEAP_BYTES / 4, HeapRoom.OF_HEAP);

  private final long queryBytes;
  private final long totalBytes;
  private final HeapRoom room;
  private final ScopedValue<Claim> current = ScopedValue.newInstance();
  private final ObjectLongHashMap<String> heldByUser = new ObjectLongHashMap<>();

  /** What each query that waits asks for. Its replies may still add to what it holds. */
  private final Map<Claim, Long> waiting = new HashMap<>();

  private final Set<Claim> holders = new HashSet<>();

  private volatile long ownFreeBytes;

  /** A gateway's, on a heap of its own. */
  public MemoryBudget(long queryBytes, long totalBytes) {
    this(queryBytes, totalBytes, new HeapRoom(totalBytes / 3 * 8));
  }

  MemoryBudget(long queryBytes, long totalBytes, HeapRoom room) {
    this.queryBytes = queryBytes;
    this.totalBytes = totalBytes;
    this.room = room;
    this.ownFreeBytes = totalBytes;
  }

  /** Whether under a quarter is left. */
  public boolean runsShort() {
    return freeBytes() < totalBytes / 4;
  }

  long freeBytes() {
    return Math.min(ownFreeBytes, room.freeBytes());
  }

  /** Takes bytes that are free out of the budget, until {@link #takeBack}. */
  boolean lend(long bytes) {
    return reserve(null, bytes);
  }

  void takeBack(long bytes) {
    count(null, -bytes);
  }

  /** What one user gets of a budget that nobody else uses. */
  private long userBytes() {
    return totalBytes / (TIMES_THE_FREE + 1) * TIMES_THE_FREE;
  }

  private SeqshardException tooLarge(String holder) {
    return new SeqshardException(
        ErrorCode.TOO_LARGE,
        "%s needs more than the %,d MiB that a query may hold in memory. Select fewer rows or columns, aggregate first, or add a LIMIT."
            .formatted(holder, queryBytes >> 20));
  }

  private static SeqshardException overloaded() {
    return new SeqshardException(
        ErrorCode.OVERLOADED, "Other queries hold the memory that this one needs. Try again soon.");
  }

  /** Takes all of the bytes or none. */
  private synchronized boolean reserve(@Nullable Claim claim, long bytes) {
    synchronized (room) {
      boolean fits = claim == null ? bytes <= freeBytes() : claim.mayTake(bytes);
      boolean borrows = !fits && claim != null && claim.mayBorrow(bytes);
      if (fits || borrows) {
        count(claim, bytes, borrows ? bytes : 0);
      }
      return fits || borrows;
    }
  }

  private synchronized void count(@Nullable Claim claim, long bytes) {
    count(claim, bytes, claim == null ? 0 : Math.clamp(bytes, -claim.borrowedBytes, 0));
  }

  /** What is borrowed of the bytes counts in the room alone, so other users keep their share. */
  private synchronized void count(@Nullable Claim claim, long bytes, long borrowed) {
    ownFreeBytes = ownFreeBytes - bytes + borrowed;
    room.count(bytes);
    if (claim != null) {
      claim.heldBytes = claim.heldBytes + bytes;
      var _ = claim.heldBytes > 0 ? holders.add(claim) : holders.remove(claim);
      claim.borrowedBytes += borrowed;
      if (heldByUser.addTo(claim.user, bytes - borrowed) == 0) {
        heldByUser.remove(claim.user);
      }
    }
  }

  /** False if the queries that wait would then be waiting for each other for ever. */
  private synchronized boolean startWaiting(Claim claim, long bytes) {
    long needed = claim.heldBytes + bytes;
    if (needed + awaitedBytes() > Math.max(userBytes(), room.totalBytes() - 2 * overdraftBytes())) {
      return false;
    }
    waiting.put(claim, bytes);
    return true;
  }

  private long awaitedBytes() {
    return waiting.entrySet().stream()
        .mapToLong(asked -> asked.getKey().heldBytes + asked.getValue())
        .sum();
  }

  private long overdraftBytes() {
    return totalBytes / 6;
  }

  private synchronized void stopWaiting(Claim claim) {
    waiting.remove(claim);
  }

  /** All that one query holds, in however many leases. */
  public final class Claim {
    private final String user;
    private final BooleanSupplier answerHasBegun;
    private final Cancellation cancellation;
    private volatile long heldBytes;
    private long borrowedBytes;

    public Claim(String user, BooleanSupplier answerHasBegun, Cancellation cancellation) {
      this.user = user;
      this.answerHasBegun = answerHasBegun;
      this.cancellation = cancellation;
    }

    /** Runs the query. Every lease that this thread opens meanwhile is part of the claim. */
    public <X extends Exception> void run(FailableRunnable<X> query) throws X {
      var _ =
          ScopedValue.where(current, this)
              .call(
                  () -> {
                    query.run();
                    return true;
                  });
    }

    /**
     * Listings that have begun may overdraw by a sixth, so that most never have to wait. They never
     * wait for the room, of which their own streams hold a part.
     */
    private boolean mayTake(long bytes) {
      if (bytes > room.freeBytes() && !answerHasBegun.getAsBoolean()) {
        return false;
      }
      long left = ownFreeBytes - bytes;
      long overdraft = overdraftBytes();
      return heldByUser.get(user) + bytes <= TIMES_THE_FREE * left
          || (answerHasBegun.getAsBoolean()
              && heldBytes + bytes <= overdraft
              && -left <= overdraft);
    }

    /**
     * Listings that wait for more than the budget has could never all end. The largest then borrows
     * what the shards and loads do not use. It stays the largest, so the others wait for its end.
     */
    private boolean mayBorrow(long bytes) {
      return waiting.containsKey(this)
          && awaitedBytes() > userBytes()
          && bytes <= room.freeBytes() - overdraftBytes()
          && holders.stream()
              .noneMatch(
                  other -> other.heldBytes > heldBytes && other.answerHasBegun.getAsBoolean());
    }

    /** Whether the lease has got the bytes. */
    private boolean await(Lease lease, long bytes) {
      if (!answerHasBegun.getAsBoolean() || !startWaiting(this, bytes)) {
        return false;
      }
      try {
        while (!lease.tryTake(bytes)) {
          if (lease.wouldBeTooLarge(bytes) || Thread.currentThread().isInterrupted()) {
            return false;
          }
          cancellation.check();
          LockSupport.parkNanos(LOOK_NANOS);
        }
        return true;
      } finally {
        stopWaiting(this);
      }
    }
  }

  /** Bytes that come and go. A refusal changes nothing, and nothing counts once it is closed. */
  public final class Lease implements WorkMemory.Source, AutoCloseable {
    private final @Nullable Claim claim = current.isBound() ? current.get() : null;
    private final String holder;
    private long heldBytes;
    private boolean closed;

    /** The holder is what an error names. */
    public Lease(String holder) {
      this.holder = holder;
    }

    /** Throws OVERLOADED or TOO_LARGE if the bytes cannot be had. */
    @Override
    public void take(long bytes) {
      if (!tryTake(bytes) && (claim == null || !claim.await(this, bytes))) {
        throw refusal(bytes);
      }
    }

    /** Why so many more bytes could not be had. */
    public SeqshardException refusal(long bytes) {
      return wouldBeTooLarge(bytes) ? tooLarge(holder) : overloaded();
    }

    private synchronized boolean wouldBeTooLarge(long bytes) {
      return heldBytes + bytes > queryBytes
          || (claim != null && claim.heldBytes + stepsFor(bytes) > userBytes());
    }

    public synchronized boolean tryTake(long bytes) {
      long held = heldBytes + bytes;
      if (closed || held <= SMALL_BYTES) {
        insist(bytes);
        return true;
      }
      long more = stepsFor(bytes);
      boolean taken = held <= queryBytes && (more == 0 || reserve(claim, more));
      heldBytes = taken ? held : heldBytes;
      return taken;
    }

    /** Counts the bytes even past the budget, for a holder that something else keeps small. */
    public synchronized void insist(long bytes) {
      if (!closed) {
        long more = stepsFor(bytes);
        heldBytes += bytes;
        if (more != 0) {
          count(claim, more);
        }
      }
    }

    @Override
    public void give(long bytes) {
      insist(-bytes);
    }

    private long stepsFor(long bytes) {
      return inSteps(heldBytes + bytes) - inSteps(heldBytes);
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

  /** What one query's operators hold, at their fullest. For one thread. */
  public final class Account implements AutoCloseable {
    private final IdentityHashMap<Object, Holding> holdings = new IdentityHashMap<>(4);
    private final Lease lease = new Lease("Sorting, joining and grouping");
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
        long wanted = Math.min(queryBytes, heldBytes + STEP_BYTES / 2);
        lease.take(wanted - reservedBytes);
        reservedBytes = wanted;
      }
    }

    @Override
    public void close() {
      lease.close();
    }
  }
}
