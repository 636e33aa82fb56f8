package org.seqshard.common;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What queries, shards, loads and changes may hold together: three quarters of the heap, less the
 * catalog. Each of them has a lower limit of its own. Thread-safe.
 */
public final class HeapRoom {
  /** This process's. */
  public static final HeapRoom OF_HEAP = new HeapRoom(Runtime.getRuntime().maxMemory());

  /** As the body, as its strings, and as the records that are made of them. */
  private static final int COPIES_OF_A_CHANGE = 3;

  /** An attribute is two values. While its commit is applied, it has copies in several maps. */
  private static final int CHANGE_VALUE_BYTES = 224;

  final long heapBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final Map<ChangeLease, Long> changes = new HashMap<>();
  private volatile long catalogBytes;
  private volatile long stretchBytes;

  HeapRoom(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  public void setCatalogBytes(long bytes) {
    catalogBytes = bytes;
  }

  /** Never less than the gateway's budget and some streams, so that one query keeps its limit. */
  long totalBytes() {
    return Math.max(heapBytes / 16 * 7, heapBytes / 4 * 3 - catalogBytes);
  }

  long freeBytes() {
    return totalBytes() + stretchBytes - heldBytes.get();
  }

  /** What one task can wait for. Changes keep their bytes until their build has ended. */
  synchronized long mostForTask() {
    return mostForTaskAlone() - changeBytes();
  }

  long mostForTaskAlone() {
    return totalBytes() + heapBytes / 8;
  }

  /** A task that could never fit gets what it lacks from the slack, until the next call. */
  synchronized void stretchFor(long taskBytes) {
    stretchBytes = Math.max(0, taskBytes + changeBytes() - totalBytes());
  }

  private long changeBytes() {
    return changes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whoever first asks whether the bytes are free holds this object's lock for both steps. */
  void count(long bytes) {
    heldBytes.addAndGet(bytes);
  }

  synchronized boolean tryTake(long bytes) {
    boolean fits = bytes <= freeBytes();
    count(fits ? bytes : 0);
    return fits;
  }

  /**
   * What one change holds until it is committed. All but the largest share a sixteenth of the heap,
   * so that they leave room for their builds.
   */
  public final class ChangeLease implements AutoCloseable {
    /**
     * Grows to what a change of so many bytes and values of JSON takes. Throws OVERLOADED or
     * TOO_LARGE if that cannot be had.
     */
    public void reach(long jsonBytes, long values) {
      long bytes = COPIES_OF_A_CHANGE * jsonBytes + CHANGE_VALUE_BYTES * values;
      if (bytes <= MemoryBudget.SMALL_BYTES) {
        return;
      }
      if (bytes > totalBytes() - heapBytes / 16) {
        throw new SeqshardException(
            ErrorCode.TOO_LARGE,
            "This change needs more memory than a node has beside its catalog. Make it in smaller steps. Nothing was changed.");
      }
      synchronized (HeapRoom.this) {
        long more = bytes - changes.getOrDefault(this, 0L);
        long largest = Math.max(bytes, changes.isEmpty() ? 0 : Collections.max(changes.values()));
        if (changeBytes() + more - largest > heapBytes / 16 || !tryTake(more)) {
          throw new SeqshardException(
              ErrorCode.OVERLOADED,
              "Other work holds the memory that this change needs. Try again.");
        }
        changes.put(this, bytes);
      }
    }

    @Override
    public void close() {
      synchronized (HeapRoom.this) {
        count(-changes.getOrDefault(this, 0L));
        changes.remove(this);
      }
    }
  }
}
