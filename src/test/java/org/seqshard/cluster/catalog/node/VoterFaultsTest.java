package org.seqshard.cluster.catalog.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.cluster.catalog.node.Nodes.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.net.RpcServer;
import org.seqshard.cluster.net.Timing;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.DrainNode;
import org.seqshard.wire.RemoveNode;
import org.seqshard.wire.SampleRecord;

/** These mostly wait for elections and leases, so they run side by side. */
@Execution(ExecutionMode.CONCURRENT)
class VoterFaultsTest {
  @TempDir Path root;

  private static void assertAllRead(long version, Nodes nodes, int... readers) {
    Arrays.stream(readers).forEach(node -> assertEquals(version, nodes.read(node), "node " + node));
  }

  private static void assertNoQuorum(Nodes nodes, int node) {
    var error = assertThrows(SeqshardException.class, () -> nodes.read(node));
    assertEquals(ErrorCode.NO_QUORUM, error.code());
  }

  @Test
  void oneNodeKeepsItsVersionsAcrossRestarts() {
    try (var nodes = new Nodes(root, 1)) {
      for (int version = 1; version <= 2; version++) {
        assertEquals(version, nodes.commit(0));
        nodes.kill(0);
        nodes.start(0);
        assertAllRead(version, nodes, 0);
      }
    }
  }

  @Test
  void nodeThatIsCutFromTheLeaderAloneCanStillCommit() {
    try (var nodes = new Nodes(root, 3)) {
      int leader = nodes.leader();
      int cut = (leader + 1) % 3;
      nodes.cutOneWay(cut, leader);
      nodes.cutOneWay(leader, cut);

      assertEquals(1, nodes.commit(cut));
    }
  }

  @Test
  void rolledBackVoterCannotEraseVersionsWithALaggingOne() throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      nodes.kill(1);
      Path old = nodes.save(1);
      nodes.start(1);
      nodes.isolate(2);
      nodes.commit(0);
      long acknowledged = nodes.commit(0);
      nodes.kill(0, 1);
      nodes.rollBack(1, old);
      nodes.heal();

      var rolledBack = nodes.launch(1, false);
      assertNoQuorum(nodes, 2);
      assertTrue(nodes.tryCommit(2) instanceof Outcome.Refused);
      assertFalse(rolledBack.isDone());

      nodes.start(0);
      rolledBack.join();
      await(() -> nodes.canRead(2));
      assertAllRead(acknowledged, nodes, 0, 1, 2);
      assertEquals(acknowledged + 1, nodes.commit(1));
    }
  }

  @Test
  void restartOfEverythingSurvivesAWipedFounder() throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      long cluster = nodes.at(0).current().head().getCluster();
      long version = nodes.commit(2);
      nodes.kill(nodes.all());
      nodes.wipe(0);
      nodes.start(nodes.all());
      assertAllRead(version, nodes, nodes.all());
      assertEquals(cluster, nodes.at(0).current().head().getCluster());
    }
  }

  @Test
  void wipedFounderWithoutSeedsLearnsOfItsClusterFromItsCallers() throws IOException {
    try (var nodes = new Nodes(root, 2)) {
      long version = nodes.commit(1);
      nodes.kill(0);
      nodes.wipe(0);
      nodes.takeFoundersSeeds();
      nodes.start(0);
      assertAllRead(version, nodes, nodes.all());
    }
  }

  @Test
  void eitherOfTwoNodesMayLoseItsFolder() throws IOException {
    try (var nodes = new Nodes(root, 2)) {
      for (int node : nodes.all()) {
        long version = nodes.commit(node);
        nodes.kill(node);
        nodes.wipe(node);
        nodes.start(node);
        assertAllRead(version, nodes, nodes.all());
      }
    }
  }

  @Test
  void readmittedVoterCountsWhenAnotherDies() throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      for (int node : nodes.all()) {
        nodes.kill(node);
        long version = nodes.commit((node + 1) % 3);
        nodes.wipe(node);
        nodes.start(node);
        assertAllRead(version, nodes, nodes.all());
      }
    }
  }

  @Test
  void lostVoterIsReplacedAndSeenToBeDown() {
    try (var nodes = new Nodes(root, 4)) {
      int lost = nodes.leader();
      int other = (lost + 1) % 4;
      assertEquals(3, nodes.at(other).current().voters().size());
      nodes.kill(lost);
      await(
          () -> {
            List<String> voters = nodes.at(other).current().voters();
            return voters.size() == 3 && !voters.contains(nodes.name(lost));
          });
      assertFalse(nodes.at(other).isUp(nodes.name(lost)));
      assertEquals(1, nodes.commit(other));
    }
  }

  @Test
  void voterThatCannotWriteItsLogIsReplacedAndStillReads() throws IOException {
    try (var nodes = new Nodes(root, 4)) {
      int broken = nodes.leader();
      nodes.kill(broken);
      nodes.wipe(broken);
      Files.createFile(Files.createDirectory(nodes.folder(broken)).resolve("seats"));
      nodes.start(broken);
      assertFalse(nodes.at(broken).current().voters().contains(nodes.name(broken)));
      assertAllRead(nodes.commit(broken), nodes, nodes.all());
    }
  }

  @Test
  void voterThatCannotWriteItsLogSaysSoUntilItVotes() throws IOException {
    try (var nodes = new Nodes(root, 3)) {
      assertEquals(List.of(), nodes.at(2).problems());
      nodes.kill(2);
      nodes.wipe(2);
      Path seats = Files.createFile(Files.createDirectory(nodes.folder(2)).resolve("seats"));
      var _ = nodes.launch(2, false);
      await(() -> !nodes.at(2).problems().isEmpty());
      Files.delete(seats);
      await(nodes.at(2)::votes);
      assertEquals(List.of(), nodes.at(2).problems());
    }
  }

  @Test
  void largestCommandIsCommittedAndALargerOneRefused() {
    try (var nodes = new Nodes(root, 2)) {
      assertEquals(
          1, nodes.at(1).submit(commitOf(Seat.MAX_COMMAND_BYTES - 100)).orThrow().version());
      var refused = (Outcome.Refused) nodes.at(1).submit(commitOf(Seat.MAX_COMMAND_BYTES));
      assertEquals(ErrorCode.TOO_LARGE, refused.code());
      nodes.kill(nodes.all());
      nodes.start(nodes.all());
      assertAllRead(1, nodes, nodes.all());
    }
  }

  private static Command.Builder commitOf(int bytes) {
    var sample = SampleRecord.newBuilder().setDigest(ByteString.copyFrom(new byte[bytes]));
    return Command.newBuilder().setCommitVersion(CommitVersion.newBuilder().addStarted(sample));
  }

  @Test
  void cutOffLeaderRefusesQueriesWhileTheOthersGoOn() {
    try (var nodes = new Nodes(root, 3)) {
      int leader = nodes.leader();
      nodes.read(leader);
      nodes.isolate(leader);
      long version = nodes.commit((leader + 1) % 3);
      assertNoQuorum(nodes, leader);
      nodes.heal();
      await(() -> nodes.canRead(leader));
      assertAllRead(version, nodes, nodes.all());
    }
  }

  @Test
  void leaderThatCanBeCalledButCannotCallIsReplaced() {
    try (var nodes = new Nodes(root, 3)) {
      int leader = nodes.leader();
      int[] others = {(leader + 1) % 3, (leader + 2) % 3};
      Arrays.stream(others).forEach(other -> nodes.cutOneWay(leader, other));
      assertAllRead(nodes.commit(others[0]), nodes, others);
    }
  }

  @Test
  void leaderThatCanCallButCannotBeCalledIsReplaced() {
    try (var nodes = new Nodes(root, 3)) {
      int leader = nodes.leader();
      int[] others = {(leader + 1) % 3, (leader + 2) % 3};
      Arrays.stream(others).forEach(other -> nodes.cutOneWay(other, leader));
      await(() -> Arrays.stream(others).anyMatch(other -> nodes.at(other).isLeader()));
      assertAllRead(nodes.commit(others[0]), nodes, others);
    }
  }

  @Test
  void nodeThatNobodyCanCallCountsAsDown() {
    try (var nodes = new Nodes(root, 4)) {
      IntStream.range(0, 3).forEach(other -> nodes.cutOneWay(other, 3));
      Uninterruptibles.sleepUninterruptibly(Timing.LOST.plus(Timing.CALL));
      assertFalse(nodes.at(0).isUp(nodes.name(3)));
      IntStream.range(0, 3).forEach(other -> assertTrue(nodes.at(0).isUp(nodes.name(other))));
      nodes.heal();
      await(() -> nodes.at(0).isUp(nodes.name(3)));
    }
  }

  @Test
  void drainLeavesAsManyVotersAsCopies() {
    try (var nodes = new Nodes(root, 4)) {
      var catalog = nodes.at(0);
      nodes.kill(3);
      await(() -> catalog.downFor(nodes.name(3)).compareTo(Duration.ofSeconds(6)) > 0);
      await(
          () ->
              catalog
                  .current()
                  .voters()
                  .equals(IntStream.range(0, 3).mapToObj(nodes::name).sorted().toList()));
      drain(nodes, 1, true);
      drain(nodes, 2, true);
      await(() -> catalog.current().voters().size() <= 2);
      // Each change of voters waits for no more than one commit does.
      IntStream.range(0, 5).forEach(_ -> nodes.commit(0));
      assertEquals(2, catalog.current().voters().size());
    }
  }

  @Test
  void voterThatDiesWhileItIsAdmittedIsAdmittedAgainAmidCommands() {
    try (var nodes = new Nodes(root, 3)) {
      int leader = nodes.leader();
      int voter = (leader + 1) % 3;
      int other = (leader + 2) % 3;
      nodes.kill(voter);
      var staged = nodes.spoilSnapshotsTo(voter);
      var _ = nodes.launch(voter, false);
      await(staged::isDone);
      nodes.kill(voter);
      nodes.heal();

      var _ = nodes.launch(voter, false);
      await(
          () -> {
            var _ = nodes.tryCommit(other);
            return nodes.at(voter).votes();
          });
    }
  }

  @Test
  void operatorsWordRecoversFromLostVoters() {
    try (var nodes = new Nodes(root, 3)) {
      long version = nodes.commit(1);
      nodes.kill(nodes.all());
      nodes.launch(1, true).join();
      // One log of three cannot show that no later version was made.
      long next = nodes.commit(1);
      nodes.assertAllReadPastALeap(version, 1, 1);
      nodes.start(0, 2);
      assertAllRead(next, nodes, nodes.all());
    }
  }

  @Test
  void voterThatReturnsUnderAnotherNameVotesUnderThat() {
    try (var nodes = new Nodes(root, 3)) {
      nodes.kill(2);
      nodes.rename(2);
      nodes.start(2);
      var catalog = nodes.at(0);
      await(
          () -> catalog.current().voters().equals(List.copyOf(catalog.current().nodes().keySet())));
      assertTrue(catalog.current().voters().contains(nodes.at(2).self().getNode()));
    }
  }

  @Test
  void votesMoveToZonesThatJoinLater() {
    try (var nodes = new Nodes(root, 7, 0)) {
      nodes.setZones("aaabbcc");
      nodes.start(0, 1, 2, 3, 4);
      nodes.start(5, 6);
      await(
          () -> {
            var state = nodes.at(3).current();
            long inFirst =
                IntStream.range(0, 3)
                    .mapToObj(nodes::name)
                    .filter(state.voters()::contains)
                    .count();
            return state.voters().size() == 5 && inFirst == 2;
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-40, 40})
  void wrongDateOnOneNodeEndsNoVersion(int days) {
    try (var nodes = new Nodes(root, 3)) {
      nodes.at(0).submit(Command.newBuilder().setKeepVersions(1).setKeepDays(30)).orThrow();
      long first = nodes.commit(0);
      nodes.setDateError(2, Duration.ofDays(days));
      IntStream.of(0, 0, 2, 0).forEach(nodes::commit);
      assertEquals(first, nodes.at(0).current().dataset(first).version());
    }
  }

  @Test
  void catalogLargerThanAnyMessageRestartsAndIsFetched() {
    try (var nodes = new Nodes(root, 2, 1)) {
      nodes.takeFoundersSeeds();
      int samples = 0;
      while (nodes.at(0).current().toImage().getSerializedSize() <= RpcServer.MAX_MESSAGE_BYTES) {
        var commit = CommitVersion.newBuilder().setParentVersion(samples);
        commit
            .addStartedBuilder()
            .setId(samples)
            .setName("s" + samples++)
            .setDigest(ByteString.copyFrom(new byte[12 << 20]));
        nodes.at(0).submit(Command.newBuilder().setCommitVersion(commit)).orThrow();
      }
      nodes.kill(0);
      nodes.start(0, 1);
      assertAllRead(samples, nodes, nodes.all());
    }
  }

  @Test
  void drainedLeaderHandsOverItsVoteAndCanBeRemoved() {
    try (var nodes = new Nodes(root, 4)) {
      int leaving = nodes.leader();
      String name = nodes.name(leaving);
      var catalog = nodes.at((leaving + 1) % 4);
      var drain = DrainNode.newBuilder().setNode(name).setDraining(true);
      catalog.submit(Command.newBuilder().setDrainNode(drain)).orThrow();
      await(() -> !catalog.current().voters().contains(name));
      nodes.kill(leaving);
      catalog
          .submit(Command.newBuilder().setRemoveNode(RemoveNode.newBuilder().setNode(name)))
          .orThrow();
      assertEquals(
          catalog.current().nodes().keySet().stream().toList(), catalog.current().voters());
    }
  }

  @Test
  void leaderThatWasDrainedAmidCommandsCanLeadAgain() {
    try (var nodes = Nodes.withOneCopy(root, 2)) {
      int first = nodes.leader();
      int second = 1 - first;
      var catalog = nodes.at(second);
      drain(nodes, first, true);
      await(
          () -> {
            var _ = catalog.submit(Command.newBuilder().setRaiseFence(1));
            return catalog.isLeader();
          });

      drain(nodes, first, false);
      await(() -> catalog.current().voters().size() == 2);
      drain(nodes, second, true);
      await(nodes.at(first)::isLeader);

      assertAllRead(nodes.commit(first), nodes, first, second);
    }
  }

  private static void drain(Nodes nodes, int node, boolean draining) {
    var drain = DrainNode.newBuilder().setNode(nodes.name(node)).setDraining(draining);
    nodes.at(node).submit(Command.newBuilder().setDrainNode(drain)).orThrow();
  }

  /** The first five vote, the next two relay, and the rest hear the voters through those. */
  @Test
  void nodesThatLoseBothRelaysStillReadAndAreNotTakenForDown() {
    try (var nodes = new Nodes(root, 13, 5)) {
      nodes.start(5, 6);
      nodes.start(IntStream.range(7, 13).toArray());
      nodes.kill(5, 12);
      nodes.isolate(6);
      int[] rest = IntStream.range(0, 12).filter(node -> node != 5 && node != 6).toArray();
      try (StateHold hold = nodes.at(11).hold()) {
        assertAllRead(nodes.commit(10), nodes, rest);
        var catalog = nodes.at(9);
        await(() -> IntStream.of(5, 6, 12).mapToObj(nodes::name).noneMatch(catalog::isUp));
        assertTrue(Arrays.stream(rest).mapToObj(nodes::name).allMatch(catalog::isUp));
        assertTrue(nodes.at(0).oldestIndexInUse() <= hold.state().index());
        assertNoQuorum(nodes, 6);
      }
    }
  }

  @Test
  void nodesReadThoughRelaysPassOnLeasesButNoChanges() {
    try (var nodes = new Nodes(root, 13, 5)) {
      nodes.start(5);
      nodes.start(6);
      int[] relayed = IntStream.range(7, 13).toArray();
      nodes.start(relayed);
      // As if the relay had died after it forwarded the command, whose result node 7 then awaits.
      nodes.spoilFetchesFrom(5, false);
      assertAllRead(nodes.commit(7), nodes, relayed);

      nodes.spoilFetchesFrom(5, true);
      nodes.spoilFetchesFrom(6, true);
      assertAllRead(nodes.commit(0), nodes, relayed);
    }
  }

  @Test
  void pinOnOneNodeHoldsBackCleanUpOnAnother() {
    try (var nodes = new Nodes(root, 2)) {
      try (StateHold hold = nodes.at(1).hold()) {
        nodes.commit(0);
        nodes.commit(0);
        assertTrue(nodes.at(0).oldestIndexInUse() <= hold.state().index());
      }
      await(() -> nodes.at(0).oldestIndexInUse() == nodes.at(0).current().index());
    }
  }
}
