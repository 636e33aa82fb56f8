package org.seqshard.cluster.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.net.HostAndPort;
import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to each node that is called, made on first use. Thread-safe. */
public class Peers implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final int LOOKS_PER_LIMIT = 5;
  private static final Executor NAME_LOOK_UPS = Thread::startVirtualThread;

  private final Security security;
  private final Health health = new Health(this);
  private final OwnDisk ownDisk = new OwnDisk();
  private final Introductions introductions = new Introductions();
  private final Map<String, Connection> connections = new ConcurrentHashMap<>();

  private final ScheduledFuture<?> watch;

  private record Connection(
      ManagedChannel channel,
      IdleRace calls,
      AtomicLong triedNanos,
      AtomicInteger looksConnecting) {}

  public Peers(Security security) {
    this(security, Duration.ofNanos(Timing.HANDSHAKE));
  }

  Peers(Security security, Duration handshakeLimit) {
    this.security = security;
    long step = handshakeLimit.toNanos() / LOOKS_PER_LIMIT;
    this.watch =
        NetworkThreads.GROUP.scheduleWithFixedDelay(this::lookAtAll, step, step, NANOSECONDS);
  }

  /** An exception would end the looks for good. */
  private void lookAtAll() {
    connections.forEach(
        (node, connection) -> {
          try {
            restartIfStalled(connection);
            wakeIfAwaited(connection);
          } catch (RuntimeException e) {
            LOG.warn("Cannot revive the connection to {}", node, e);
          }
        });
  }

  /**
   * gRPC waits for a server's first frame with no time limit and sends nothing meanwhile. If that
   * server loses power just then, no reset ever comes, and every call to it waits for ever.
   */
  private static void restartIfStalled(Connection connection) {
    if (connection.channel().getState(false) != ConnectivityState.CONNECTING) {
      connection.looksConnecting().set(0);
    } else if (connection.looksConnecting().incrementAndGet() > LOOKS_PER_LIMIT) {
      connection.looksConnecting().set(0);
      connection.channel().enterIdle();
    }
  }

  /** gRPC can queue a call just as its channel is sent idle, and then wait for the next call. */
  private static void wakeIfAwaited(Connection connection) {
    var _ = connection.channel().getState(connection.calls().isAnyUnanswered());
  }

  public Introductions introductions() {
    return introductions;
  }

  public OwnDisk ownDisk() {
    return ownDisk;
  }

  @Override
  public Clock clock() {
    return SystemClock.OF_PROCESS;
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public Health health() {
    return health;
  }

  @Override
  public Deadline deadline(long nanos) {
    return Deadline.after(nanos, NANOSECONDS);
  }

  /** Asking is what tries a broken connection again, where gRPC would back off for minutes. */
  @Override
  public Channel channel(String node) {
    Connection connection = connections.computeIfAbsent(node, this::connect);
    if (connection.channel().getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      long now = System.nanoTime();
      long tried = connection.triedNanos().get();
      if (now - tried > Timing.RETRY_GAP && connection.triedNanos().compareAndSet(tried, now)) {
        connection.channel().enterIdle();
      }
    }
    return connection.channel();
  }

  @Override
  public void reconnect(String node) {
    Connection connection = connections.get(node);
    if (connection != null && isConnected(node)) {
      connection.channel().enterIdle();
    }
  }

  @Override
  public boolean isConnected(String node) {
    Connection connection = connections.get(node);
    return connection != null && connection.channel().getState(false) == ConnectivityState.READY;
  }

  private Connection connect(String node) {
    var address = HostAndPort.fromString(node);
    var calls = new IdleRace();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(
                address.getHost(), address.getPort(), security.channelCredentials())
            .overrideAuthority(Security.NODE_NAME)
            .channelType(NioSocketChannel.class)
            .eventLoopGroup(NetworkThreads.GROUP)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) (Timing.CONNECT / Timing.MILLI))
            .directExecutor()
            .offloadExecutor(NAME_LOOK_UPS)
            .proxyDetector(_ -> null)
            .disableRetry()
            .disableServiceConfigLookUp()
            .keepAliveTime(Timing.KEEP_ALIVE, NANOSECONDS)
            .keepAliveTimeout(Timing.KEEP_ALIVE_ANSWER, NANOSECONDS)
            .maxInboundMessageSize(RpcServer.MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(RpcServer.MAX_METADATA_BYTES)
            .intercept(calls, new Protocol(), introductions)
            .build();
    return new Connection(channel, calls, new AtomicLong(System.nanoTime()), new AtomicInteger());
  }

  @Override
  public void close() {
    watch.cancel(false);
    connections.values().forEach(connection -> connection.channel().shutdownNow());
  }
}
