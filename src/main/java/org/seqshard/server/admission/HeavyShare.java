package org.seqshard.server.admission;

import static org.seqshard.cluster.net.Timing.MILLI;
import static org.seqshard.cluster.net.Timing.SECOND;

/**
 * Holds this node's heavy queries, together, to a share of its cores while they slow light ones.
 * Their rows wait meanwhile, and so do the shards that send them. A thread's priority would not do:
 * virtual threads have none, and the rows come through the network thread. Thread-safe.
 */
final class HeavyShare {
  private static final int PARTS_OF_A_CORE = 4;

  /** Light queries that take longer than this on average are being slowed. */
  private static final long SLOWED_NANOS = 10 * MILLI;

  /** A longer stretch was mostly spent waiting. */
  private static final long LONGEST_STRETCH_NANOS = 20 * MILLI;

  private static final int QUERIES_REMEMBERED = 8;

  private final int cores;
  private long lightNanos;
  private long lightEndedNanos;
  private long freeNanos;

  HeavyShare(int cores, long now) {
    this.cores = cores;
    this.lightEndedNanos = now;
    this.freeNanos = now;
  }

  synchronized void lightEnded(long tookNanos, long now) {
    lightNanos += (tookNanos - lightNanos) / QUERIES_REMEMBERED;
    lightEndedNanos = now;
  }

  /** How long a heavy query is to rest, now that it has run since that time. */
  synchronized long restNanos(long sinceNanos, long now) {
    if (lightNanos < SLOWED_NANOS || now - lightEndedNanos > SECOND) {
      return 0;
    }
    long stretch = Math.min(now - sinceNanos, LONGEST_STRETCH_NANOS);
    long rest = Math.max(-stretch, freeNanos - now) + stretch * PARTS_OF_A_CORE / cores;
    freeNanos = now + rest;
    return Math.max(0, rest);
  }
}
