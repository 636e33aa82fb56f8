package org.seqshard.query.gateway;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Takes events from network threads to the one thread that runs a scatter. */
final class Inbox {
  private final Queue<Call.Event> events = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Runnable wake;

  /** The action is run after each later event, until it is replaced. */
  void onEvent(@Nullable Runnable action) {
    wake = action;
  }

  void add(Call.Event event) {
    events.add(event);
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
