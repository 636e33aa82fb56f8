package org.seqshard.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.helidon.common.buffers.DataReader;
import io.helidon.common.buffers.DataWriter;
import io.helidon.common.socket.HelidonSocket;
import io.helidon.common.socket.PeerInfo;
import io.helidon.webserver.ConnectionContext;
import io.helidon.webserver.ListenerContext;
import io.helidon.webserver.Router;
import io.helidon.webserver.ServerConnectionException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.security.Principal;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A connection that can tell when its client has gone. Helidon notices that only on a write, and a
 * count over a huge repeat writes nothing until it ends. So a request that takes long reads ahead
 * on another thread, and whatever that read gets is handed to Helidon as the next request.
 */
final class ClientConnection implements ConnectionContext {
  private static final ThreadLocal<ClientConnection> CURRENT = new ThreadLocal<>();

  /** Helidon holds a whole chunk of a chunked body in memory, however long the client makes it. */
  private static final int LARGEST_CHUNK_BYTES = 32 << 20;

  private final ConnectionContext helidon;
  private final PeerInfo remote;
  private final DataReader reader = DataReader.create(this::read);
  private @Nullable CompletableFuture<byte @Nullable []> readAhead;
  private volatile CountDownLatch readAheadBegun = new CountDownLatch(0);
  private boolean fresh = true;
  private boolean http10;
  private boolean ended;
  private long reads;

  /** Clients have no certificates, and Helidon would learn so by an exception in each request. */
  private record Remote(SocketAddress address, String host, int port) implements PeerInfo {
    @Override
    public Optional<Principal> tlsPrincipal() {
      return Optional.empty();
    }

    @Override
    public Optional<Certificate[]> tlsCertificates() {
      return Optional.empty();
    }
  }

  ClientConnection(ConnectionContext helidon) {
    this.helidon = helidon;
    PeerInfo peer = helidon.remotePeer();
    this.remote = new Remote(peer.address(), peer.host(), peer.port());
  }

  /** Called on the thread that then runs each of the connection's requests. */
  void bindToThisThread() {
    CURRENT.set(this);
  }

  static ClientConnection ofThisThread() {
    return CURRENT.get();
  }

  boolean isHttp10() {
    return http10;
  }

  /** Runs the action if the client hangs up. Only for a request whose body has been read. */
  synchronized void onHangUp(Runnable action) {
    if (readAhead == null) {
      var begun = new CountDownLatch(1);
      readAheadBegun = begun;
      readAhead =
          CompletableFuture.supplyAsync(() -> awaitBytes(begun), Thread::startVirtualThread);
    }
    var _ =
        readAhead.thenAccept(
            bytes -> {
              if (bytes == null) {
                action.run();
              }
            });
  }

  /** A node that has just woken is so busy that the reading thread may wait long for its turn. */
  void awaitReadAhead() {
    Uninterruptibles.awaitUninterruptibly(readAheadBegun);
  }

  /**
   * Reads until the client hangs up. Closing on unread bytes would destroy the reply on its way.
   */
  void discard(long limitBytes) {
    long left = limitBytes;
    for (byte[] bytes = read(); bytes != null && left > 0; bytes = read()) {
      left -= bytes.length;
    }
  }

  private byte @Nullable [] awaitBytes(CountDownLatch begun) {
    begun.countDown();
    while (true) {
      try {
        return serverSocket().get();
      } catch (UncheckedIOException e) {
        if (!(e.getCause() instanceof SocketTimeoutException)) {
          return null;
        }
      }
    }
  }

  private synchronized @Nullable CompletableFuture<byte @Nullable []> takeReadAhead() {
    var taken = readAhead;
    readAhead = null;
    return taken;
  }

  private byte @Nullable [] read() {
    if (fresh) {
      fresh = false;
      // Helidon has already read some bytes to tell the protocol.
      DataReader first = helidon.dataReader();
      first.ensureAvailable();
      byte[] bytes = first.readBytes(first.available());
      byte[] upgraded = Http10.upgraded(bytes);
      http10 = upgraded != null;
      return upgraded != null ? upgraded : bytes;
    }
    if (ended || (++reads % 256 == 0 && reader.available() > LARGEST_CHUNK_BYTES)) {
      return null;
    }
    try {
      var ahead = takeReadAhead();
      Duration silence = listenerContext().config().connectionOptions().readTimeout();
      return ahead == null
          ? serverSocket().get()
          : ahead.get(silence.toNanos(), TimeUnit.NANOSECONDS);
    } catch (UncheckedIOException
        | InterruptedException
        | ExecutionException
        | TimeoutException e) {
      ended = true;
      throw new ServerConnectionException("The connection ended.", e);
    }
  }

  @Override
  public DataReader dataReader() {
    return reader;
  }

  @Override
  public DataWriter dataWriter() {
    return helidon.dataWriter();
  }

  @Override
  public HelidonSocket serverSocket() {
    return helidon.serverSocket();
  }

  @Override
  public ListenerContext listenerContext() {
    return helidon.listenerContext();
  }

  @Override
  public ExecutorService executor() {
    return helidon.executor();
  }

  @Override
  public Router router() {
    return helidon.router();
  }

  @Override
  public PeerInfo remotePeer() {
    return remote;
  }

  @Override
  public PeerInfo localPeer() {
    return helidon.localPeer();
  }

  @Override
  public boolean isSecure() {
    return helidon.isSecure();
  }

  @Override
  public String socketId() {
    return helidon.socketId();
  }

  @Override
  public String childSocketId() {
    return helidon.childSocketId();
  }
}
