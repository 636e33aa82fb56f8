package org.seqshard.cluster.net;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;

/** The threads that all of a process's connections share. gRPC's own would be two a core. */
final class NetworkThreads {
  private static final int MAX_THREADS = 4;

  static final EventLoopGroup GROUP =
      new MultiThreadIoEventLoopGroup(
          Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()),
          new DefaultThreadFactory("network", true),
          NioIoHandler.newFactory());

  private NetworkThreads() {}
}
