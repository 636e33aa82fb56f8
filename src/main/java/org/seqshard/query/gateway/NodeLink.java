package org.seqshard.query.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.StallClock;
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

  /** What all links of one gateway share. */
  record Shared(Peers peers, UsualDelay usual, Handshakes handshakes) {
    Shared(Peers peers) {
      this(peers, new UsualDelay(), new Handshakes());
    }
  }

  private final String name;
  private final Peers peers;
  private final UsualDelay usual;
  private final Handshakes handshakes;
  private final BooleanSupplier upInCatalog;
  private final Pipe.@Nullable Opener ownShard;
  private volatile @Nullable Pipe shardPipe;
  private @Nullable Pipe relayPipe;
  private volatile long pingedNanos = listened(System.nanoTime()) - PING_GAP_NANOS;
  private volatile boolean pinging;
  private volatile boolean unreachable;
  private volatile long lastDelayNanos;
  private volatile long delayedNanos = System.nanoTime();

  /** The link to the gateway's own node gets its shard service, and calls that with no socket. */
  NodeLink(
      String name, Shared shared, BooleanSupplier upInCatalog, Pipe.@Nullable Opener ownShard) {
    this.name = name;
    this.peers = shared.peers;
    this.usual = shared.usual;
    this.handshakes = shared.handshakes;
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
      // The first call may be a long one, and only an answer shows that the handshake is over.
      pipe.ping();
    }
    return pipe;
  }

  synchronized Pipe relayPipe() {
    if (relayPipe == null || relayPipe.broken()) {
      relayPipe = new Pipe(this, RelayGrpc.newStub(peers.channel(name))::gather);
    }
    return relayPipe;
  }

  /** Whether a call would need no handshake, nor wait for one. */
  boolean connected() {
    Pipe pipe = shardPipe;
    return isOwn() || (pipe != null && pipe.heard() && !pipe.broken());
  }

  /** Whether it has a connection, made or under way, or may begin one that a query waits for. */
  boolean callable(long now) {
    return isOwn() || hasPipe() || handshakes.hasRoom(true, listened(now));
  }

  synchronized Pipe connect(long now) {
    if (!hasPipe()) {
      handshakes.began(this, listened(now));
    }
    return shardPipe();
  }

  /** Connects ahead of need, if few handshakes are under way. */
  void connectSoon(long now) {
    if (!hasPipe() && upInCatalog() && handshakes.hasRoom(false, listened(now))) {
      ping(now);
    }
  }

  private boolean hasPipe() {
    Pipe pipe = shardPipe;
    return pipe != null && !pipe.broken();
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

  void heard(boolean first) {
    pinging = false;
    unreachable = false;
    if (first) {
      handshakes.ended(this);
    }
  }

  void failed() {
    unreachable = true;
    pinging = false;
    handshakes.ended(this);
  }

  /** Whether the node seems gone. Asking keeps pings going, so a node that returns is noticed. */
  boolean suspect(long now) {
    if (hopeless(now)) {
      giveUp(now);
    }
    if (unreachable) {
      if (hasPipe()) {
        ping(now);
      } else {
        connectSoon(now);
      }
      return true;
    }
    return silentFor(SILENCE * patienceNanos(), now);
  }

  private boolean hopeless(long now) {
    return silentFor(connected() ? GIVE_UP_NANOS : GIVE_UP_NEW_NANOS, now);
  }

  private boolean silentFor(long nanos, long now) {
    return pinging && listened(now) - pingedNanos > nanos;
  }

  private static long listened(long now) {
    return now - StallClock.nanos();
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
    if (!pinging && listened(now) - pingedNanos >= PING_GAP_NANOS) {
      pingedNanos = listened(now);
      pinging = true;
      Pipe pipe = connect(now);
      pipe.ping();
      if (pipe.broken()) {
        failed();
      }
    }
  }
}
