package org.seqshard.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Passes calls on to a node, but for the first that changes something. */
final class LossyProxy implements AutoCloseable {
  enum Loss {
    /** The node carries the call out, and the connection closes in place of the reply. */
    REPLY,
    /** The call is held back, and the connection closes. */
    REQUEST,
    /** The call is held back, and its client is made to give up. */
    CLIENT
  }

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;
  private final URI node;
  private final Loss loss;
  private final Runnable beforeReplyIsLost;
  private final AtomicReference<@Nullable HttpRequest> struck = new AtomicReference<>();
  private final CompletableFuture<Boolean> interlude = new CompletableFuture<>();

  LossyProxy(URI node, Loss loss, Runnable beforeReplyIsLost) throws IOException {
    this.node = node;
    this.loss = loss;
    this.beforeReplyIsLost = beforeReplyIsLost;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::relay);
    server.start();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Has the node read the call once more, or at last. Throws if none was struck. */
  void deliverLate() {
    var _ = send(requireNonNull(struck.get(), "no call changed anything"));
    if (loss == Loss.REPLY) {
      interlude.join();
    }
  }

  private void relay(HttpExchange exchange) throws IOException {
    try (exchange) {
      var copy =
          HttpRequest.newBuilder(URI.create(node + exchange.getRequestURI().toString()))
              .method(
                  exchange.getRequestMethod(),
                  BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      String bearer = exchange.getRequestHeaders().getFirst("Authorization");
      HttpRequest request = (bearer == null ? copy : copy.header("Authorization", bearer)).build();
      boolean changes =
          !request.method().equals("GET") && !request.uri().getPath().startsWith("/v1/uploads");
      if (!changes || !struck.compareAndSet(null, request)) {
        HttpResponse<byte[]> reply = send(request);
        answer(exchange, reply.statusCode(), reply.body());
      } else if (loss == Loss.REPLY) {
        var _ = send(request);
        var _ = interlude.completeAsync(this::runInterlude, Runnable::run);
      } else if (loss == Loss.CLIENT) {
        answer(exchange, 403, "{\"error\": {\"code\": \"FORBIDDEN\"}}".getBytes(UTF_8));
      }
    }
  }

  private boolean runInterlude() {
    beforeReplyIsLost.run();
    return true;
  }

  private HttpResponse<byte[]> send(HttpRequest request) {
    return http.sendAsync(request, BodyHandlers.ofByteArray()).join();
  }

  private static void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
  }
}
