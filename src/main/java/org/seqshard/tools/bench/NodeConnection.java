package org.seqshard.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import org.seqshard.tools.client.Challenge;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Credentials;

/**
 * One blocking HTTP connection, for one thread. The usual client pools its connections and passes
 * each reply between threads; a load generator must fix their number and stay out of the figures.
 */
public final class NodeConnection implements AutoCloseable {
  /** How long a reply that has begun may stall. */
  private static final Timeout STALL = Timeout.ofSeconds(1);

  /** A handshake is dear to a busy node, and is best not repeated. */
  static final Duration FIRST_CONTACT = Duration.ofSeconds(10);

  private final URI node;
  private final Credentials credentials;
  private final Timeout patience;
  private final DefaultBHttpClientConnection http =
      new DefaultBHttpClientConnection(Http1Config.DEFAULT);

  /** Whether the other end of this connection is known to be the node, and may have the token. */
  private boolean proved;

  /** A whole reply. The version is 0 unless it answers a query. */
  @SuppressWarnings("ArrayRecordComponent") // Replies are never compared.
  public record Reply(int status, long version, byte[] bytes) {
    public String body() {
      return new String(bytes, UTF_8);
    }
  }

  public NodeConnection(URI node, Credentials credentials, Duration patience) throws IOException {
    this(node, credentials, patience, patience);
  }

  /** Connects and shakes hands, of which each step may take the given time. */
  NodeConnection(URI node, Credentials credentials, Duration patience, Duration toConnect)
      throws IOException {
    this.node = node;
    this.credentials = credentials;
    this.patience = Timeout.of(patience);
    boolean secure = node.getScheme().equals("https");
    var socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.connect(
          new InetSocketAddress(node.getHost(), Client.port(node)), (int) toConnect.toMillis());
      socket.setSoTimeout((int) toConnect.toMillis());
      http.bind(secure ? secured(socket) : socket);
      http.setSocketTimeout(STALL);
      proved = secure;
    } catch (IOException failure) {
      socket.close();
      throw failure;
    }
  }

  private Socket secured(Socket plain) throws IOException {
    var socket =
        (SSLSocket)
            credentials
                .trust()
                .getSocketFactory()
                .createSocket(plain, node.getHost(), plain.getPort(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    return socket;
  }

  URI node() {
    return node;
  }

  /** Whether the node answers its health check within the patience. */
  boolean isAlive() throws IOException {
    return exchange(new BasicClassicHttpRequest("GET", "/health"), () -> false).status == 200;
  }

  /**
   * Asks the node to give up after so many seconds. Each time the patience runs out before a reply
   * begins, asks whether to keep waiting.
   */
  public Reply query(String sql, long timeoutSeconds, BooleanSupplier keepWaiting)
      throws IOException {
    Optional<Reply> refusal = prove(keepWaiting);
    if (refusal.isPresent()) {
      return refusal.get();
    }
    byte[] body = sql.getBytes(UTF_8);
    var request =
        new BasicClassicHttpRequest("POST", "/v1/query?format=tsv&timeout=" + timeoutSeconds);
    request.addHeader("Authorization", "Bearer " + credentials.token());
    request.addHeader("Content-Length", body.length);
    request.setEntity(new ByteArrayEntity(body, null));
    return exchange(request, keepWaiting);
  }

  /** Has the node prove itself, unless it has. Returns its reply if it declines to. */
  Optional<Reply> prove(BooleanSupplier keepWaiting) throws IOException {
    if (!proved) {
      var challenge = new Challenge(node, credentials);
      Reply reply = exchange(new BasicClassicHttpRequest("GET", challenge.target()), keepWaiting);
      if (reply.status != 200) {
        return Optional.of(reply);
      }
      challenge.check(reply.bytes);
      proved = true;
    }
    return Optional.empty();
  }

  private Reply exchange(ClassicHttpRequest request, BooleanSupplier keepWaiting)
      throws IOException {
    try {
      request.addHeader("Host", node.getAuthority());
      http.sendRequestHeader(request);
      http.sendRequestEntity(request);
      http.flush();
      awaitReply(keepWaiting);
      ClassicHttpResponse response = http.receiveResponseHeader();
      if (response == null) {
        throw new IOException(node + " closed the connection");
      }
      http.receiveResponseEntity(response);
      Header version = response.getFirstHeader("Seqshard-Version");
      return new Reply(
          response.getCode(),
          version == null ? 0 : Long.parseLong(version.getValue()),
          EntityUtils.toByteArray(response.getEntity()));
    } catch (HttpException garbled) {
      throw new IOException(garbled);
    }
  }

  private void awaitReply(BooleanSupplier keepWaiting) throws IOException {
    while (true) {
      long since = System.nanoTime();
      // A closed connection also has no data, but says so at once.
      if (http.isDataAvailable(patience)
          || System.nanoTime() - since < patience.toNanoseconds() / 2) {
        return;
      }
      if (!keepWaiting.getAsBoolean()) {
        throw new SocketTimeoutException(node + " is silent");
      }
    }
  }

  @Override
  public void close() {
    http.close(CloseMode.IMMEDIATE);
  }
}
