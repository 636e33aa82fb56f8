package org.seqshard.server.admission;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.seqshard.cluster.net.Timing;

/**
 * Places for running queries, and a bounded queue for them. Never blocks. Thread-safe.
 *
 * <p>No user can hold every place. A free place goes to the waiting user who holds the fewest, and
 * a full queue sheds the newest request of the user who has the most in it.
 *
 * <p>A burst may wait, since its queue will clear. A queue that stands, here or at the shards, is
 * overload: it adds to every answer's delay and nothing to their number. So the lane then refuses
 * on arrival whatever would wait more than briefly, first for the users who send the most.
 */
public final class Lane {
  /** A queue that has not emptied for this long stands, until nothing is refused for as long. */
  private static final long STANDING_NANOS = 2 * Timing.SECOND;

  /** All users together may fill this many times the queue that one may. */
  private static final int CROWD = 3;

  private static final int QUERIES_REMEMBERED = 16;

  private final Size size;
  private final Control control;
  private final Window window;
  private final LongSupplier clock;
  private final Map<String, Share> shares = new HashMap<>();
  private final Majority askers = new Majority();
  private int running;
  private int waiting;
  private int usersWaiting;
  private long turns;
  private long meanHeldNanos;
  private long queueSinceNanos;
  private long refusedNanos;

  /**
   * The fixed limits of a lane.
   *
   * @param backlog the wait of a user's oldest request beyond which newer ones are refused
   */
  record Size(
      String name,
      int places,
      int placesPerUser,
      int queue,
      Duration backlog,
      Duration longestWait) {}

  /**
   * How a lane meets overload.
   *
   * @param leastPlaces the narrowest {@link Window}
   * @param queueing the window's target for a query's time in the shards' queues
   * @param crowded whether requests are waiting for this node before they reach the lane
   * @param standingWait the longest expected wait in a queue that stands
   * @param alwaysTaken so many of one user's requests may run or wait however long they take
   * @param warm no queue stands while this is false, since it will clear as the code is compiled
   */
  record Control(
      int leastPlaces,
      Duration queueing,
      BooleanSupplier crowded,
      Duration standingWait,
      IntSupplier alwaysTaken,
      BooleanSupplier warm) {
    static final Control NONE =
        new Control(
            Integer.MAX_VALUE, Duration.ZERO, () -> false, Duration.ZERO, () -> 0, () -> false);
  }

  /** One request. It must be {@link #leave left}, whether or not it gets a place. */
  final class Place {
    /** Completes with true once the request may run, or with false if it is refused. */
    final CompletableFuture<Boolean> given = new CompletableFuture<>();

    private final String user;
    private long sinceNanos;

    private Place(String user, long now) {
      this.user = user;
      this.sinceNanos = now;
    }

    Size size() {
      return size;
    }

    /** With the time for which the query stood in queues at the shards. Only once. */
    void leave(long queuedNanos) {
      remove(this, queuedNanos);
    }
  }

  private static final class Share {
    final Deque<Place> queue = new ArrayDeque<>();
    int running;
    long lastTurn;

    int held() {
      return running + queue.size();
    }
  }

  Lane(Size size, Control control, LongSupplier nanoClock) {
    this.size = size;
    this.control = control;
    this.clock = nanoClock;
    long now = clock.getAsLong();
    this.window =
        new Window(
            Math.min(control.leastPlaces, size.places),
            size.places,
            control.queueing.toNanos(),
            control.crowded,
            now);
    this.refusedNanos = now - STANDING_NANOS;
  }

  synchronized Place ask(String user) {
    long now = clock.getAsLong();
    var place = new Place(user, now);
    askers.add(user);
    Share share = shares.computeIfAbsent(user, _ -> new Share());
    if (waiting == 0 && running < window.places(now) && share.running < size.placesPerUser) {
      give(share, place, now);
    } else if (isBacklogged(share, now) || isOverloaded(user, share, now)) {
      place.given.complete(false);
    } else {
      queueSinceNanos = waiting == 0 ? now : queueSinceNanos;
      usersWaiting += share.queue.isEmpty() ? 1 : 0;
      share.queue.add(place);
      waiting++;
      admitWaiting(now);
      if (waiting > size.queue) {
        Share longest =
            Collections.max(shares.values(), Comparator.comparingInt(s -> s.queue.size()));
        unqueue(longest, longest.queue.getLast()).given.complete(false);
      }
    }
    return place;
  }

  private boolean isBacklogged(Share share, long now) {
    Place oldest = share.queue.peek();
    return oldest != null
        && now - oldest.sinceNanos > size.backlog.toNanos()
        && (share.held() >= size.placesPerUser
            || heldUpTo(Math.ceilDiv(size.placesPerUser, 2)) >= size.placesPerUser);
  }

  private boolean isOverloaded(String user, Share share, long now) {
    boolean stands =
        window.isSwamped(now)
            || now - refusedNanos < STANDING_NANOS
            || (waiting > 0 && now - queueSinceNanos > STANDING_NANOS);
    if (!stands || !control.warm.getAsBoolean()) {
      return false;
    }
    long turnNanos = meanHeldNanos / Math.max(1, running);
    int alwaysTaken = control.alwaysTaken.getAsInt();
    long limit = control.standingWait.toNanos();
    long waitNanos = (share.queue.size() + 1) * turnNanos * Math.max(1, usersWaiting);
    boolean refused =
        (waitNanos > limit && share.held() >= alwaysTaken && !askers.isAnotherThan(user))
            || (waitNanos > CROWD * limit && heldUpTo(alwaysTaken) >= CROWD * alwaysTaken);
    refusedNanos = refused ? now : refusedNanos;
    return refused;
  }

  /** Counts only so many requests of each user, so that one's backlog refuses nobody else. */
  private int heldUpTo(int most) {
    return shares.values().stream().mapToInt(share -> Math.min(most, share.held())).sum();
  }

  private synchronized void remove(Place place, long queuedNanos) {
    Share share = shares.get(place.user);
    if (share == null) {
      return;
    }
    if (place.given.complete(false)) {
      unqueue(share, place);
    } else if (place.given.join()) {
      long now = clock.getAsLong();
      meanHeldNanos += (now - place.sinceNanos - meanHeldNanos) / QUERIES_REMEMBERED;
      window.ended(place.sinceNanos, queuedNanos, running, now);
      share.running--;
      running--;
      admitWaiting(now);
    }
    if (share.running == 0 && share.queue.isEmpty()) {
      shares.remove(place.user);
    }
  }

  private Place unqueue(Share share, Place place) {
    share.queue.remove(place);
    waiting--;
    usersWaiting -= share.queue.isEmpty() ? 1 : 0;
    return place;
  }

  private void admitWaiting(long now) {
    while (waiting > 0 && running < window.places(now)) {
      Share next =
          shares.values().stream()
              .filter(share -> !share.queue.isEmpty() && share.running < size.placesPerUser)
              .min(
                  Comparator.<Share>comparingInt(s -> s.running).thenComparingLong(s -> s.lastTurn))
              .orElse(null);
      if (next == null) {
        return;
      }
      give(next, unqueue(next, next.queue.getFirst()), now);
    }
  }

  private void give(Share share, Place place, long now) {
    share.running++;
    share.lastTurn = ++turns;
    running++;
    place.sinceNanos = now;
    place.given.complete(true);
  }

  /** Whether another user sends most of the requests. */
  synchronized boolean isMostlyAnothers(String user) {
    return askers.isAnotherThan(user);
  }

  public String name() {
    return size.name;
  }

  /** As many as its window allows now. */
  public synchronized int places() {
    return window.places(clock.getAsLong());
  }

  public synchronized int running() {
    return running;
  }

  public synchronized int waiting() {
    return waiting;
  }
}
