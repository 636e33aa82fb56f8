package org.seqshard.cluster.net;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.wire.PresenceGrpc;
import org.seqshard.wire.Sign;

/**
 * One row of the {@link Health} table. A peer is <i>suspect</i> within tens of milliseconds, which
 * is reason to ask another node, and <i>silent</i> after seconds, which is reason to give up work.
 * Any word from it ends both. Nothing here runs by itself: asking keeps the pings going.
 *
 * <p>Times are the {@link Clock#nanos clock's}. Thread-safe without locks; a race costs a ping.
 */
public final class Peer {
  /** A stream that stays open to the peer. Pings use it, as it is cheaper and must work too. */
  public interface Line {
    boolean isOpen();

    /** The line reports the answer, or the failure. */
    void ping();

    /** Fails what waits on the stream. */
    void abandon();
  }

  private final String name;
  private final Network network;
  private final Clock clock;
  private final UsualDelay usual;
  private final Consumer<Peer> onPing;
  private final AtomicBoolean pinging = new AtomicBoolean();
  private volatile @Nullable Line line;
  private volatile long heardNanos;

  // These three are by the listening clock.
  private volatile long pingedNanos;
  private volatile long nextPingNanos;
  private volatile long unansweredNanos;

  private volatile boolean pingedWhileConnected;
  private volatile boolean failed;
  private volatile boolean doubted;
  private volatile boolean cold;
  private volatile boolean unmet;
  private volatile long nextDoubtNanos;
  private volatile long meetFromNanos;
  private volatile long warmFromNanos;
  private volatile long lastDelayNanos;
  private volatile long delayedNanos;
  private volatile long roundTripNanos = Timing.MOST_PATIENCE;

  Peer(String name, Network network, UsualDelay usual, Consumer<Peer> onPing) {
    this.name = name;
    this.network = network;
    this.clock = network.clock();
    this.usual = usual;
    this.onPing = onPing;
    long now = clock.nanos();
    heardNanos = now - Timing.SILENT;
    nextPingNanos = clock.listened(now);
    nextDoubtNanos = now;
    meetFromNanos = now;
    warmFromNanos = now;
    delayedNanos = now;
  }

  public String name() {
    return name;
  }

  public void use(Line stream) {
    line = stream;
  }

  /** Something came from it. */
  public void heard() {
    heardNanos = clock.nanos();
    pinging.set(false);
    failed = false;
    doubted = false;
  }

  /** Its connection broke, or could not be made. */
  public void failed() {
    if (!failed && !pinging.get()) {
      unansweredNanos = clock.listened();
    }
    failed = true;
    cold = true;
    pinging.set(false);
  }

  public boolean hasFailed() {
    return failed;
  }

  public boolean isSuspect(long now) {
    long waited = pingWaitNanos(now);
    if (waited > spread(pingedWhileConnected ? Timing.SILENT : Timing.HANDSHAKE)) {
      giveUp();
    }
    return failed || doubted || waited > Timing.SUSPECT_PATIENCES * usual.patienceNanos();
  }

  /**
   * For work that waits on the peer, to ask a few times a second. A handshake that is under way
   * gets its own, longer time.
   */
  public boolean isSilent(long now) {
    pingIfQuietFor(Timing.LONGEST_QUIET, now);
    return isSuspect(now)
        && (failed || (pinging.get() && pingedWhileConnected))
        && clock.listened(now) - unansweredNanos > Timing.SILENT;
  }

  /**
   * A wait that ends in a handshake. In a large cluster it is longer, and differs from node to
   * node: hundreds of handshakes at once would keep a peer that is only slow silent for good.
   */
  private long spread(long nanos) {
    return Math.max(nanos, network.health().renewalNanos());
  }

  private long pingWaitNanos(long now) {
    return pinging.get() ? clock.listened(now) - pingedNanos : 0;
  }

  private void giveUp() {
    failed();
    renew();
  }

  private void renew() {
    Line stream = line;
    if (stream != null) {
      stream.abandon();
    }
    network.reconnect(name);
  }

  /** The voters hear it again after so long that TCP's back-off would outlast a new handshake. */
  public void returned() {
    if (clock.nanos() - heardNanos > spread(Timing.SILENT)) {
      renew();
    }
  }

  /** It is a new process, whose code is not yet compiled and whose files are not yet cached. */
  public void started() {
    cold = true;
    unmet = true;
  }

  /**
   * Whether to connect ahead of need. All nodes want a new one at the same moment, so each waits a
   * random time from when it first asks.
   */
  public boolean mayBeMet(long now) {
    if (unmet) {
      unmet = false;
      meetFromNanos =
          now + network.random().nextLong(Timing.HANDSHAKE_GAP * network.health().size());
    }
    return now - meetFromNanos >= 0;
  }

  /** Its stream has brought a first answer, so it could now be given work. */
  public void opened() {
    if (cold) {
      cold = false;
      warmFromNanos = clock.nanos() + network.random().nextLong(Timing.EASE_IN);
    }
  }

  public void pingIfQuietFor(long nanos, long now) {
    if (now - heardNanos >= nanos) {
      ping(now);
    }
  }

  /** Asks for a sign of life, unless one is awaited or was asked for a moment ago. */
  public void ping(long now) {
    long listened = clock.listened(now);
    if (pinging.get() || listened - nextPingNanos < 0) {
      return;
    }
    Line stream = line;
    pingedWhileConnected = stream == null ? network.isConnected(name) : stream.isOpen();
    pingedNanos = listened;
    unansweredNanos = failed ? unansweredNanos : listened;
    long backOff = Math.min((listened - unansweredNanos) / 2, spread(Timing.LONGEST_RETRY_GAP));
    nextPingNanos = listened + Timing.RETRY_GAP + network.random().nextLong(Math.max(1, backOff));
    if (!pinging.compareAndSet(false, true)) {
      return;
    }
    if (pingedWhileConnected) {
      onPing.accept(this);
    }
    if (stream != null) {
      stream.ping();
    } else {
      call(listened);
    }
  }

  private void call(long sentNanos) {
    var stub =
        PresenceGrpc.newStub(network.channel(name))
            .withDeadline(network.deadline(Timing.HANDSHAKE));
    var _ =
        Calls.<Sign>ask(name, reply -> stub.ping(Sign.getDefaultInstance(), reply))
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    heard();
                  } else if (pinging.get() && pingedNanos == sentNanos) {
                    failed();
                  }
                });
  }

  /** Another node finds it silent. It is avoided until it answers a ping of this node's own. */
  void doubt(long now) {
    Line stream = line;
    if (stream != null && stream.isOpen() && !doubted && now - nextDoubtNanos >= 0) {
      pingIfQuietFor(Timing.RUMOUR_PATIENCES * Timing.LEAST_PATIENCE, now);
      doubted = pinging.get();
      nextDoubtNanos = doubted ? now + Timing.RUMOUR_GAP : now;
    }
  }

  /** Whether a ping is on its way that may yet make news. */
  boolean isAwaited(long now) {
    return pinging.get() && pingWaitNanos(now) < Timing.SILENT;
  }

  boolean isNews(long now) {
    return pingWaitNanos(now) > Timing.RUMOUR_PATIENCES * usual.patienceNanos();
  }

  /** How much longer than their work its calls have taken lately, or may well take. */
  public long delayNanos(long now) {
    return measuredDelayNanos(now) + (now - warmFromNanos < 0 ? Timing.COLD_DELAY : 0);
  }

  private long measuredDelayNanos(long now) {
    double age = Math.max(0, now - delayedNanos);
    return (long) (lastDelayNanos * Math.exp(-age / Timing.DELAY_MEMORY));
  }

  /** A light call took this much longer than its work. */
  public void delayed(long nanos, long now) {
    long delay = Math.max(0, nanos);
    lastDelayNanos = (3 * measuredDelayNanos(now) + delay) / 4;
    delayedNanos = now;
    roundTripNanos = Math.min(roundTripNanos, delay);
  }

  /** The part of a delay that is distance and not queueing: the least that was seen. */
  public long roundTripNanos() {
    return roundTripNanos;
  }
}
