package org.seqshard.query.gateway;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.MemoryBudget;
import org.seqshard.wire.PackedRows;

/**
 * Takes events from network threads to the one thread that runs a scatter. A reply is charged from
 * its arrival until the thread comes for the next event, and is dropped if it cannot be.
 */
final class Inbox {
  /** A larger reply does not wait for the others. */
  private static final int PATIENT_BYTES = 128 << 10;

  private final Queue<Call.Event> events = new ConcurrentLinkedQueue<>();
  private final AtomicInteger endsToWake = new AtomicInteger();
  private final MemoryBudget.Lease memory;
  private volatile @Nullable Runnable wake;
  private volatile boolean takesAll;
  private long bytesInHand;

  Inbox(MemoryBudget.Lease memory) {
    this.memory = memory;
  }

  /** The action is run after each later event, until it is replaced. */
  void onEvent(@Nullable Runnable action) {
    wake = action;
  }

  /** Puts off the action for calls that end well, until so many have. */
  void sleepThrough(int ends) {
    endsToWake.set(ends);
  }

  /** From now on no reply is dropped, since the scatter lets only one come at a time. */
  void takeAll() {
    takesAll = true;
  }

  /** A call's last reply, which is urgent unless it is just what was asked for. */
  void addEnd(Call.Replied last, boolean urgent) {
    boolean kept = keep(last);
    events.add(new Call.Ended(last.call(), null));
    if (endsToWake.decrementAndGet() <= 0 || urgent || !kept || last.bytes() > PATIENT_BYTES) {
      wake();
    }
  }

  void add(Call.Event event) {
    if (event instanceof Call.Replied replied) {
      var _ = keep(replied);
    } else {
      events.add(event);
    }
    wake();
  }

  private boolean keep(Call.Replied replied) {
    if (takesAll) {
      memory.insist(replied.bytes());
    } else if (!memory.tryTake(replied.bytes())) {
      events.add(new Call.Dropped(memory.refusal(replied.bytes())));
      return false;
    }
    events.add(replied);
    return true;
  }

  private void wake() {
    Runnable action = wake;
    if (action != null) {
      action.run();
    }
  }

  Call.@Nullable Event poll() {
    Call.Event event = events.poll();
    long dropped = bytesInHand;
    bytesInHand = 0;
    if (event instanceof Call.Replied replied) {
      // The query may have to wait with a part of a listing, which it has unpacked by then.
      PackedRows rows = replied.reply().getRows();
      long unpacked =
          replied.reply().getMore()
              ? (long) Long.BYTES * rows.getRows() * rows.getColumnsCount()
              : 0;
      bytesInHand = replied.bytes() + unpacked;
      dropped -= unpacked;
    }
    if (dropped != 0) {
      memory.give(dropped);
    }
    return event;
  }

  /** Drops the events that wait. */
  void clear() {
    for (Call.Event event = events.poll(); event != null; event = events.poll()) {
      if (event instanceof Call.Replied replied) {
        memory.give(replied.bytes());
      }
    }
  }

  boolean isEmpty() {
    return events.isEmpty();
  }
}
