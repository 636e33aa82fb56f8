package org.seqshard.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.GenomeReceipt;
import org.seqshard.server.TestCluster;
import org.seqshard.server.routes.ClusterRoutes.Drain;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class DrainTest {
  @TempDir Path folder;

  @Test
  void drainWaitsForWorkThatMayStillReadFromTheNode() throws IOException {
    try (var cluster = new TestCluster(folder, 3)) {
      cluster.load(new Cohort(CohortSpec.related(1, 10_000)).samples(0, 2));
      try (var _ = cluster.node(0).catalog().hold()) {
        // This replaces every file, so no new replica has those of the held state.
        cluster.client().commit(new Change(null, false, List.of(Cohort.name(1))));
        cluster.client().administer(Call.post("/v1/purge").with("wait", 0), Object.class);
        assertEquals(ExitCode.UNAVAILABLE, drain(cluster, 0));
        cluster.await(
            status ->
                status.nodes().stream().anyMatch(node -> node.ranges() == 0 && !node.voter()));

        assertEquals(ExitCode.UNAVAILABLE, drain(cluster, 1));
      }

      assertEquals(ExitCode.OK, drain(cluster, 120));
    }
  }

  @Test
  void drainDoesNotWaitForWorkIfNoFileHasBeenReplaced() throws IOException {
    try (var cluster = new TestCluster(folder, 3)) {
      try (var _ = cluster.node(0).catalog().hold()) {
        assertEquals(ExitCode.OK, drain(cluster, 60));
      }
    }
  }

  @Test
  void drainWaitsForWorkThatTheNodeItselfServes() throws IOException {
    try (var cluster = new TestCluster(folder, 3)) {
      try (var _ = cluster.node(2).catalog().hold()) {
        assertEquals(ExitCode.UNAVAILABLE, drain(cluster, 0));
        cluster.await(status -> status.nodes().stream().anyMatch(node -> !node.voter()));

        assertEquals(ExitCode.UNAVAILABLE, drain(cluster, 3));
      }

      assertEquals(ExitCode.OK, drain(cluster, 60));
    }
  }

  @Test
  void drainWaitsForALoadThatPausesBetweenItsTries() throws IOException {
    try (var cluster = new TestCluster(folder, 3);
        var client = new Client(List.of(cluster.url(0)), cluster.token())) {
      var genome = new Call("POST", "/v1/uploads/genome", BodyPublishers.ofString(">c\nACGT\n"));
      String upload = client.send(genome).json(GenomeReceipt.class).upload();
      var change =
          new Change(List.of(new Change.Sample("a", upload, null, null, null)), false, null);
      var kept = new AtomicLong(Long.MAX_VALUE);
      for (int node = 0; node < 3; node++) {
        cluster.node(node).store().keepFree(kept::get);
      }
      var load =
          CompletableFuture.supplyAsync(() -> client.commit(change), Thread::startVirtualThread);
      cluster.await(_ -> cluster.node(0).catalog().current().build().isPresent());
      assertEquals(ExitCode.UNAVAILABLE, drain(cluster, 0));
      cluster.await(status -> status.nodes().stream().anyMatch(node -> !node.voter()));

      assertEquals(ExitCode.UNAVAILABLE, drain(cluster, 4));

      kept.set(0);
      assertEquals(1, load.join().version());
      assertEquals(ExitCode.OK, drain(cluster, 60));
    }
  }

  @Test
  void drainFollowsAFolderToItsNewName() throws IOException {
    try (var cluster = new TestCluster(folder, 4)) {
      cluster
          .client()
          .administer(Call.post("/v1/drain").with("node", cluster.name(3)), Drain.class);
      cluster.stop(3);
      Files.move(cluster.folder(3), cluster.folder(4));

      cluster.start(4);

      Call report = Call.get("/v1/drain").with("node", cluster.name(3));
      CatalogState state = cluster.node(4).catalog().current();
      Drain drain = cluster.client().send(report.with("index", state.index())).json(Drain.class);
      assertEquals(cluster.name(4), drain.node());
      assertTrue(state.drainedNodes().contains(cluster.name(4)));
    }
  }

  @Test
  void drainWaitsForALongRequestThatBeganOnceTheNodeWasEmpty() throws Exception {
    try (var cluster = new TestCluster(folder, 3)) {
      assertEquals(ExitCode.OK, drain(cluster, 60));
      try (var slow = new Socket(cluster.url(2).getHost(), cluster.url(2).getPort())) {
        String start =
            "POST /v1/query HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\nAuthorization: Bearer "
                + cluster.token()
                + "\r\n\r\nSELECT";
        slow.getOutputStream().write(start.getBytes(UTF_8));

        assertTrue(
            Patience.await(
                Duration.ofSeconds(30), () -> drain(cluster, 2) == ExitCode.UNAVAILABLE));
        assertEquals(ExitCode.UNAVAILABLE, drain(cluster, 3));
      }

      assertEquals(ExitCode.OK, drain(cluster, 60));
    }
  }

  @Test
  void nodeThatWasNeverHeardOfIsNotCalledEmpty() throws IOException {
    try (var cluster = new TestCluster(folder, 1)) {
      Call unknown = Call.get("/v1/drain").with("node", "newcomer:7401");

      var failure = assertThrows(SeqshardException.class, () -> cluster.client().send(unknown));

      assertEquals(ErrorCode.UNKNOWN_NAME, failure.code());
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
}
