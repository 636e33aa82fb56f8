package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.input.ProxyInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Patience;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.server.TestCluster;
import org.seqshard.server.routes.UpkeepRoutes.Restored;
import org.seqshard.tools.cli.Main;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class DrainedTransferTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void drainWaitsForARestoreWhicheverNodeServesIt(int server) throws IOException {
    var backup = new ByteArrayOutputStream();
    try (var old = new LoadCluster(folder.resolve("old"), 2)) {
      old.load(new Cohort(CohortSpec.related(1, 10_000)).samples(0, 1));
      old.backups().write(Optional.empty(), Set.of(), backup);
    }
    var goOn = new CompletableFuture<Void>();
    InputStream stalled =
        new ProxyInputStream(new ByteArrayInputStream(backup.toByteArray())) {
          @Override
          protected void afterRead(int bytes) throws IOException {
            if (in.available() == 0) {
              goOn.join();
            }
          }
        };
    try (var cluster = new TestCluster(folder.resolve("fresh"), 3)) {
      var call = new Call("POST", "/v1/restore", BodyPublishers.ofInputStream(() -> stalled));
      var restored =
          CompletableFuture.supplyAsync(
              () -> cluster.client().send(cluster.url(server), call).json(Restored.class),
              Thread::startVirtualThread);
      try {
        var catalog = cluster.node(0).catalog();
        assertTrue(
            Patience.await(Duration.ofMinutes(1), () -> catalog.current().build().isPresent()));
        assertNotEquals(0, drain(cluster, 0));
        cluster.await(status -> status.nodes().stream().anyMatch(node -> !node.voter()));

        assertNotEquals(0, drain(cluster, 3));
      } finally {
        goOn.complete(null);
      }

      assertEquals(1, restored.join().version());
      assertEquals(0, drain(cluster, 120));
    }
  }

  private static int drain(TestCluster cluster, int seconds) {
    return Main.run(
        "drain",
        cluster.name(2),
        "--wait=" + seconds,
        "--url=" + cluster.url(0),
        "--token=" + cluster.token());
  }

  @Test
  void backupOutlastsTheDrainOfAllSourcesOfItsPresentFile() throws IOException {
    try (var test = new SteppedCluster(folder.resolve("old"), 5, 1 << 30);
        var fresh = new LoadCluster(folder.resolve("fresh"), 2)) {
      // The node that serves the backup holds nothing.
      test.drain(0, true);
      test.load();
      List<String> sources = test.state().ranges().getFirst().getReplicasList();
      var leaving = test.cluster.nodes.stream().filter(n -> sources.contains(n.name)).toList();
      test.cluster.beforeCall =
          call -> {
            if (call.method().equals("ReadChunk")) {
              test.cluster.beforeCall = _ -> {};
              for (LoadCluster.Node node : leaving) {
                test.drain(node.name, true);
                test.exhaust(Upkeep::repair);
                assertEquals(List.of(), test.rangesOf(node));
                node.kill();
              }
            }
          };
      var backup = new ByteArrayOutputStream();

      test.cluster.backups().write(Optional.empty(), Set.of(), backup);

      assertTrue(leaving.stream().noneMatch(test.cluster.live()::contains));
      fresh.restore(backup.toByteArray());
      fresh.assertHoldsExactly(test.loaded);
    }
  }
}
