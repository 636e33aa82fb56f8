package org.seqshard.cluster.catalog.node;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.seqshard.cluster.net.Timing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node can be called, which its own calls do not show. The voters or relays
 * that answer it are asked to call back. Only this node sums up what came, so one of them that can
 * call nobody gets nobody taken for down. Thread-safe.
 */
final class CallBacks {
  private static final Logger LOG = LoggerFactory.getLogger(CallBacks.class);

  private static final long ASK_AFTER = 3 * Timing.SECOND;

  /** Leaves time for the slowest handshake. */
  private static final long MISSED_AFTER = ASK_AFTER + Timing.HANDSHAKE + Timing.SILENT;

  /** A peer that has not answered for so long may not have been asked, and is forgotten. */
  private static final long LONGEST_GAP = Timing.CALL.toNanos();

  private final String self;
  private final LongSupplier clock;
  private final Map<String, Answers> byPeer = new HashMap<>();
  private boolean uncallable;

  /** When a peer first and last answered, since it last called. */
  private record Answers(long firstNanos, long lastNanos) {
    boolean outlast(long nanos) {
      return lastNanos - firstNanos > nanos;
    }
  }

  CallBacks(String self, LongSupplier nanoClock) {
    this.self = self;
    this.clock = nanoClock;
  }

  synchronized void answeredBy(String peer) {
    long now = clock.getAsLong();
    forgetSilent(now);
    if (!peer.equals(self)) {
      byPeer.merge(peer, new Answers(now, now), (known, _) -> new Answers(known.firstNanos(), now));
    }
  }

  synchronized void calledBy(String peer) {
    byPeer.computeIfPresent(peer, (_, known) -> new Answers(known.lastNanos(), known.lastNanos()));
  }

  synchronized boolean isDueFrom(String peer) {
    Answers answers = byPeer.get(peer);
    return answers != null && answers.outlast(ASK_AFTER);
  }

  /** Whether most of the peers that answer, and two at least, have long failed to call back. */
  synchronized boolean isUncallable() {
    forgetSilent(clock.getAsLong());
    long missed = byPeer.values().stream().filter(peer -> peer.outlast(MISSED_AFTER)).count();
    boolean before = uncallable;
    uncallable = missed > Math.max(1, byPeer.size() / 2);
    if (uncallable && !before) {
      LOG.warn("Other nodes cannot call {}, so it counts as down. Is its peer port open?", self);
    }
    return uncallable;
  }

  private void forgetSilent(long now) {
    byPeer.values().removeIf(peer -> now - peer.lastNanos() > LONGEST_GAP);
  }
}
