package org.seqshard.query.gateway;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.net.Network;
import org.seqshard.cluster.net.Peer;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.MemoryBudget;
import org.seqshard.wire.PartialSumGrpc;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardGrpc;
import org.seqshard.wire.ShardRequest;

/**
 * This gateway's streams to one node. What they show goes to the node's {@link Peer}. Thread-safe.
 */
final class NodeLink implements Peer.Line {
  /**
   * What all links of one gateway share.
   *
   * @param memory pays for what is on its way to and from the shards
   * @param renew adds to a route the replicas that its range has gained since
   */
  record Shared(
      Network network,
      Handshakes handshakes,
      HedgeBudget hedges,
      MemoryBudget memory,
      UnaryOperator<Route> renew) {
    Shared(Network network) {
      this(network, MemoryBudget.OF_HEAP, route -> route);
    }

    Shared(Network network, MemoryBudget memory, UnaryOperator<Route> renew) {
      this(network, new Handshakes(), new HedgeBudget(network.health().usual()), memory, renew);
    }

    MemoryBudget.Lease lease() {
      return memory.new Lease("Asking the shards");
    }
  }

  /** How long it counts against a node that it ran slowly. */
  private static final long SLOWNESS_MEMORY_NANOS = 30 * Timing.SECOND;

  private record Slowness(double times, long atNanos) {}

  private final Network network;
  private final Peer peer;
  private final Handshakes handshakes;
  private final BooleanSupplier upInCatalog;
  private final Pipe.@Nullable Opener ownShard;
  private volatile @Nullable Pipe shardPipe;
  private @Nullable Pipe sumPipe;
  private volatile @Nullable Slowness slowness;

  /** The link to the gateway's own node gets its shard service, and calls that with no socket. */
  NodeLink(
      String name, Shared shared, BooleanSupplier upInCatalog, Pipe.@Nullable Opener ownShard) {
    this.network = shared.network;
    this.peer = network.health().of(name);
    this.handshakes = shared.handshakes;
    this.upInCatalog = upInCatalog;
    this.ownShard = ownShard;
  }

  Peer peer() {
    return peer;
  }

  Network network() {
    return network;
  }

  boolean isOwn() {
    return ownShard != null;
  }

  /** See {@link Pipe.Opener#readAtOnce}. */
  List<ShardAnswer> readAtOnce(ShardRequest request) {
    return ownShard == null ? List.of() : ownShard.readAtOnce(request);
  }

  synchronized Pipe shardPipe() {
    Pipe pipe = shardPipe;
    if (pipe == null || pipe.broken()) {
      pipe =
          new Pipe(
              this,
              ownShard != null ? ownShard : ShardGrpc.newStub(network.channel(peer.name()))::read);
      shardPipe = pipe;
      peer.use(this);
      // The first call may be a long one, and only an answer shows that the handshake is over.
      pipe.ping();
    }
    return pipe;
  }

  synchronized Pipe sumPipe() {
    if (sumPipe == null || sumPipe.broken()) {
      sumPipe = new Pipe(this, PartialSumGrpc.newStub(network.channel(peer.name()))::gather);
    }
    return sumPipe;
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

  /** Connects ahead of need, if few handshakes are under way. Returns whether it began to. */
  boolean connectSoon(long now) {
    if (!hasPipe()
        && upInCatalog()
        && peer.mayBeMet(now)
        && handshakes.hasRoom(false, listened(now))) {
      peer.use(this);
      peer.ping(now);
      return true;
    }
    return false;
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
    return peer.delayNanos(now);
  }

  void delayed(long nanos, long now) {
    peer.delayed(nanos, now);
    if (!isOwn()) {
      network.health().usual().add(nanos);
    }
  }

  /** The node says that its work takes so many times its CPU time. */
  void ranAt(double times, long now) {
    slowness = new Slowness(times, now);
  }

  /** What it last said of that. It fades to 1, so that the node is tried again. */
  double slowness(long now) {
    Slowness last = slowness;
    return last == null
        ? 1
        : 1
            + (last.times - 1)
                * Math.exp((double) Math.min(0, last.atNanos - now) / SLOWNESS_MEMORY_NANOS);
  }

  void heard(boolean first) {
    peer.heard();
    if (first) {
      peer.opened();
      handshakes.ended(this);
    }
  }

  void failed() {
    peer.failed();
    handshakes.ended(this);
  }

  /** Whether the node seems gone. Asking keeps pings going, so a node that returns is noticed. */
  boolean suspect(long now) {
    boolean suspect = peer.isSuspect(now);
    if (peer.hasFailed()) {
      if (hasPipe()) {
        peer.ping(now);
      } else {
        connectSoon(now);
      }
    }
    return suspect;
  }

  private long listened(long now) {
    return network.clock().listened(now);
  }

  @Override
  public boolean isOpen() {
    return connected();
  }

  @Override
  public void ping() {
    boolean opens = !hasPipe();
    Pipe pipe = connect(network.clock().nanos());
    if (!opens) {
      pipe.ping();
    }
    if (pipe.broken()) {
      failed();
    }
  }

  @Override
  public synchronized void abandon() {
    handshakes.ended(this);
    Stream.of(shardPipe, sumPipe).filter(Objects::nonNull).forEach(Pipe::abandon);
  }
}
