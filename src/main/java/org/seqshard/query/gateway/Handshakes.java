package org.seqshard.query.gateway;

import java.util.HashMap;
import java.util.Map;
import org.seqshard.cluster.net.Timing;

/**
 * Limits the connections that a gateway is making at once. Each costs its network thread
 * milliseconds, so without a limit slow answers draw handshakes that make all answers slower, until
 * none comes in time. Thread-safe.
 */
final class Handshakes {
  /** For connections that a query waits for. Those made ahead of need may take half. */
  static final int MOST = 8;

  private final Map<NodeLink, Long> startNanos = new HashMap<>();

  /** Both methods take the time by a clock that stands still while this process is stalled. */
  synchronized boolean hasRoom(boolean awaited, long listenedNanos) {
    startNanos.values().removeIf(start -> listenedNanos - start > Timing.HANDSHAKE_PLACE);
    return startNanos.size() < (awaited ? MOST : MOST / 2);
  }

  synchronized void began(NodeLink node, long listenedNanos) {
    startNanos.put(node, listenedNanos);
  }

  synchronized void ended(NodeLink node) {
    startNanos.remove(node);
  }
}
