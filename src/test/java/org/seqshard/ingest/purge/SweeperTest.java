package org.seqshard.ingest.purge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.reflect.Reflection;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.common.Syncs;
import org.seqshard.common.api.Change;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.Command;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.SweepTask;

class SweeperTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fileOfWorkThatSpansThePurgeIsWaitedFor(boolean hasFiles) {
    var catalog = new MemoryCatalog(LoadCluster.SETTINGS, List.of("a"));
    var store = FileStore.scratch(folder.resolve("files"));
    List<String> inputs = hasFiles ? List.of(write(store, 1)) : List.of();
    Catalog real = catalog.at("a");
    StateHold merge = real.hold();
    long purge = catalog.submit(Command.newBuilder().setRaiseFence(1)).orThrow().index();
    var merging = new AtomicBoolean(true);
    // The merge ends, and clean-up takes its input, just after the sweep's first look.
    Catalog view =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              if (method.getName().equals("holdsPurgedRecords") && merging.getAndSet(false)) {
                write(store, 2);
                merge.close();
                inputs.forEach(store::delete);
              }
              return method.invoke(real, arguments);
            });

    var task =
        SweepTask.newBuilder().setIndex(purge).setWaitSeconds(1).setErased(!hasFiles).build();

    assertEquals(1, new Sweeper(view, store, () -> {}).run(task).getOldFiles());
  }

  /** Not even root can delete a file of /proc. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sweepFailsWhileStagedFilesCannotBeDeleted(boolean atStart) throws IOException {
    Path undeletable = Path.of("/proc/self");
    assumeTrue(Files.exists(undeletable));
    var catalog = new MemoryCatalog(LoadCluster.SETTINGS, List.of("a"));
    var sweeper =
        new Sweeper(catalog.at("a"), FileStore.scratch(folder.resolve("files")), () -> {});
    Path link = Files.createSymbolicLink(folder.resolve("link"), undeletable);
    Path uploads = link.resolve("attr");
    try {
      assertEquals(0, sweeper.run(SweepTask.getDefaultInstance()).getOldFiles());
      if (atStart) {
        Workspace.deleteAllWithin(uploads);
      } else {
        Workspace.delete(uploads.resolve("current"));
      }

      assertThrows(UncheckedIOException.class, () -> sweeper.run(SweepTask.getDefaultInstance()));
    } finally {
      Files.delete(link);
    }

    Path staged = Files.createDirectories(uploads.resolve("current"));
    Path later = Files.createDirectories(uploads.resolve("later"));
    assertEquals(0, sweeper.run(SweepTask.getDefaultInstance()).getOldFiles());
    assertFalse(Files.exists(staged));
    assertTrue(Files.exists(later));
  }

  @Test
  void startDeletesNothingBehindALinkInPlaceOfUploads() throws IOException {
    Path others = Files.createDirectories(folder.resolve("scratch/others"));
    Path uploads = Files.createSymbolicLink(folder.resolve("uploads"), others.getParent());

    Workspace.deleteAllWithin(uploads);

    assertTrue(Files.exists(others));
    assertFalse(Files.isSymbolicLink(uploads));
  }

  @Test
  void sweepSyncsTheFoldersFromWhichFilesHaveGone() throws IOException {
    var catalog = new MemoryCatalog(LoadCluster.SETTINGS, List.of("a"));
    var store = FileStore.scratch(folder.resolve("files"));
    write(FileStore.scratch(store.setAsideFolder()), 1);
    var sweeper = new Sweeper(catalog.at("a"), store, () -> {});

    List<Path> synced =
        Syncs.during(() -> sweeper.run(SweepTask.newBuilder().setPurge(true).build()));

    assertFalse(Files.exists(store.setAsideFolder()));
    assertTrue(synced.containsAll(List.of(store.folder(), folder)), synced.toString());
  }

  private static String write(FileStore store, int content) {
    try (var out = store.create(FileKind.TEXT)) {
      out.writeLong(content);
      return out.finish().getName();
    }
  }

  @Test
  void restoredBackupOfAPurgedClusterHasNothingToPurge() throws IOException {
    try (var old = new LoadCluster(folder.resolve("old"), 2);
        var fresh = new LoadCluster(folder.resolve("fresh"), 2)) {
      old.load(new Cohort(CohortSpec.related(2, 10_000)).samples(0, 2));
      old.commit(new Change(null, false, List.of(Cohort.name(1))));
      var _ = old.nodes.getFirst().purge(false, Optional.empty());
      var backup = new ByteArrayOutputStream();
      old.backups().write(Optional.empty(), Set.of(), backup);

      fresh.restore(backup.toByteArray());

      assertEquals(List.of(), fresh.nodes.getFirst().loads.verifyPurge(0).problems());
    }
  }
}
