package org.seqshard.server.http;

import io.helidon.common.buffers.BufferData;
import io.helidon.webserver.ConnectionContext;
import io.helidon.webserver.http1.Http1Config;
import io.helidon.webserver.http1.Http1ConnectionSelector;
import io.helidon.webserver.spi.ServerConnection;
import io.helidon.webserver.spi.ServerConnectionSelector;
import java.util.Set;
import java.util.concurrent.Semaphore;

/** Helidon's HTTP/1.1, over a {@link ClientConnection}. */
final class WatchedHttp1 implements ServerConnectionSelector {
  /** A track's contig aliases travel in its URL. */
  private static final int LONGEST_URL_BYTES = 128 << 10;

  /** With hundreds, an overload leaves the network thread and the compiler no time at all. */
  private static final int OWN_THREADS_A_CORE = 48;

  private final Semaphore spareThreads =
      new Semaphore(OWN_THREADS_A_CORE * Runtime.getRuntime().availableProcessors());

  private final Http1ConnectionSelector http1 =
      Http1ConnectionSelector.builder()
          .config(Http1Config.builder().maxPrologueLength(LONGEST_URL_BYTES).build())
          .build();

  @Override
  public int bytesToIdentifyConnection() {
    return http1.bytesToIdentifyConnection();
  }

  @Override
  public Support supports(BufferData data) {
    boolean old = Http10.upgraded(data.readBytes()) != null;
    return old ? Support.SUPPORTED : http1.supports(data.rewind());
  }

  @Override
  public Set<String> supportedApplicationProtocols() {
    return Set.of("http/1.1", "http/1.0");
  }

  @Override
  public ServerConnection connection(ConnectionContext context) {
    var client = new ClientConnection(context);
    return new OwnThread(client, http1.connection(client), spareThreads);
  }
}
