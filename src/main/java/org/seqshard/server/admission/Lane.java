package org.seqshard.server.admission;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * A fixed number of places for running queries, and a bounded queue for them. Thread-safe.
 *
 * <p>No user can hold every place. A free place goes to the waiting user who holds the fewest, and
 * a full queue sheds the newest request of the user who has the most in it. A user whose oldest
 * request has waited long is sending more than the node can do, and is refused at once: more
 * waiting would add to every answer's delay and nothing to their number.
 */
public final class Lane {
  private final Size size;
  private final LongSupplier nanoClock;
  private final Map<String, Share> shares = new HashMap<>();
  private int running;
  private int waiting;
  private long turns;

  /**
   * The limits of a lane.
   *
   * @param backlog the wait of a user's oldest request beyond which newer ones are refused
   */
  public record Size(
      String name,
      int places,
      int placesPerUser,
      int queue,
      Duration backlog,
      Duration longestWait) {}

  private record Waiter(CompletableFuture<Boolean> admitted, long sinceNanos) {}

  private static final class Share {
    final Deque<Waiter> queue = new ArrayDeque<>();
    int running;
    long lastTurn;
  }

  public Lane(Size size) {
    this(size, System::nanoTime);
  }

  Lane(Size size, LongSupplier nanoClock) {
    this.size = size;
    this.nanoClock = nanoClock;
  }

  /** Waits for a place, which the caller must {@link #leave}. Throws OVERLOADED if none comes. */
  public void enter(String user, Cancellation cancellation) {
    CompletableFuture<Boolean> admitted = ask(user);
    boolean queued = !admitted.isDone();
    if (queued) {
      cancellation.onCancel(() -> admitted.complete(false));
      var _ = admitted.completeOnTimeout(false, size.longestWait.toMillis(), TimeUnit.MILLISECONDS);
    }
    if (!admitted.join()) {
      if (queued) {
        dropAbandoned(user);
      }
      cancellation.check();
      throw new SeqshardException(
          ErrorCode.OVERLOADED,
          "This node has no room for another %s query. Try again shortly, or on another node."
              .formatted(size.name));
    }
  }

  /** Completes with true once the user has a place, or with false if the request is shed. */
  synchronized CompletableFuture<Boolean> ask(String user) {
    var admitted = new CompletableFuture<Boolean>();
    Share share = shares.computeIfAbsent(user, _ -> new Share());
    if (waiting == 0 && running < size.places && share.running < size.placesPerUser) {
      give(share, admitted);
      return admitted;
    }
    long now = nanoClock.getAsLong();
    Waiter oldest = share.queue.peek();
    if (oldest != null && now - oldest.sinceNanos > size.backlog.toNanos()) {
      admitted.complete(false);
      return admitted;
    }
    share.queue.add(new Waiter(admitted, now));
    waiting++;
    admitWaiting();
    if (waiting > size.queue) {
      Share longest =
          Collections.max(shares.values(), Comparator.comparingInt(s -> s.queue.size()));
      longest.queue.removeLast().admitted.complete(false);
      waiting--;
    }
    return admitted;
  }

  public synchronized void leave(String user) {
    Share share = shares.get(user);
    if (share == null || share.running == 0) {
      throw new IllegalStateException(user + " has no place in the " + size.name + " lane");
    }
    share.running--;
    running--;
    admitWaiting();
    forgetIfIdle(user, share);
  }

  private synchronized void dropAbandoned(String user) {
    Share share = shares.get(user);
    if (share != null) {
      int before = share.queue.size();
      share.queue.removeIf(waiter -> waiter.admitted.isDone());
      waiting -= before - share.queue.size();
      forgetIfIdle(user, share);
    }
  }

  private void forgetIfIdle(String user, Share share) {
    if (share.running == 0 && share.queue.isEmpty()) {
      shares.remove(user);
    }
  }

  private void admitWaiting() {
    while (waiting > 0 && running < size.places) {
      Share next =
          shares.values().stream()
              .filter(share -> !share.queue.isEmpty() && share.running < size.placesPerUser)
              .min(
                  Comparator.<Share>comparingInt(s -> s.running).thenComparingLong(s -> s.lastTurn))
              .orElse(null);
      if (next == null) {
        return;
      }
      waiting--;
      give(next, next.queue.removeFirst().admitted);
    }
  }

  private void give(Share share, CompletableFuture<Boolean> admitted) {
    if (admitted.complete(true)) {
      share.running++;
      share.lastTurn = ++turns;
      running++;
    }
  }

  public String name() {
    return size.name;
  }

  public synchronized int running() {
    return running;
  }

  public synchronized int waiting() {
    return waiting;
  }
}
