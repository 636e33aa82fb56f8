package org.seqshard.server.http;

import io.helidon.common.socket.SocketOptions;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.nio.channels.SocketChannel;

/** Builds socket options that apply their read timeout, which Helidon's server leaves unused. */
final class TimedReads extends SocketOptions.BuilderBase<TimedReads, SocketOptions> {
  @Override
  public SocketOptions buildPrototype() {
    preBuildPrototype();
    return new SocketOptionsImpl(this) {
      @Override
      public void configureSocket(SocketChannel channel) {
        super.configureSocket(channel);
        try {
          channel.socket().setSoTimeout(Math.toIntExact(readTimeout().toMillis()));
        } catch (SocketException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }
}
