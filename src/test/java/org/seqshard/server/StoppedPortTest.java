package org.seqshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.client.Client;

/** Another program listens where a client expects a node, and passes all calls on to a real one. */
class StoppedPortTest {
  private final List<String> bearers = new CopyOnWriteArrayList<>();

  @Test
  void listenerOnAStoppedNodesPortGetsNothingThatItCanUse(@TempDir Path folder) throws IOException {
    try (var cluster = new TestCluster(folder, 3);
        var earlier = new Client(List.of(cluster.url(2)), cluster.token());
        var later = new Client(List.of(cluster.url(2)), cluster.token());
        var ofAll = new Client(List.of(cluster.url(2), cluster.url(0)), cluster.token());
        var named = Client.ofNamedUrls(List.of(cluster.url(2)), cluster.token(), null)) {
      long index = earlier.versions().index();
      cluster.stop(2);
      HttpServer listener = forwarder(cluster.url(2).getPort(), cluster.url(0));
      try {
        assertThrows(SeqshardException.class, later::versions);
        assertThrows(SeqshardException.class, named::versions);
        for (int firstAsked = 0; firstAsked < 2; firstAsked++) {
          assertTrue(ofAll.versions().index() >= index);
        }
        assertEquals(List.of(), bearers);

        assertThrows(SeqshardException.class, earlier::versions);
      } finally {
        listener.stop(0);
      }
      cluster.start(2);

      assertEquals(1, bearers.size());
      assertFalse(bearers.getFirst().contains(cluster.token()));
      for (int node = 0; node < 3; node++) {
        URI target = cluster.url(node).resolve("/v1/versions");
        assertEquals(401, open(target, bearers.getFirst()).getResponseCode());
        assertEquals(200, open(target, "Bearer " + cluster.token()).getResponseCode());
      }
    }
  }

  @Test
  void tunnelServesOnlyTheUserWhoNamesItAndATicketIsRenewedAfterARestart(@TempDir Path folder)
      throws IOException {
    try (var cluster = new TestCluster(folder, 1)) {
      HttpServer tunnel = forwarder(0, cluster.url(0));
      var urls = List.of(URI.create("http://127.0.0.1:" + tunnel.getAddress().getPort()));
      try (var named = Client.ofNamedUrls(urls, cluster.token(), null);
          var stranger = Client.ofNamedUrls(urls, "unknown", null);
          var local = new Client(urls, cluster.token())) {
        assertEquals(
            ErrorCode.UNAVAILABLE, assertThrows(SeqshardException.class, local::versions).code());
        assertEquals(
            ErrorCode.UNAUTHENTICATED,
            assertThrows(SeqshardException.class, stranger::versions).code());
        long index = named.versions().index();
        cluster.stop(0);
        cluster.start(0);

        assertTrue(named.versions().index() > index);
      } finally {
        tunnel.stop(0);
      }
    }
  }

  private HttpServer forwarder(int port, URI node) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    var server = HttpServer.create(address, 0, "/", exchange -> forward(exchange, node));
    server.start();
    return server;
  }

  private void forward(HttpExchange exchange, URI node) throws IOException {
    String bearer = exchange.getRequestHeaders().getFirst("Authorization");
    if (bearer != null) {
      bearers.add(bearer);
    }
    var onward = open(node.resolve(exchange.getRequestURI()), bearer);
    int status = onward.getResponseCode();
    try (exchange;
        var body = status == 200 ? onward.getInputStream() : onward.getErrorStream()) {
      exchange.sendResponseHeaders(status, 0);
      body.transferTo(exchange.getResponseBody());
    }
  }

  private static HttpURLConnection open(URI target, String bearer) throws IOException {
    var connection = (HttpURLConnection) target.toURL().openConnection();
    connection.setRequestProperty("Connection", "close");
    if (bearer != null) {
      connection.setRequestProperty("Authorization", bearer);
    }
    return connection;
  }
}
