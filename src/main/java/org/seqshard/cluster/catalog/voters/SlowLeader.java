package org.seqshard.cluster.catalog.voters;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.seqshard.cluster.catalog.raft.Seat;

/**
 * Tells when a leader's own disk holds up the catalog: it commits nothing that it has not synced,
 * even if enough others have. Where all disks are slow, none is ahead. Not thread-safe.
 */
final class SlowLeader {
  /** Lost in all, to syncs that each outlast a look. */
  private static final Duration BORNE = Duration.ofSeconds(3);

  /** A wait is forgiven after this many times its length. */
  private static final int FORGIVENESS = 10;

  private long lookedNanos;
  private long behindAtIndex = -1;
  private long lostNanos;

  /** The seat that should lead instead, if any. Call it several times a second. */
  Optional<String> successor(Seat.Synced synced, long now) {
    Map<String, Long> others = synced.byFollower();
    long ahead = others.values().stream().filter(index -> index > synced.own()).count();
    boolean behind = ahead > (others.size() + 1) / 2;
    long passed = now - lookedNanos;
    lostNanos =
        behind && synced.own() == behindAtIndex
            ? lostNanos + passed
            : Math.max(0, lostNanos - Math.abs(passed) / FORGIVENESS);
    lookedNanos = now;
    behindAtIndex = behind ? synced.own() : -1;
    if (!behind || lostNanos < BORNE.toNanos()) {
      return Optional.empty();
    }
    lostNanos = 0;
    return synced.furthest();
  }
}
