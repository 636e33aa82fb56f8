package org.seqshard.cluster.net;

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

  private final LongSupplier clock;

  /** When it last had the news with so many hops left, or 0 for never. */
  private final AtomicLongArray heardNanos = new AtomicLongArray(HOPS + 1);

  public Crowding(LongSupplier nanoClock) {
    this.clock = nanoClock;
  }

  /** This node is crowded now. */
  public void note() {
    hear(HOPS + 1);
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
