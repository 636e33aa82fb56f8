package org.seqshard.query.shard;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.seqshard.common.Cancellation;

/**
 * The turns at which heavy work runs, one a core, so that light work meets at most one piece of it
 * there. The lowest rank goes first. Thread-safe.
 */
final class HeavyLane {
  private record Waiter(long rank, CompletableFuture<Boolean> served) {}

  private final Queue<Waiter> waiting = new PriorityQueue<>(Comparator.comparingLong(Waiter::rank));
  private int free;

  HeavyLane(int turns) {
    this.free = turns;
  }

  synchronized int freeTurns() {
    return free;
  }

  synchronized boolean hasWaiterBefore(long rank) {
    Waiter first = waiting.peek();
    return first != null && first.rank < rank;
  }

  synchronized long waitersBefore(long rank) {
    return waiting.isEmpty()
        ? 0
        : waiting.stream().filter(waiter -> waiter.rank < rank && !waiter.served.isDone()).count();
  }

  /** Waits for a turn, which the caller must {@link #leave}. False if it is cancelled first. */
  boolean enter(long rank, Cancellation cancellation) {
    var waiter = new Waiter(rank, new CompletableFuture<>());
    synchronized (this) {
      if (free > 0) {
        free--;
        return true;
      }
      waiting.add(waiter);
    }
    cancellation.onCancel(() -> waiter.served.complete(false));
    return waiter.served.join();
  }

  synchronized void leave() {
    for (Waiter next = waiting.poll(); next != null; next = waiting.poll()) {
      if (next.served.complete(true)) {
        return;
      }
    }
    free++;
  }
}
