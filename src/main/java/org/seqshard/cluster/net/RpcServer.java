package org.seqshard.cluster.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** A node's one port for other nodes. Services run on network threads: see {@link Calls}. */
public final class RpcServer implements AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 128 << 20;

  /** An error's details travel as metadata. */
  static final int MAX_METADATA_BYTES = 1 << 20;

  private static final int STOP_SECONDS = 5;

  private final Server server;

  private RpcServer(Server server) {
    this.server = server;
  }

  public static RpcServer start(
      InetSocketAddress address, Security security, List<? extends BindableService> services) {
    var builder =
        NettyServerBuilder.forAddress(address, security.serverCredentials())
            .channelType(NioServerSocketChannel.class)
            .bossEventLoopGroup(NetworkThreads.GROUP)
            .workerEventLoopGroup(NetworkThreads.GROUP)
            .directExecutor()
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(MAX_METADATA_BYTES)
            .keepAliveTime(2 * Timing.KEEP_ALIVE, NANOSECONDS)
            .permitKeepAliveTime(1, SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .intercept(new Protocol());
    builder.addService(new Pings());
    services.forEach(builder::addService);
    try {
      return new RpcServer(builder.build().start());
    } catch (IOException e) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on %s:%d. Is the port in use?"
              .formatted(address.getHostString(), address.getPort()),
          e);
    }
  }

  public int port() {
    return server.getPort();
  }

  @Override
  public void close() {
    try {
      server.shutdownNow().awaitTermination(STOP_SECONDS, SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
