package org.seqshard.ingest.purge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Maps;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.index.suffix.Sections;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.ingest.LoadCluster.Node;
import org.seqshard.ingest.build.Tries;
import org.seqshard.upkeep.BackupFolder;
import org.seqshard.upkeep.Backups;
import org.seqshard.wire.BackupManifest;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.RangeKind;

/** Nodes die while they rewrite the files of release 0.1.0. The first node leads. */
class MigrationCrashTest {
  private static final Path STORED = Path.of("src/test/stored-cluster");

  /** Only to end a hung test. */
  private static final Duration LIMIT = Duration.ofMinutes(2);

  @ParameterizedTest
  @CsvSource({
    "BuildBins, 0, 1, false",
    "MergeSuffixes, 1, 2, false",
    "ReadChunk, 0, 1, true",
    "MergeSuffixes, 0, 3, true"
  })
  void migrationOutlivesDeaths(
      String step, int firstVictim, int afterVictims, boolean restart, @TempDir Path folder)
      throws IOException {
    try (var cluster = new LoadCluster(folder, 3)) {
      List<Node> victims = List.copyOf(cluster.nodes.subList(firstVictim, afterVictims));
      var struck = new AtomicBoolean();
      var dead = new CompletableFuture<Boolean>();
      cluster.beforeCall =
          call -> {
            if (call.method().equals(step)
                && cluster.catalog.state().awaitsMigration()
                && !struck.getAndSet(true)) {
              victims.forEach(Node::kill);
              dead.complete(cluster.catalog.state().awaitsMigration());
            }
          };

      restore(cluster, cluster.nodes.getLast());
      assertTrue(dead.orTimeout(LIMIT.toSeconds(), TimeUnit.SECONDS).join());
      if (restart) {
        victims.forEach(Node::restart);
      }

      assertTrue(Patience.await(LIMIT, () -> !cluster.catalog.state().awaitsMigration()));
      assertEquals(4, cluster.catalog.state().version());
      List<SampleInput> samples =
          SampleSheet.read(STORED.resolve("inputs/version-4.tsv")).samples();
      cluster.assertTwoLiveCopies();
      cluster.assertHoldsExactly(samples);
      assertFalse(cluster.load(samples).changed());
    }
  }

  @Test
  void migrationThatFailsGivesUpTheOldSuffixArrayForRoom(@TempDir Path folder) throws IOException {
    try (var cluster = new LoadCluster(folder, 3)) {
      // Stands for disks that cannot hold the old suffix array beside the new one.
      cluster.catalog.beforeSubmit =
          command -> {
            CatalogState state = cluster.catalog.state();
            if (command.getCommitVersion().getNewRangesCount() > 0
                && !state.ranges(RangeKind.SUFFIX_RANGE).isEmpty()) {
              throw new Tries.Final(ErrorCode.UNAVAILABLE, "No space left on device");
            }
          };
      restoreAsDeep(cluster);

      assertTrue(
          Patience.await(
              LIMIT, () -> cluster.catalog.state().ranges(RangeKind.SUFFIX_RANGE).isEmpty()));
      Set<String> bins =
          cluster.catalog.state().ranges().stream()
              .flatMap(range -> range.getFilesList().stream())
              .map(FileRef::getName)
              .collect(Collectors.toSet());
      // The build waits for the last of these to go, so none is a file of its own.
      Map<Node, List<String>> listed = Maps.toMap(cluster.nodes, node -> node.store.names());
      listed.forEach(
          (node, names) ->
              names.stream().filter(name -> !bins.contains(name)).forEach(node.store::delete));

      assertTrue(Patience.await(LIMIT, () -> !cluster.catalog.state().awaitsMigration()));
      assertFalse(isDeep(cluster));
      cluster.assertHoldsExactly(
          SampleSheet.read(STORED.resolve("inputs/version-4.tsv")).samples());
    }
  }

  @Test
  void migrationWithRoomTurnsACohortDeep(@TempDir Path folder) throws IOException {
    try (var cluster = new LoadCluster(folder, 3)) {
      restoreAsDeep(cluster);

      assertTrue(Patience.await(LIMIT, () -> !cluster.catalog.state().awaitsMigration()));
      assertTrue(isDeep(cluster));
    }
  }

  @Test
  void tryBeforeTheNodeHasJoinedIsNoSignThatRoomIsShort(@TempDir Path folder) throws IOException {
    try (var cluster = new LoadCluster(folder, 3)) {
      var refused = new AtomicBoolean();
      var dropped = new AtomicBoolean();
      cluster.catalog.beforeSubmit =
          command -> {
            if (cluster.catalog.state().awaitsMigration() && !refused.getAndSet(true)) {
              throw new SeqshardException(ErrorCode.NO_QUORUM, "This node has not joined yet.");
            }
            if (command.getCommitVersion().getDroppedSectionsCount() > 0) {
              dropped.set(true);
            }
          };
      restoreAsDeep(cluster);

      assertTrue(
          Patience.await(LIMIT, () -> dropped.get() || !cluster.catalog.state().awaitsMigration()));
      assertTrue(refused.get());
      assertTrue(isDeep(cluster));
    }
  }

  private static boolean isDeep(LoadCluster cluster) {
    return Sections.areDeep(Ranges.bySection(cluster.catalog.state().ranges()).keySet());
  }

  /** With settings and stated sizes by which so few samples are a deep cohort. */
  private static void restoreAsDeep(LoadCluster cluster) throws IOException {
    var changed = new ByteArrayOutputStream();
    var backup = new BackupFolder(STORED.resolve("0.1.0-landmarks/backup"));
    try (InputStream in = backup.stream().openStream()) {
      var manifest = BackupManifest.parseDelimitedFrom(in).toBuilder();
      manifest.getSettingsBuilder().setDeepAt(1).setRangeBytes(500_000);
      manifest.getSamplesBuilderList().forEach(sample -> sample.setBases(10 * sample.getBases()));
      manifest.build().writeDelimitedTo(changed);
      in.transferTo(changed);
    }
    assertEquals(4, cluster.restore(changed.toByteArray()));
  }

  private static void restore(LoadCluster cluster, Node node) throws IOException {
    var backups =
        new Backups(cluster.catalog.at(node.name), node.store, node.copy, node.loads.turns());
    var backup = new BackupFolder(STORED.resolve("0.1.0-landmarks/backup"));
    try (InputStream in = backup.stream().openStream()) {
      assertEquals(4, backups.restore(in, node.open(Optional.empty())));
    }
  }
}
