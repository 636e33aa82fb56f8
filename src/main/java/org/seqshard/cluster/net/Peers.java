package org.seqshard.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.grpc.Channel;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** One connection to each node that is called, made on first use. Thread-safe. */
public class Peers implements AutoCloseable {
  private static final long RECONNECT_NANOS = MILLISECONDS.toNanos(100);
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;

  /** As long as Netty gives TLS. */
  private static final Duration HANDSHAKE_LIMIT = Duration.ofSeconds(10);

  private static final int LOOKS_PER_LIMIT = 5;

  /** The least that gRPC allows. */
  private static final int KEEP_ALIVE_SECONDS = 10;

  private static final Executor NAME_LOOK_UPS = Thread::startVirtualThread;

  private final Security security;
  private final Map<String, Connection> connections = new ConcurrentHashMap<>();

  private final ScheduledFuture<?> watch;

  private record Connection(
      ManagedChannel channel, AtomicLong triedNanos, AtomicInteger looksConnecting) {}

  public Peers(Security security) {
    this(security, HANDSHAKE_LIMIT);
  }

  Peers(Security security, Duration handshakeLimit) {
    this.security = security;
    long step = handshakeLimit.toNanos() / LOOKS_PER_LIMIT;
    this.watch =
        NetworkThreads.GROUP.scheduleWithFixedDelay(
            this::restartStalledHandshakes, step, step, NANOSECONDS);
  }

  /**
   * gRPC waits for a server's first frame with no time limit and sends nothing meanwhile. If that
   * server loses power just then, no reset ever comes, and every call to it waits for ever.
   */
  private void restartStalledHandshakes() {
    for (Connection connection : connections.values()) {
      if (connection.channel().getState(false) != ConnectivityState.CONNECTING) {
        connection.looksConnecting().set(0);
      } else if (connection.looksConnecting().incrementAndGet() > LOOKS_PER_LIMIT) {
        connection.looksConnecting().set(0);
        connection.channel().enterIdle();
      }
    }
  }

  /**
   * The channel to a node, whose name is its host:port. Ask again for each call rather than keep
   * it: asking is what tries a broken connection again, where gRPC would back off for minutes.
   */
  public Channel channel(String node) {
    Connection connection = connections.computeIfAbsent(node, this::connect);
    if (connection.channel().getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      long now = System.nanoTime();
      long tried = connection.triedNanos().get();
      if (now - tried > RECONNECT_NANOS && connection.triedNanos().compareAndSet(tried, now)) {
        connection.channel().enterIdle();
      }
    }
    return connection.channel();
  }

  /**
   * Gives later calls a new connection. After a partition, TCP can take as long again to revive the
   * old one.
   */
  public void reconnect(String node) {
    Connection connection = connections.get(node);
    if (connection != null && isConnected(node)) {
      connection.channel().enterIdle();
    }
  }

  public boolean isConnected(String node) {
    Connection connection = connections.get(node);
    return connection != null && connection.channel().getState(false) == ConnectivityState.READY;
  }

  private Connection connect(String node) {
    var address = HostAndPort.fromString(node);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(
                address.getHost(), address.getPort(), security.channelCredentials())
            .overrideAuthority(Security.NODE_NAME)
            .channelType(NioSocketChannel.class)
            .eventLoopGroup(NetworkThreads.GROUP)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .directExecutor()
            .offloadExecutor(NAME_LOOK_UPS)
            .proxyDetector(_ -> null)
            .disableRetry()
            .disableServiceConfigLookUp()
            .keepAliveTime(KEEP_ALIVE_SECONDS, SECONDS)
            .keepAliveTimeout(KEEP_ALIVE_SECONDS, SECONDS)
            .maxInboundMessageSize(RpcServer.MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(RpcServer.MAX_METADATA_BYTES)
            .intercept(new IdleRace(), new Protocol())
            .build();
    return new Connection(channel, new AtomicLong(System.nanoTime()), new AtomicInteger());
  }

  @Override
  public void close() {
    watch.cancel(false);
    connections.values().forEach(connection -> connection.channel().shutdownNow());
  }
}
