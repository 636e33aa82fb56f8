package org.seqshard.ingest.build;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class BuildTurnsTest {
  @Test
  void workOfABuilderThatLostTheVotersIsKeptForTheNextTryAndThenEnded(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 3)) {
      BuildTurns turns = cluster.nodes.getFirst().loads.turns();

      assertEquals(loseVotersDuring(turns.take()), loseVotersDuring(turns.take()));

      assertTrue(
          Patience.await(Duration.ofMinutes(1), () -> cluster.catalog.state().build().isEmpty()));
    }
  }

  @Test
  void nodeThatIsCutOffDoesNotCallUploadsLost(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 3)) {
      Change load = cluster.upload(new Cohort(CohortSpec.related(1, 20_000)).samples(0, 1));
      cluster.beforeCall =
          call -> {
            if (call.method().equals("HoldUploads")) {
              cluster.catalog.shown =
                  _ -> {
                    throw new SeqshardException(ErrorCode.NO_QUORUM, "Cut off.");
                  };
              throw Status.UNAVAILABLE.asRuntimeException();
            }
          };

      assertEquals(
          ErrorCode.NO_QUORUM,
          assertThrows(SeqshardException.class, () -> cluster.commit(load)).code());
    }
  }

  /** Returns the id of the turn's work. */
  private static long loseVotersDuring(BuildTurns.Turn turn) {
    try (turn) {
      assertThrows(
          SeqshardException.class,
          () ->
              turn.keepTrying(
                  () -> {
                    throw new SeqshardException(ErrorCode.NO_QUORUM, "Cut off.");
                  }));
      return turn.work();
    }
  }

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
