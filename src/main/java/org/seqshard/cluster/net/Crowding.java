package org.seqshard.cluster.net;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;

/**
 * Whether some node has too many calls of wide steps waiting. Such a step needs nearly every group
 * of nodes, and one a gateway can be too many, so all gateways must hear of it. The news rides on
 * calls and answers, for two hops, so that it ends when its cause does. Thread-safe.
 */
public final class Crowding {
  private static final long MEMORY_NANOS = 100 * Timing.MILLI;
  private static final int HOPS = 2;

  public static final int CROWD = 40;

  /** A new node's queue says that it is cold, and not that the cluster is full. */
  static final int COLD_CALLS = 300;

  private final LongSupplier clock;
  private final AtomicLong wideCalls = new AtomicLong();

  /** When it last had the news with so many hops left, or 0 for never. */
  private final AtomicLongArray heardNanos = new AtomicLongArray(HOPS + 1);

  public Crowding(LongSupplier nanoClock) {
    this.clock = nanoClock;
  }

  public void wideCallEnded() {
    wideCalls.incrementAndGet();
  }

  /** So many calls of wide steps are waiting for their first turn on this node now. */
  public void noteWaiting(long calls) {
    if (calls >= CROWD && wideCalls.get() >= COLD_CALLS) {
      hear(HOPS + 1);
    }
  }

  /** Takes what another node's {@link #tell} gave. */
  public void hear(int hops) {
    if (hops > 0) {
      heardNanos.set(Math.min(hops - 1, HOPS), clock.getAsLong());
    }
  }

  /** The hops that the news may still make; 0 if there is none to pass on. */
  public int tell() {
    return Math.max(0, hopsLeft());
  }

  public boolean isCrowded() {
    return hopsLeft() >= 0;
  }

  private int hopsLeft() {
    long now = clock.getAsLong();
    int hops = HOPS;
    while (hops >= 0 && (heardNanos.get(hops) == 0 || now - heardNanos.get(hops) >= MEMORY_NANOS)) {
      hops--;
    }
    return hops;
  }
}
