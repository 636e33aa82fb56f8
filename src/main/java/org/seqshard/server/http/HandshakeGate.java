package org.seqshard.server.http;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Makes a server's TLS sockets, and lets only a few compute their handshakes at once. A thousand
 * would take the carriers from open connections and other nodes, and the core from the compiler. No
 * turn is held while a client is awaited.
 */
final class HandshakeGate extends SSLSocketFactory {
  private static final int HANDSHAKE_RECORD = 22;

  /** The fatal TLS alert {@code unexpected_message}. */
  private static final byte[] ALERT = {21, 3, 3, 0, 2, 2, 10};

  private static final int HELLO_BYTES = 4 << 10;
  private static final Duration LOOK_EVERY = Duration.ofMillis(10);

  /** Looks at a waiting connection grow this rare, since thousands may wait. */
  private static final Duration LONGEST_UNWATCHED = Duration.ofMillis(500);

  /** A client that reads nothing could hold up the reply to its hello. */
  private static final int MOST_LOOKS = 100;

  private final SSLSocketFactory sockets;
  private final HandshakeTurns turns;

  HandshakeGate(SSLSocketFactory sockets, HandshakeTurns turns) {
    this.sockets = sockets;
    this.turns = turns;
  }

  /** Helidon calls this on the connection's thread, with nothing consumed. */
  @Override
  public Socket createSocket(Socket socket, @Nullable InputStream consumed, boolean autoClose)
      throws IOException {
    int first = socket.getInputStream().read();
    if (first < 0) {
      throw new EOFException();
    }
    if (first != HANDSHAKE_RECORD) {
      // Without a turn, so that a client can always tell a crowded node from a paused one.
      socket.getOutputStream().write(ALERT);
      throw new EOFException();
    }
    ByteBuffer hello = ByteBuffer.allocate(HELLO_BYTES).put((byte) first);
    awaitTurn(socket, hello);
    var answered = new CountDownLatch(1);
    Thread.startVirtualThread(() -> passTurn(socket, answered));
    // TLS closes this when it has answered the hello and reads on.
    var read =
        new ByteArrayInputStream(hello.array(), 0, hello.position()) {
          @Override
          public void close() {
            answered.countDown();
          }
        };
    return sockets.createSocket(socket, read, autoClose);
  }

  /**
   * Throws, and holds no turn, once the client has given up. Its handshake would be wasted, and its
   * connection is one of a limited number.
   */
  private void awaitTurn(Socket socket, ByteBuffer hello) throws IOException {
    InetAddress client = socket.getInetAddress();
    CompletableFuture<Void> turn = turns.ask(client);
    var come = new CountDownLatch(1);
    var _ = turn.thenRun(come::countDown);
    try {
      Duration pause = LOOK_EVERY;
      boolean hasTurn;
      do {
        hasTurn = Uninterruptibles.awaitUninterruptibly(come, pause);
        readArrived(socket.getChannel(), hello);
        pause = Comparators.min(pause.multipliedBy(2), LONGEST_UNWATCHED);
      } while (!hasTurn);
    } catch (IOException | RuntimeException e) {
      turns.giveUp(client, turn);
      throw e;
    }
  }

  /** A hang-up shows only behind the bytes that came before it. */
  private static void readArrived(SocketChannel channel, ByteBuffer bytes) throws IOException {
    channel.configureBlocking(false);
    int count;
    do {
      count = channel.read(bytes);
    } while (count > 0);
    channel.configureBlocking(true);
    if (count < 0) {
      throw new EOFException();
    }
  }

  /** A handshake that fails shows only in its socket. */
  private void passTurn(Socket socket, CountDownLatch answered) {
    int looks = 0;
    while (!Uninterruptibles.awaitUninterruptibly(answered, LOOK_EVERY)
        && !socket.isClosed()
        && looks < MOST_LOOKS) {
      looks++;
    }
    turns.pass();
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return sockets.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return sockets.getSupportedCipherSuites();
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    return sockets.createSocket(socket, host, port, autoClose);
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return sockets.createSocket(host, port);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress from, int fromPort)
      throws IOException {
    return sockets.createSocket(host, port, from, fromPort);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return sockets.createSocket(host, port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort)
      throws IOException {
    return sockets.createSocket(host, port, from, fromPort);
  }
}
