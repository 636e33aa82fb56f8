package org.seqshard.cluster.catalog.node;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.catalog.node.Nodes.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.common.Disk;
import org.seqshard.wire.CatalogHead;
import org.seqshard.wire.Command;
import org.seqshard.wire.DrainNode;
import org.seqshard.wire.RemoveNode;
import org.seqshard.wire.VersionRecord;

/** Nodes whose folders say less than the cluster knows. */
@Execution(ExecutionMode.CONCURRENT)
class OwnPastTest {
  @TempDir Path root;

  /** Of nodes of which only the founder runs: copies its folder, and makes version 1 with all. */
  private static Path growFromACopy(Nodes nodes) throws IOException {
    await(() -> Files.exists(nodes.folder(0).resolve("state")));
    nodes.kill(0);
    Path copy = nodes.save(0);
    nodes.start(nodes.all());
    assertEquals(1, nodes.commit(1));
    return copy;
  }

  private static void assertWaits(CompletableFuture<Void> start) {
    assertThrows(TimeoutException.class, () -> start.get(8, TimeUnit.SECONDS));
  }

  /** Drains the last node, which leaves so many voters. */
  private static void drainDownTo(Nodes nodes, int voters) {
    var drain = DrainNode.newBuilder().setNode(nodes.name(voters)).setDraining(true);
    nodes.at(0).submit(Command.newBuilder().setDrainNode(drain)).orThrow();
    await(() -> nodes.at(0).current().voters().size() == voters);
  }

  /** As its service manager would. */
  private static void restartWhenItAsks(Nodes nodes, int node) {
    await(nodes.at(node).restartNeeded().toCompletableFuture()::isDone);
    assertFalse(nodes.canRead(node));
    nodes.kill(node);
    nodes.start(node);
  }

  @Test
  void rolledBackFounderWaitsForItsSeeds() throws IOException {
    try (var nodes = new Nodes(root, 3, 1)) {
      Path copy = growFromACopy(nodes);
      nodes.kill(nodes.all());
      nodes.rollBack(0, copy);

      assertWaits(nodes.launch(0, false));
      nodes.start(1, 2);
      nodes.assertAllRead(1, nodes.all());
    }
  }

  @Test
  void twoRolledBackVotersWaitForTheirSeeds() throws IOException {
    try (var nodes = new Nodes(root, 5, 2)) {
      nodes.kill(0, 1);
      Path[] copies = {nodes.save(0), nodes.save(1)};
      nodes.start(nodes.all());
      await(() -> nodes.at(2).current().voters().size() == 5);
      nodes.commit(2);
      nodes.kill(nodes.all());
      nodes.rollBack(0, copies[0]);
      nodes.rollBack(1, copies[1]);

      var _ = nodes.launch(1, false);
      assertWaits(nodes.launch(0, false));
      nodes.start(2, 3, 4);
      nodes.assertAllRead(1, nodes.all());
    }
  }

  @Test
  void founderWithoutSeedsIsCalledThoughItNoLongerVotes() throws IOException {
    try (var nodes = new Nodes(root, 4, 1)) {
      Path copy = growFromACopy(nodes);
      nodes.kill(0);
      await(() -> !nodes.at(1).current().voters().contains(nodes.name(0)));
      nodes.rollBack(0, copy);
      nodes.takeFoundersSeeds();

      var _ = nodes.launch(0, false);
      var founder = nodes.at(0);
      await(
          () ->
              founder.current().version() == 1
                  || founder.restartNeeded().toCompletableFuture().isDone());
    }
  }

  @Test
  void forkThatOutgrewTheRealCatalogDoesNotWin() throws IOException {
    try (var nodes = new Nodes(root, 3, 1)) {
      Path copy = growFromACopy(nodes);
      long realIndex = nodes.at(1).current().index();
      nodes.kill(nodes.all());
      nodes.rollBack(0, copy);
      nodes.takeFoundersSeeds();
      nodes.start(0);
      while (nodes.at(0).current().index() < realIndex + 5) {
        nodes.at(0).submit(Command.newBuilder().setRaiseFence(1)).orThrow();
      }

      IntStream.of(1, 2).forEach(node -> nodes.launch(node, false).isDone());
      restartWhenItAsks(nodes, 0);
      nodes.assertAllRead(1, nodes.all());
    }
  }

  @Test
  void forkWithVersionsOfItsOwnStopsAndKeepsThem() throws IOException {
    try (var nodes = new Nodes(root, 3, 1)) {
      Path copy = growFromACopy(nodes);
      nodes.kill(nodes.all());
      nodes.rollBack(0, copy);
      nodes.takeFoundersSeeds();
      nodes.start(0);
      IntStream.range(0, 3).forEach(_ -> nodes.commit(0));

      var _ = nodes.launch(1, false);
      assertWaits(nodes.launch(2, false));
      await(() -> !nodes.canRead(0));
      assertEquals(3, nodes.at(0).current().version());

      nodes.kill(0);
      nodes.wipe(0);
      nodes.start(0);
      nodes.assertAllRead(1, nodes.all());
    }
  }

  /**
   * As an earlier release wrote it, the others' catalog does not say when the founder was alone.
   */
  @ParameterizedTest
  @CsvSource({"1, 100, false", "3, 300, false", "1, 900, true", "3, 900, true", "5, 900, true"})
  void forkOfAnUpgradedClusterIsJudgedByTheRetainedVersions(
      long version, long millis, boolean own) {
    var theirs = CatalogHead.newBuilder();
    theirs.addVersionsBuilder().setVersion(3).setCommittedMillis(300);
    theirs.addVersionsBuilder().setVersion(4).setCommittedMillis(400);
    var newest = VersionRecord.newBuilder().setVersion(version).setCommittedMillis(millis);
    assertEquals(own, Rivalry.isUnknownTo(theirs.build(), newest.build()));
  }

  @Test
  void founderWhoseRivalDiesStaysSilentUntilAnotherTellsIt() throws IOException {
    try (var nodes = new Nodes(root, 3, 1)) {
      Path copy = growFromACopy(nodes);
      nodes.kill(nodes.all());
      nodes.rollBack(0, copy);
      nodes.takeFoundersSeeds();
      nodes.start(0);
      nodes.spoilFetchesFrom(1, false);
      var _ = nodes.launch(1, false);
      await(() -> !nodes.canRead(0));
      nodes.kill(1);
      assertWaits(nodes.at(0).restartNeeded().toCompletableFuture());
      assertFalse(nodes.canRead(0));
      var _ = nodes.launch(2, false);
      await(nodes.at(0).restartNeeded().toCompletableFuture()::isDone);
      assertEquals(1, new NodeFolder(nodes.folder(0)).load().orElseThrow().version());
    }
  }

  @Test
  void savedStateThatLagsBehindTheLogIsNoFork() throws IOException {
    try (var nodes = new Nodes(root, 2, 1)) {
      Path copy = growFromACopy(nodes);
      nodes.kill(nodes.all());
      Path state = nodes.folder(0).resolve("state");
      Files.write(state, Files.readAllBytes(copy.resolve("state")));
      nodes.start(nodes.all());
      nodes.assertAllRead(1, nodes.all());
    }
  }

  @Test
  void seedThatHasLeftIsNotAwaited() {
    try (var nodes = new Nodes(root, 3)) {
      drainDownTo(nodes, 2);
      nodes.kill(2);
      var remove = RemoveNode.newBuilder().setNode(nodes.name(2));
      nodes.at(0).submit(Command.newBuilder().setRemoveNode(remove)).orThrow();
      nodes.kill(0, 1);
      nodes.start(0, 1);
      nodes.assertAllRead(0, 0, 1);
    }
  }

  @Test
  void loneVoterDoesNotAwaitADrainedNode() {
    try (var nodes = Nodes.withOneCopy(root, 2)) {
      drainDownTo(nodes, 1);
      var folder = new NodeFolder(nodes.folder(0));
      await(() -> folder.load().filter(s -> s.voters().size() == 1 && s.epoch() > 1).isPresent());
      nodes.kill(nodes.all());
      nodes.start(0);
      nodes.assertAllRead(0, 0);
    }
  }

  /** The last node is a seed that never joined. */
  @Test
  void nodesThatARecoveryGaveUpAreNotAwaited() {
    try (var nodes = new Nodes(root, 4, 3)) {
      nodes.kill(0, 1, 2);
      nodes.launch(0, true).join();
      long version = nodes.commit(0);
      nodes.kill(0);
      nodes.start(0);
      nodes.assertAllRead(version, 0);
    }
  }

  @Test
  void voterThatTheLogHasDroppedIsNotAwaited() throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      nodes.commit(0);
      nodes.kill(nodes.all());
      Path[] copies = {nodes.save(0), nodes.save(1)};
      nodes.start(nodes.all());
      await(() -> nodes.at(0).current().voters().size() == 3);
      nodes.kill(2);
      drainDownTo(nodes, 2);
      nodes.commit(0);
      nodes.kill(0, 1);
      for (int node = 0; node < 2; node++) {
        Files.write(
            nodes.folder(node).resolve("state"), Files.readAllBytes(copies[node].resolve("state")));
      }
      nodes.start(0, 1);
      nodes.assertAllRead(2, 0, 1);
    }
  }

  @Test
  void nodeAndItsCloneBothStay() throws IOException {
    try (var nodes = new Nodes(root, 4, 3)) {
      nodes.kill(2);
      Files.move(nodes.save(2), nodes.folder(3));
      nodes.start(2);
      var _ = nodes.launch(3, false);
      await(() -> nodes.at(0).current().nodes().size() == 4);
    }
  }

  private static void loseTheFoundersFolder(Nodes nodes) throws IOException {
    nodes.commit(1);
    nodes.kill(nodes.all());
    nodes.wipe(0);
  }

  @Test
  void leftoverCreateWaitsForItsSeeds() throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      loseTheFoundersFolder(nodes);
      nodes.markFounding();

      assertWaits(nodes.launch(0, false));
      nodes.start(1, 2);
      nodes.assertAllRead(1, nodes.all());
    }
  }

  @Test
  void createThatMayBeLeftOverFoundsOnceItsSeedsHaveNoCluster() {
    try (var nodes = new Nodes(root, 2, 0)) {
      nodes.markFounding();
      nodes.start(nodes.all());
      assertEquals(1, nodes.commit(1));
    }
  }

  @Test
  void emptyClusterOfALeftoverCreateGivesWay() throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      loseTheFoundersFolder(nodes);
      nodes.start(0);

      IntStream.of(1, 2).forEach(node -> nodes.launch(node, false).isDone());
      restartWhenItAsks(nodes, 0);
      nodes.assertAllRead(1, nodes.all());
    }
  }

  @Test
  void recoveryTakesWhatASurvivorKnows() {
    try (var nodes = new Nodes(root, 7, 5)) {
      nodes.start(5, 6);
      nodes.kill(5);
      nodes.commit(6);
      nodes.kill(0, 1, 2, 3, 4);

      nodes.launch(5, true).join();
      nodes.assertAllReadPastALeap(1, 0, 5, 6);
    }
  }

  @ParameterizedTest
  @CsvSource({"nothing, false", "seats, true", "., true"})
  void recoveryLeavesOutNumbersUnlessAMajorityHasItsLogs(String lost, boolean leaps)
      throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      nodes.commit(0);
      nodes.kill(nodes.all());
      Disk.delete(nodes.folder(1).resolve(lost).normalize());
      var _ = nodes.launch(1, false);
      nodes.launch(0, true).join();
      if (leaps) {
        nodes.assertAllReadPastALeap(1, 0, 0, 1);
      } else {
        nodes.assertAllRead(1, 0, 1);
      }
    }
  }

  @Test
  void secondRecoveryFromOneVersionPassesTheNumbersOfTheFirst() {
    try (var nodes = new Nodes(root, 3)) {
      nodes.commit(0);
      nodes.kill(nodes.all());
      nodes.launch(0, true).join();
      nodes.commit(0);
      long lost = nodes.commit(0);
      nodes.kill(0);

      nodes.launch(1, true).join();
      long next = nodes.commit(1);
      assertTrue(next > lost, next + " after " + lost);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void versionThatOnlyEmptiedVotersKnewIsNotMadeAgain(boolean recover) throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      nodes.commit(2);
      nodes.kill(2);
      nodes.commit(0);
      nodes.kill(0, 1);
      for (int node = 0; node < 2; node++) {
        nodes.wipe(node);
      }
      nodes.markFounding();
      IntStream.of(0, 1).forEach(node -> nodes.launch(node, false).isDone());
      nodes.launch(2, recover).join();
      nodes.assertAllReadPastALeap(1, 0, nodes.all());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"seats", "log_.*"})
  void versionThatOnlyDeletedLogsHadIsNotMadeAgain(String deleted) throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      nodes.commit(2);
      nodes.kill(2);
      nodes.commit(0);
      nodes.kill(0, 1);
      for (int node = 0; node < 2; node++) {
        try (var paths = Files.walk(nodes.folder(node))) {
          for (Path path : paths.toList()) {
            if (path.getFileName().toString().matches("state|" + deleted)) {
              Disk.delete(path);
            }
          }
        }
      }
      nodes.markFounding();
      nodes.start(nodes.all());
      nodes.assertAllReadPastALeap(1, 0, nodes.all());
    }
  }

  /** Of a lone voter at version 1 whose saved state is at 0: stops it, and finds its snapshot. */
  private static Path snapshotAheadOfTheSavedState(Nodes nodes) throws IOException {
    Path state = nodes.folder(0).resolve("state");
    await(() -> Files.exists(state));
    byte[] early = Files.readAllBytes(state);
    nodes.commit(0);
    nodes.kill(0);
    Files.write(state, early);
    try (var paths = Files.walk(nodes.folder(0))) {
      return paths
          .filter(path -> path.toString().matches(".*snapshot[._\\d]+"))
          .collect(onlyElement());
    }
  }

  @Test
  void versionThatOnlyADamagedLogHadIsNotMadeAgain() throws IOException {
    try (var nodes = Nodes.withOneCopy(root, 1)) {
      Files.writeString(snapshotAheadOfTheSavedState(nodes), "damaged");
      nodes.start(0);
      nodes.assertAllReadPastALeap(0, 0, 0);
    }
  }

  @Test
  void logThatCannotBeReadForAWhileIsAwaited() throws IOException {
    try (var nodes = Nodes.withOneCopy(root, 1)) {
      Path snapshot = snapshotAheadOfTheSavedState(nodes);
      Path aside = Files.move(snapshot, root.resolve("aside"));
      // A regular file whose every read fails, even for root.
      Files.createSymbolicLink(snapshot, Path.of("/proc/self/mem"));
      CompletableFuture<Void> start = nodes.launch(0, false);
      assertWaits(start);
      Files.move(aside, snapshot, StandardCopyOption.ATOMIC_MOVE);
      start.join();
      nodes.assertAllRead(1, 0);
    }
  }

  @Test
  @ExpectedToFail("The two might be a lagging one and a rolled-back one.")
  void twoOfThreeVotersRestartWithoutTheThird() throws Exception {
    try (var nodes = new Nodes(root, 3)) {
      nodes.kill(nodes.all());
      var _ = nodes.launch(1, false);
      nodes.launch(0, false).get(15, TimeUnit.SECONDS);
      assertTrue(nodes.canRead(0));
    }
  }

  @Test
  @ExpectedToFail("With no seed and no caller, it is in the very state of a cluster of one.")
  void rolledBackFounderWithoutSeedsDoesNotAnswer() throws IOException {
    try (var nodes = new Nodes(root, 2, 1)) {
      Path copy = growFromACopy(nodes);
      nodes.kill(nodes.all());
      nodes.rollBack(0, copy);
      nodes.takeFoundersSeeds();
      var start = nodes.launch(0, false);
      assertThrows(TimeoutException.class, () -> start.get(80, TimeUnit.SECONDS));
    }
  }

  @Test
  @ExpectedToFail("Nothing tells it from a first start whose seeds are yet to be started.")
  void leftoverCreateWithoutItsMarkDoesNotAnswer() throws IOException {
    try (var nodes = new Nodes(root, 2)) {
      loseTheFoundersFolder(nodes);
      var start = nodes.launch(0, false);
      assertThrows(TimeoutException.class, () -> start.get(80, TimeUnit.SECONDS));
    }
  }
}
