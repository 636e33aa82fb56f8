package org.seqshard.query.gateway;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Takes events from network threads to the one thread that runs a scatter. */
final class Inbox {
  private final Queue<Call.Event> events = new ConcurrentLinkedQueue<>();
  private final AtomicInteger endsToWake = new AtomicInteger();
  private volatile @Nullable Runnable wake;

  /** The action is run after each later event, until it is replaced. */
  void onEvent(@Nullable Runnable action) {
    wake = action;
  }

  /** Puts off the action for calls that end well, until so many have. */
  void sleepThrough(int ends) {
    endsToWake.set(ends);
  }

  /** A call's last reply, which is urgent unless it is just what was asked for. */
  void addEnd(Call.Replied last, boolean urgent) {
    events.add(last);
    events.add(new Call.Ended(last.call(), null));
    if (endsToWake.decrementAndGet() <= 0 || urgent) {
      wake();
    }
  }

  void add(Call.Event event) {
    events.add(event);
    wake();
  }

  private void wake() {
    Runnable action = wake;
    if (action != null) {
      action.run();
    }
  }

  Call.@Nullable Event poll() {
    return events.poll();
  }

  boolean isEmpty() {
    return events.isEmpty();
  }
}
