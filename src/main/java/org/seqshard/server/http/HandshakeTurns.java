package org.seqshard.server.http;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * The order in which new connections are let in. Addresses take turns, so that one machine's flood
 * holds up no other. An address's newest connection goes first, since its client is the likeliest
 * to be still waiting, and the least likely to belong to a burst. But every fourth turn goes to its
 * oldest, so that no flood which follows a connection can bury it. Thread-safe.
 */
final class HandshakeTurns {
  private static final int OLDEST_EVERY = 4;

  private final SequencedMap<InetAddress, Line> waiting = new LinkedHashMap<>();
  private int free;

  private static final class Line {
    final Deque<CompletableFuture<Void>> turns = new ArrayDeque<>();
    private int served;

    CompletableFuture<Void> next() {
      return ++served % OLDEST_EVERY == 0 ? turns.removeFirst() : turns.removeLast();
    }
  }

  HandshakeTurns(int turns) {
    free = turns;
  }

  /** Completes with a turn, which must then be {@link #pass passed on}. */
  synchronized CompletableFuture<Void> ask(InetAddress client) {
    var turn = new CompletableFuture<Void>();
    if (free > 0) {
      free--;
      turn.complete(null);
    } else {
      waiting.computeIfAbsent(client, _ -> new Line()).turns.add(turn);
    }
    return turn;
  }

  /** Leaves the line, or passes the turn on if it has come meanwhile. */
  @SuppressWarnings("UndefinedEquals") // A turn is equal only to itself.
  synchronized void giveUp(InetAddress client, CompletableFuture<Void> turn) {
    Line line = waiting.get(client);
    if (line == null || !line.turns.remove(turn)) {
      pass();
    } else if (line.turns.isEmpty()) {
      waiting.remove(client);
    }
  }

  synchronized void pass() {
    var next = waiting.pollFirstEntry();
    if (next == null) {
      free++;
      return;
    }
    next.getValue().next().complete(null);
    if (!next.getValue().turns.isEmpty()) {
      waiting.putLast(next.getKey(), next.getValue());
    }
  }
}
