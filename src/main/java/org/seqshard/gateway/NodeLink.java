package org.seqshard.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.net.Peers;
import org.seqshard.wire.RelayGrpc;
import org.seqshard.wire.ShardGrpc;

/**
 * What this gateway has heard from one node. A node answers pings on its network thread, so a ping
 * tells a node that is working hard from one that is paused or cut off. Thread-safe.
 */
final class NodeLink {
  /** A ping unanswered for this many times the patience makes a node suspect. */
  private static final int SILENCE = 3;

  /** After this much silence the connection is given up, since TCP may be backing off. */
  private static final long GIVE_UP_NANOS = SECONDS.toNanos(2);

  /** Cold nodes that all connect at once need seconds, and starting again only adds to that. */
  private static final long GIVE_UP_NEW_NANOS = SECONDS.toNanos(10);

  private static final long PING_GAP_NANOS = MILLISECONDS.toNanos(100);

  /** A node that was slow and is then avoided gets another try after a few of these. */
  private static final double FORGET_NANOS = SECONDS.toNanos(2);

  private final String name;
  private final Peers peers;
  private final UsualDelay usual;
  private final BooleanSupplier upInCatalog;
  private final Pipe.@Nullable Opener ownShard;
  private volatile @Nullable Pipe shardPipe;
  private @Nullable Pipe relayPipe;
  private volatile long pingedNanos = System.nanoTime() - PING_GAP_NANOS;
  private volatile boolean pinging;
  private volatile boolean unreachable;
  private volatile boolean everHeard;
  private volatile long lastDelayNanos;
  private volatile long delayedNanos = System.nanoTime();

  /** The link to the gateway's own node gets its shard service, and calls that with no socket. */
  NodeLink(
      String name,
      Peers peers,
      UsualDelay usual,
      BooleanSupplier upInCatalog,
      Pipe.@Nullable Opener ownShard) {
    this.name = name;
    this.peers = peers;
    this.usual = usual;
    this.upInCatalog = upInCatalog;
    this.ownShard = ownShard;
  }

  boolean isOwn() {
    return ownShard != null;
  }

  synchronized Pipe shardPipe() {
    Pipe pipe = shardPipe;
    if (pipe == null || pipe.broken()) {
      pipe =
          new Pipe(
              this, ownShard != null ? ownShard : ShardGrpc.newStub(peers.channel(name))::read);
      shardPipe = pipe;
    }
    return pipe;
  }

  synchronized Pipe relayPipe() {
    if (relayPipe == null || relayPipe.broken()) {
      relayPipe = new Pipe(this, RelayGrpc.newStub(peers.channel(name))::gather);
    }
    return relayPipe;
  }

  /** Whether the first call is under way, to a node that has neither answered nor failed. */
  boolean connecting() {
    return shardPipe != null && !everHeard && !unreachable && upInCatalog();
  }

  boolean upInCatalog() {
    return upInCatalog.getAsBoolean();
  }

  /** The calls from this gateway that the node has yet to finish. */
  int openCalls() {
    Pipe pipe = shardPipe;
    return pipe == null ? 0 : pipe.openCalls();
  }

  /** How much longer than their work its calls have taken lately. */
  long delayNanos(long now) {
    return (long) (lastDelayNanos * Math.exp(Math.min(0, delayedNanos - now) / FORGET_NANOS));
  }

  /** A race between two of these loses one sample, which does no harm. */
  void delayed(long nanos, long now) {
    lastDelayNanos = (3 * delayNanos(now) + Math.max(0, nanos)) / 4;
    delayedNanos = now;
    if (!isOwn()) {
      usual.add(nanos);
    }
  }

  long patienceNanos() {
    return usual.patienceNanos();
  }

  void heard() {
    everHeard = true;
    pinging = false;
    unreachable = false;
  }

  void failed() {
    unreachable = true;
    pinging = false;
  }

  /** Whether the node seems gone. Asking keeps pings going, so a node that returns is noticed. */
  boolean suspect(long now) {
    if (hopeless(now)) {
      giveUp(now);
    }
    if (unreachable) {
      ping(now);
      return true;
    }
    return pinging && now - pingedNanos > SILENCE * patienceNanos();
  }

  private boolean hopeless(long now) {
    return pinging && now - pingedNanos > (everHeard ? GIVE_UP_NANOS : GIVE_UP_NEW_NANOS);
  }

  private synchronized void giveUp(long now) {
    if (hopeless(now)) {
      failed();
      Stream.of(shardPipe, relayPipe).filter(Objects::nonNull).forEach(Pipe::abandon);
      peers.reconnect(name);
    }
  }

  /** Asks for a sign of life, unless one was asked for a moment ago. */
  void ping(long now) {
    if (!pinging && now - pingedNanos >= PING_GAP_NANOS) {
      pingedNanos = now;
      pinging = true;
      Pipe pipe = shardPipe();
      pipe.ping();
      if (pipe.broken()) {
        failed();
      }
    }
  }
}
