package org.seqshard.tools.client;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SilenceWatchTest {
  @Test
  void refusalEndsACallButANameThatDoesNotResolveIsOnlySilence() throws Exception {
    try (var http = HttpClient.newHttpClient();
        var watch = new SilenceWatch(http);
        var notListening = new Socket()) {
      notListening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      // A label this long fails on this machine, and is sent to no name server.
      var unknown = URI.create("http://" + "x".repeat(70) + ":7400");
      var refusing = URI.create("http://127.0.0.1:" + notListening.getLocalPort());
      var gaveUpOnUnknown = new CompletableFuture<Boolean>();
      watch.watch(unknown, Duration.ofHours(1), false, () -> gaveUpOnUnknown.complete(true));

      for (int round = 0; round < 2; round++) {
        var gaveUp = new CompletableFuture<Boolean>();
        Runnable unwatch =
            watch.watch(refusing, Duration.ofHours(1), false, () -> gaveUp.complete(true));
        gaveUp.get(1, MINUTES);
        unwatch.run();
      }

      assertFalse(gaveUpOnUnknown.isDone());
    }
  }
}
