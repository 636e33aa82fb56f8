package org.seqshard.ingest.build;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.ingest.LoadCluster;

class BuildTurnsTest {
  @Test
  void nodeWhoseTriesKeepFailingLetsAnotherGoFirst(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 2);
        var turn = cluster.nodes.getFirst().loads.turns().take()) {
      var served = new AtomicBoolean();
      Thread.startVirtualThread(
          () -> {
            try (var _ = cluster.nodes.getLast().loads.turns().take()) {
              served.set(true);
            }
          });
      assertTrue(
          Patience.await(
              Duration.ofMinutes(1),
              () -> cluster.catalog.state().head().getBuildQueueCount() > 0));
      var failures = new AtomicInteger();

      int failed =
          turn.keepTrying(
              () -> {
                if (served.get()) {
                  return failures.get();
                }
                failures.incrementAndGet();
                throw new SeqshardException(
                    ErrorCode.UNAVAILABLE, "No node can fetch from this one.");
              });

      assertEquals(2, failed);
    }
  }

  @Test
  void nodeThatCountsAsLostTakesNoTurn(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 3)) {
      LoadCluster.Node node = cluster.nodes.getFirst();
      cluster.catalog.setDownFor(node.name, Duration.ofMinutes(1));

      assertEquals(
          ErrorCode.UNAVAILABLE,
          assertThrows(SeqshardException.class, node.loads.turns()::take).code());
    }
  }
}
