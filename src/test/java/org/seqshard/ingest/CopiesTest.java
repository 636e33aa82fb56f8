package org.seqshard.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.ingest.LoadCluster.Node;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.upkeep.ClusterCheck;
import org.seqshard.wire.Command;
import org.seqshard.wire.DrainNode;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Settings;

/** What a build has assumed must still hold when it commits. */
class CopiesTest {
  private static final Cohort COHORT = new Cohort(CohortSpec.related(2, 10_000));

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void loadThatAddsNoTextLeavesTwoCopiesOfEveryRange(boolean dead) {
    // So small that not every node holds every suffix.
    var settings = LoadCluster.SETTINGS.toBuilder().setRangeBytes(2_000).build();
    try (var cluster = new LoadCluster(folder, 3, settings)) {
      var first = COHORT.sample(0);
      cluster.load(List.of(first));
      Range pair =
          cluster.catalog.state().ranges(RangeKind.SUFFIX_RANGE).stream()
              .filter(range -> range.getReplicasCount() == 2)
              .findFirst()
              .orElseThrow();
      Node victim =
          cluster.nodes.stream()
              .filter(n -> n.name.equals(pair.getReplicas(0)))
              .findAny()
              .orElseThrow();
      if (dead) {
        victim.kill();
      } else {
        // The catalog has not heard of that yet.
        pair.getFilesList().forEach(file -> victim.store.delete(file.getName()));
      }
      long entries = cluster.catalog.state().range(pair.getId()).orElseThrow().getFilesCount();

      String genome = cluster.live().getFirst().upload(first).genome();
      cluster.commit(
          new Change(
              List.of(new Change.Sample("again", genome, List.of(), Map.of(), Map.of())),
              false,
              null));

      assertEquals(
          entries, cluster.catalog.state().range(pair.getId()).orElseThrow().getFilesCount());
      cluster.assertTwoLiveCopies();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"BuildBins", "MergeSuffixes", "commit"})
  void nodesThatAreDrainedDuringABuildGetNoRanges(String step) {
    try (var cluster = new LoadCluster(folder, 4)) {
      List<Node> leaving = cluster.nodes.subList(2, 4);
      var struck = new AtomicBoolean();
      Runnable drain =
          () -> {
            if (!struck.getAndSet(true)) {
              leaving.forEach(node -> drain(cluster, node).orThrow());
            }
          };
      cluster.beforeCall =
          call -> {
            if (call.method().equals(step)) {
              drain.run();
            }
          };
      cluster.catalog.beforeSubmit =
          command -> {
            if (command.hasCommitVersion()) {
              drain.run();
            }
          };

      cluster.load(COHORT.samples(0, 2));

      assertEquals(2, cluster.catalog.state().drainedNodes().size());
      leaving.forEach(Node::kill);
      cluster.assertTwoLiveCopies();
      cluster.assertHoldsExactly(COHORT.samples(0, 2));
    }
  }

  @Test
  void nodeThatIsStillDrainingStopsNoLoad() {
    try (var cluster = new LoadCluster(folder, 3)) {
      cluster.load(COHORT.samples(0, 1));
      drain(cluster, cluster.nodes.get(2)).orThrow();

      cluster.load(COHORT.samples(1, 2));

      assertEquals(Set.of(), cluster.catalog.state().drainedNodes());
      cluster.assertTwoLiveCopies();
    }
  }

  @Test
  void catalogRefusesTheDrainThatLeavesTooFewNodes() {
    try (var cluster = new LoadCluster(folder, 3)) {
      drain(cluster, cluster.nodes.get(2)).orThrow();

      assertInstanceOf(Outcome.Refused.class, drain(cluster, cluster.nodes.get(1)));
    }
  }

  private static Outcome drain(LoadCluster cluster, Node node) {
    var drain = DrainNode.newBuilder().setNode(node.name).setDraining(true);
    return cluster.catalog.submit(Command.newBuilder().setDrainNode(drain));
  }

  @Test
  void uploadsFromBeforeARestoreOfOtherSettingsAreSentAgain() throws IOException {
    var wide = LoadCluster.SETTINGS.toBuilder().setHalo(5_000).build();
    try (var old = new LoadCluster(folder.resolve("old"), 2, wide);
        var fresh = new LoadCluster(folder.resolve("fresh"), 2)) {
      old.load(COHORT.samples(0, 1));
      var backup = new ByteArrayOutputStream();
      old.backups().write(Optional.empty(), Set.of(), backup);
      Change early = fresh.upload(COHORT.samples(1, 2));
      fresh.restore(backup.toByteArray());

      var failure = assertThrows(SeqshardException.class, () -> fresh.commit(early));

      assertEquals(ErrorCode.UPLOAD_LOST, failure.code());
      assertEquals(2, fresh.load(COHORT.samples(1, 2)).version());
    }
  }

  /** No command can do that beside a build, so the state is swapped. */
  @ParameterizedTest
  @CsvSource({"5000, 0", "0, 64"})
  void commitIsRefusedIfTheSettingsHaveChangedSinceItsBuildLooked(int halo, int binRadius) {
    try (var cluster = new LoadCluster(folder, 2)) {
      var other = Settings.newBuilder().setHalo(halo).setBinRadius(binRadius).build();
      cluster.catalog.beforeSubmit =
          command -> {
            if (command.hasCommitVersion()) {
              var image = cluster.catalog.state().toImage().toBuilder();
              image.getHeadBuilder().mergeSettings(other);
              cluster.catalog.replace(CatalogState.of(image.build()));
            }
          };

      var failure = assertThrows(SeqshardException.class, () -> cluster.load(COHORT.samples(0, 1)));

      assertEquals(ErrorCode.UPLOAD_LOST, failure.code());
      assertEquals(0, cluster.catalog.state().version());
    }
  }

  @Test
  void backupOfMoreRecordsThanOneCommandHoldsIsRestored() throws IOException {
    try (var old = new LoadCluster(folder.resolve("old"), 2);
        var fresh = new LoadCluster(folder.resolve("fresh"), 2)) {
      old.load(COHORT.samples(0, 1));
      var image = old.catalog.state().toImage().toBuilder();
      for (int id = 1; id <= 2_200; id++) {
        image.addSamples(
            image.getSamples(0).toBuilder()
                .setId(id)
                .setName("more" + id)
                .putAttributes("notes", "x".repeat(16_000)));
      }
      old.catalog.replace(CatalogState.of(image.build()));
      var backup = new ByteArrayOutputStream();
      old.backups().write(Optional.empty(), Set.of(), backup);
      fresh.catalog.beforeSubmit =
          command -> {
            assertTrue(command.build().getSerializedSize() <= Seat.MAX_COMMAND_BYTES);
            if (command.hasRestoreVersion()) {
              assertEquals(List.of(), fresh.catalog.state().dataset().samples());
              throw new SeqshardException(ErrorCode.NO_QUORUM, "The voters are gone.");
            }
          };
      assertThrows(SeqshardException.class, () -> fresh.restore(backup.toByteArray()));
      assertEquals(0, fresh.catalog.state().samples().size());
      fresh.catalog.beforeSubmit = _ -> {};

      fresh.restore(backup.toByteArray());

      assertTrue(old.catalog.state().samples().equals(fresh.catalog.state().samples()));
    }
  }

  @Test
  void checkNamesTracksThatWereStoredWithTooSmallAHalo() {
    try (var cluster = new LoadCluster(folder, 2)) {
      cluster.load(COHORT.samples(0, 1));
      var check =
          new ClusterCheck(
              cluster.catalog.at(cluster.nodes.getFirst().name), cluster.nodes.getFirst().peers);
      assertEquals(List.of(), check.run().problems());
      var image = cluster.catalog.state().toImage().toBuilder();
      image.getHeadBuilder().getSettingsBuilder().setHalo(5_000);

      cluster.catalog.replace(CatalogState.of(image.build()));

      assertEquals(COHORT.sample(0).tracks().size(), check.run().problems().size());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"drained", "restarted", "killed"})
  void restoreOutlastsAFaultOfAHolder(String fault) throws IOException {
    try (var old = new LoadCluster(folder.resolve("old"), 2);
        var fresh = new LoadCluster(folder.resolve("fresh"), 3)) {
      old.load(COHORT.samples(0, 1));
      var backup = new ByteArrayOutputStream();
      old.backups().write(Optional.empty(), Set.of(), backup);
      fresh.catalog.beforeSubmit =
          command -> {
            if (!command.hasRestoreSamples()) {
              return;
            }
            Node holder =
                fresh.nodes.stream()
                    .skip(1)
                    .filter(n -> !n.store.names().isEmpty())
                    .findFirst()
                    .orElseThrow();
            if (fault.equals("drained")) {
              var drain = DrainNode.newBuilder().setNode(holder.name).setDraining(true);
              fresh.catalog.submit(Command.newBuilder().setDrainNode(drain)).orThrow();
            } else {
              holder.kill();
            }
            if (fault.equals("restarted")) {
              var _ = holder.restart();
            }
          };

      assertEquals(1, fresh.restore(backup.toByteArray()));

      fresh.assertTwoLiveCopies();
      fresh.assertHoldsExactly(COHORT.samples(0, 1));
    }
  }

  @Test
  void restoreGoesRoundANodeThatCannotWrite() throws IOException {
    try (var old = new LoadCluster(folder.resolve("old"), 2);
        var fresh = new LoadCluster(folder.resolve("fresh"), 3)) {
      old.load(COHORT.samples(0, 1));
      var backup = new ByteArrayOutputStream();
      old.backups().write(Optional.empty(), Set.of(), backup);
      Node broken = fresh.nodes.get(1);
      Files.delete(broken.store.folder());

      fresh.restore(backup.toByteArray());

      broken.kill();
      fresh.assertTwoLiveCopies();
      fresh.assertHoldsExactly(COHORT.samples(0, 1));
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void checkDoesNotWaitForANodeThatIsLost() {
    try (var cluster = new LoadCluster(folder, 3)) {
      cluster.load(COHORT.samples(0, 1));
      Node asker = cluster.nodes.getFirst();
      String paused = cluster.nodes.getLast().name;
      var wakeUp = new CompletableFuture<Void>();
      cluster.catalog.pause(paused, wakeUp);
      cluster.catalog.setDownFor(paused, Placement.LOST_AFTER);

      var report = new ClusterCheck(cluster.catalog.at(asker.name), asker.peers).run();

      wakeUp.complete(null);
      assertEquals(List.of(paused), report.silentNodes());
    }
  }
}
