package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.catalog.node.Nodes.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.seqshard.wire.CatalogPeerGrpc;
import org.seqshard.wire.CatalogVoterGrpc;

/** A recovery never forms a second group beside nodes that it can reach. */
@Execution(ExecutionMode.CONCURRENT)
class RecoveryTurnsTest {
  @TempDir Path root;

  /** Makes version 1, and stops all nodes once those without a vote have saved it. */
  private static void stopAtVersionOne(Nodes nodes, int voters) {
    int[] others = IntStream.range(voters, nodes.all().length).toArray();
    nodes.start(others);
    nodes.commit(0);
    for (int node : others) {
      await(() -> nodes.saved(node).filter(state -> state.version() == 1).isPresent());
    }
    nodes.kill(nodes.all());
  }

  @Test
  void nodesThatAllHaveTheFlagFormOneCatalog() {
    try (var nodes = new Nodes(root, 8, 5)) {
      stopAtVersionOne(nodes, 5);
      // Each has heard the others' answers long before it gives up on this one.
      nodes.spoilCallsTo(0, CatalogPeerGrpc.getMeetMethod(), true);

      IntStream.of(5, 6, 7)
          .mapToObj(node -> nodes.launch(node, true))
          .toList()
          .forEach(CompletableFuture::join);
      nodes.commit(6);
      nodes.assertAllReadPastALeap(1, 1, 5, 6, 7);
    }
  }

  /** Or the two would keep freezing each other's groups. */
  @Test
  void nodeWithTheFlagGivesTheFirstVoterItsTime() {
    try (var nodes = new Nodes(root, 3)) {
      stopAtVersionOne(nodes, 3);
      nodes.cutOneWay(0, 1);
      IntStream.of(0, 1).forEach(node -> nodes.launch(node, false).isDone());

      long began = System.nanoTime();
      var _ = nodes.launch(2, true);
      await(nodes.at(2)::votes);
      assertTrue(Duration.ofNanos(System.nanoTime() - began).toSeconds() >= 6);
    }
  }

  /** As when it has found a leader since it was asked. */
  @Test
  void voterThatAnswersButIsNotFrozenIsNotGivenUp() {
    try (var nodes = new Nodes(root, 3)) {
      stopAtVersionOne(nodes, 3);
      nodes.spoilCallsTo(1, CatalogVoterGrpc.getFreezeMethod(), false);
      var _ = nodes.launch(1, false);

      var start = nodes.launch(0, true);
      assertThrows(TimeoutException.class, () -> start.get(15, TimeUnit.SECONDS));
      nodes.heal();
      start.join();
      nodes.assertAllRead(1, 0, 1);
    }
  }
}
