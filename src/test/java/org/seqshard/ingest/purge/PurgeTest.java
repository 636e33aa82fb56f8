package org.seqshard.ingest.purge;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.util.concurrent.Futures;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.OpenChange;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.suffix.Sections;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.ingest.Loads;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.BackupManifest;
import org.seqshard.wire.Command;
import org.seqshard.wire.CommitVersion;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.PinVersion;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Section;

class PurgeTest {
  private static final Cohort COHORT = new Cohort(CohortSpec.related(3, 20_000));

  private static final Traverser<File> FILES = com.google.common.io.Files.fileTraverser();

  private LoadCluster cluster;
  private Loads loads;

  @BeforeEach
  void loadThreeAndRemoveTheLast(@TempDir Path folder) {
    cluster = new LoadCluster(folder, 3);
    loads = cluster.nodes.getFirst().loads;
    cluster.load(COHORT.samples(0, 3));
    remove(2);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void binFilesAreThoseOfAClusterThatNeverHadTheSample(@TempDir Path folder) {
    assertEquals(List.of(0L, 1L, 2L), purge(false).endedVersions());

    try (var innocent = new LoadCluster(folder, 3)) {
      innocent.load(COHORT.samples(0, 2));
      assertEquals(files(innocent, RangeKind.BIN_RANGE), files(cluster, RangeKind.BIN_RANGE));
      assertEquals(innocent.suffixEntries(), cluster.suffixEntries());
    }
    assertThrows(SeqshardException.class, () -> cluster.catalog.state().dataset(1));
    cluster.load(COHORT.samples(3, 4));
    cluster.assertTwoLiveCopies();
    cluster.assertHoldsExactly(List.of(COHORT.sample(0), COHORT.sample(1), COHORT.sample(3)));
  }

  @Test
  void verificationPassesOnlyOnceEveryNodeHasDeletedItsOldFiles() {
    Change staged = cluster.upload(COHORT.samples(2, 3));
    cleanUp();
    assertEquals(1, loads.verifyPurge(0).problems().size());

    assertEquals(3, purge(false).problems().size());
    cleanUp();

    assertEquals(new PurgeReport(3, List.of(), List.of()), loads.verifyPurge(0));
    assertEquals(new PurgeReport(3, List.of(), List.of()), purge(false));
    var lost = assertThrows(SeqshardException.class, () -> cluster.commit(staged));
    assertEquals(ErrorCode.UPLOAD_LOST, lost.code());
    cluster.nodes.getLast().kill();
    assertTrue(loads.verifyPurge(0).problems().getFirst().contains(cluster.nodes.getLast().name));
  }

  @Test
  void deletedFilesThatQueriesHaveReadAreUnmapped() {
    cluster.assertHoldsExactly(COHORT.samples(0, 2));
    purge(false);
    cleanUp();

    assertEquals(List.of(), loads.verifyPurge(0).problems());

    assertTrue(Patience.await(Duration.ofSeconds(20), () -> !mapsDeletedFiles()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeThatMayBeShortOfRoomTakesLittleMoreThanTheIndexThatItMakes(boolean untold) {
    cluster.load(List.of(new Cohort(CohortSpec.related(4, 300_000)).sample(5)));
    long before = bytesOfFiles();
    // Of the one disk that the nodes share.
    cluster.freeBytes = untold ? Long.MAX_VALUE : before * 13 / 10;
    String silent = cluster.nodes.getLast().name;
    var most = new LongAccumulator(Math::max, 0);
    cluster.beforeCall =
        call -> {
          most.accumulate(bytesOfFiles());
          if (untold && call.method().equals("ReportRoom") && call.node().equals(silent)) {
            throw new SeqshardException(ErrorCode.UNAVAILABLE, "No answer.");
          }
        };

    purge(false);

    long taken = Math.max(most.get(), bytesOfFiles()) - before;
    cleanUp();
    assertTrue(taken <= 1.1 * bytesOfFiles(), taken + " bytes for " + bytesOfFiles());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeThatSavesRoomMakesTheSameIndex(boolean deep, @TempDir Path folder) {
    var settings = LoadCluster.SETTINGS.toBuilder().setRangeBytes(1 << 20).setDeepAt(deep ? 1 : 0);
    try (var tight = new LoadCluster(folder.resolve("tight"), 3, settings.build());
        var innocent = new LoadCluster(folder.resolve("innocent"), 3, settings.build())) {
      innocent.load(COHORT.samples(0, 6));
      tight.load(COHORT.samples(0, 7));
      tight.commit(new Change(null, false, List.of(Cohort.name(6))));
      tight.freeBytes = 0;

      tight.nodes.getFirst().purge(false, Optional.empty());

      Set<Section> sections = Ranges.bySection(tight.catalog.state().ranges()).keySet();
      assertEquals(deep, Sections.areDeep(sections));
      assertEquals(deep, sections.stream().anyMatch(section -> !section.getTrack().isEmpty()));
      assertEquals(files(innocent, RangeKind.BIN_RANGE), files(tight, RangeKind.BIN_RANGE));
      assertEquals(innocent.suffixEntries(), tight.suffixEntries());
      tight.load(COHORT.samples(6, 7));
      tight.assertTwoLiveCopies();
      tight.assertHoldsExactly(COHORT.samples(0, 7));
    }
  }

  @Test
  void purgeThatSavesRoomLeavesItToTheNextLoadToTurnDeep(@TempDir Path folder) {
    var settings = LoadCluster.SETTINGS.toBuilder().setRangeBytes(1 << 20).setDeepAt(0);
    try (var tight = new LoadCluster(folder.resolve("tight"), 3, settings.build())) {
      tight.load(COHORT.samples(0, 7));
      var image = tight.catalog.state().toImage().toBuilder();
      image.getHeadBuilder().getSettingsBuilder().setDeepAt(1);
      tight.catalog.replace(CatalogState.of(image.build()));
      tight.commit(new Change(null, false, List.of(Cohort.name(6))));
      tight.freeBytes = 0;

      tight.nodes.getFirst().purge(false, Optional.empty());

      assertFalse(Sections.areDeep(Ranges.bySection(tight.catalog.state().ranges()).keySet()));
      tight.assertHoldsExactly(COHORT.samples(0, 6));
      tight.load(COHORT.samples(6, 7));
      assertTrue(Sections.areDeep(Ranges.bySection(tight.catalog.state().ranges()).keySet()));
      tight.assertHoldsExactly(COHORT.samples(0, 7));
    }
  }

  @Test
  void purgeThatSavesRoomLeavesNewSectionsOfTracksToTheNextLoad(@TempDir Path folder) {
    var settings = LoadCluster.SETTINGS.toBuilder().setRangeBytes(1 << 20).setDeepAt(1);
    try (var tight = new LoadCluster(folder.resolve("tight"), 3, settings.build())) {
      tight.load(COHORT.samples(0, 7));
      Supplier<List<Section>> ofTracks =
          () ->
              Ranges.bySection(tight.catalog.state().ranges()).keySet().stream()
                  .filter(section -> !section.getTrack().isEmpty())
                  .toList();
      var drop = CommitVersion.newBuilder().addAllDroppedSections(ofTracks.get());
      drop.setParentVersion(1);
      tight.catalog.submit(Command.newBuilder().setCommitVersion(drop)).orThrow();
      tight.commit(new Change(null, false, List.of(Cohort.name(6))));
      tight.freeBytes = 0;

      tight.nodes.getFirst().purge(false, Optional.empty());

      assertEquals(List.of(), ofTracks.get());
      tight.assertHoldsExactly(COHORT.samples(0, 6));
      tight.load(COHORT.samples(6, 7));
      assertFalse(ofTracks.get().isEmpty());
      tight.assertHoldsExactly(COHORT.samples(0, 7));
    }
  }

  @Test
  void purgeThatSavesRoomOutlivesADeathAndThenATryThatFails() {
    cluster.freeBytes = 0;
    var discards = new AtomicInteger();
    cluster.beforeCall =
        call -> {
          if (call.method().equals("Discard") && discards.incrementAndGet() == 14) {
            cluster.nodes.getLast().kill();
          }
        };
    var failed = new AtomicBoolean();
    cluster.catalog.beforeSubmit =
        command -> {
          if (command.getCommitVersion().getPurge() && !failed.getAndSet(true)) {
            throw new SeqshardException(ErrorCode.UNAVAILABLE, "The first try fails at its end.");
          }
        };

    assertEquals(3, purge(false).version());

    assertEquals(2, cluster.live().size());
    cluster.assertTwoLiveCopies();
    cluster.assertHoldsExactly(COHORT.samples(0, 2));
  }

  private long bytesOfFiles() {
    return cluster.nodes.stream()
        .flatMap(
            node -> Streams.stream(FILES.breadthFirst(node.store.folder().resolve("..").toFile())))
        .filter(File::isFile)
        .mapToLong(File::length)
        .sum();
  }

  private boolean mapsDeletedFiles() {
    try (var mappings = Files.lines(Path.of("/proc/self/maps"))) {
      return mappings
          .filter(line -> line.endsWith("(deleted)"))
          .anyMatch(
              line ->
                  cluster.nodes.stream()
                      .anyMatch(node -> line.contains(node.store.folder() + "/")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void purgeWithNothingToRebuildDropsUploadsTemplatesAndFilesSetAside() throws IOException {
    purge(false);
    LoadCluster.Node node = cluster.nodes.getFirst();
    Change staged = cluster.upload(COHORT.samples(3, 4));
    String template =
        loads
            .templates()
            .upload(new ByteArrayInputStream(new byte[64]), Optional.empty())
            .template();
    assertEquals(8, loads.templates().piece(template, 0, 8).length);
    cleanUp();
    Files.createFile(Files.createDirectory(node.store.setAsideFolder()).resolve("file"));
    assertEquals(1, loads.verifyPurge(0).problems().size());

    assertEquals(new PurgeReport(3, List.of(), List.of()), purge(false));

    assertThrows(SeqshardException.class, () -> loads.templates().piece(template, 0, 8));
    assertThrows(SeqshardException.class, () -> cluster.commit(staged));
    assertFalse(Files.exists(node.store.setAsideFolder()));
  }

  @Test
  void repeatOfAPurgeSparesWhatALaterRecoveryHasSetAside() throws IOException {
    LoadCluster.Node node = cluster.nodes.getFirst();
    long since = cluster.catalog.state().index();
    Purge.Tickets same =
        attempt -> attempt.apply(OpenChange.named(cluster.catalog.at(node.name), 7, since));
    long purged = loads.purge(same, false, Optional.empty(), 0).version();
    cluster.load(COHORT.samples(3, 4));
    var image = cluster.catalog.state().toImage().toBuilder();
    image.getHeadBuilder().addLeapsBuilder().setVersion(purged + 1);
    cluster.catalog.replace(CatalogState.of(image.build()));
    Path file = Files.createFile(Files.createDirectory(node.store.setAsideFolder()).resolve("a"));

    assertEquals(purged, loads.purge(same, false, Optional.empty(), 0).version());
    assertTrue(Files.exists(file));

    purge(false);
    assertFalse(Files.exists(file));
  }

  /** Its count lacks the replaced track, and no retained record shows that any more. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeRebuildsAClusterOfTheFirstReleaseThatHasEditedASample(boolean changedSince) {
    var image = cluster.catalog.state().toImage().toBuilder();
    var live = image.getSamplesList().stream().filter(r -> r.getUntilVersion() == 0).toList();
    image.clearSamples().addAllSamples(live).getSamplesBuilder(0).setFromVersion(2);
    image.getHeadBuilder().clearUnpurgedSamples().clearCountsAllLosses();
    cluster.catalog.replace(CatalogState.of(image.build()));
    if (changedSince) {
      cluster.load(COHORT.samples(3, 4));
    }

    assertFalse(purge(false).endedVersions().isEmpty());
    assertEquals(List.of(), purge(false).endedVersions());
  }

  @Test
  @ExpectedToFail("journal/bugs/backup-holds-removed-samples.md")
  void backupHasNoDirectoryOfARemovedSample() throws IOException {
    for (Range range : backUp().getRangesList()) {
      assertFalse(hasDirectory(range, 2));
    }
  }

  @Test
  void backupSaysThatItMayHoldARemovedSampleUntilAPurge() throws IOException {
    assertFalse(backUp().getPurged());

    purge(false);

    BackupManifest manifest = backUp();
    assertTrue(manifest.getPurged());
    assertTrue(manifest.getRangesList().stream().noneMatch(range -> hasDirectory(range, 2)));
  }

  private BackupManifest backUp() throws IOException {
    var backup = new ByteArrayOutputStream();
    cluster.backups().write(Optional.empty(), Set.of(), backup);
    return BackupManifest.parseDelimitedFrom(new ByteArrayInputStream(backup.toByteArray()));
  }

  private boolean hasDirectory(Range range, int sample) {
    var holder =
        cluster.nodes.stream()
            .filter(n -> range.getFilesList().stream().allMatch(n.store::holds))
            .findAny()
            .orElseThrow();
    return DirectoryFiles.list(holder.store.open(range.getFilesList())).containsKey(sample);
  }

  @ParameterizedTest
  @ValueSource(strings = {"replaced track", "dropped track", "tags"})
  void purgeErasesWhatASampleHasLost(String loss) {
    purge(false);
    Set<String> before = files(cluster, RangeKind.BIN_RANGE);
    var seen = Optional.of(cluster.catalog.state().index());

    cluster.commit(new Change(List.of(changed(loss)), true, null));

    assertTrue(loads.verifyPurge(0).problems().getFirst().contains("since the last purge: 1"));
    assertThrows(SeqshardException.class, () -> cluster.nodes.getFirst().purge(false, seen));
    assertEquals(List.of(3L, 4L), purge(false).endedVersions());
    assertEquals(loss.equals("tags"), files(cluster, RangeKind.BIN_RANGE).containsAll(before));
    cleanUp();
    assertEquals(List.of(), loads.verifyPurge(0).problems());
  }

  private Change.Sample changed(String loss) {
    Change.Sample first = cluster.upload(COHORT.samples(0, 1)).samples().getFirst();
    Map<String, String> tracks = new TreeMap<>(first.tracks());
    String track = tracks.keySet().iterator().next();
    if (loss.equals("dropped track")) {
      tracks.remove(track);
    } else if (loss.equals("replaced track")) {
      tracks.put(track, tracks.values().stream().toList().getLast());
    }
    List<String> tags = loss.equals("tags") ? List.of("other") : first.tags();
    return new Change.Sample(first.name(), first.genome(), tags, first.attributes(), tracks);
  }

  @Test
  void pinnedVersionEndsOnlyOnRequest() {
    pin();

    var refusal = assertThrows(SeqshardException.class, () -> purge(false));

    assertTrue(refusal.getMessage().contains("paper"));
    assertEquals(3, purge(true).version());
    assertFalse(cluster.catalog.state().head().containsPins("paper"));
  }

  @Test
  void pinMadeJustBeforeThePurgeCommitsStopsIt() {
    cluster.catalog.beforeSubmit =
        command -> {
          if (command.getCommitVersion().getPurge()) {
            pin();
          }
        };

    assertEquals(
        ErrorCode.CONFLICT, assertThrows(SeqshardException.class, () -> purge(false)).code());

    assertEquals(3, cluster.catalog.state().dataset(1).samples().size());
  }

  @Test
  void purgeSeesAPinThatIsNotYetShown() {
    CatalogState unpinned = cluster.catalog.state();
    cluster.catalog.shown = state -> state.head().hasBuild() ? unpinned : state;
    pin();

    assertEquals(
        ErrorCode.CONFLICT, assertThrows(SeqshardException.class, () -> purge(false)).code());

    assertEquals(3, cluster.catalog.state().dataset(1).samples().size());
  }

  @Test
  void buildersOfAPurgeWaitForARemovalThatIsNotYetShown() {
    CatalogState before = cluster.catalog.state();
    remove(1);
    cluster.catalog.shown = state -> state.head().hasBuild() ? before : state;
    cluster.catalog.lagging = before;

    purge(false);

    for (Range range : cluster.catalog.state().ranges(RangeKind.BIN_RANGE)) {
      assertFalse(hasDirectory(range, 1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeThatWasGivenUpOnDoesNotEraseASampleRemovedLater(boolean begun) {
    var seen = Optional.of(cluster.catalog.state().index());
    var removed = new AtomicBoolean(!begun);
    if (!begun) {
      remove(1);
    }
    cluster.beforeCall =
        call -> {
          if (call.method().equals("Fetch") && !removed.getAndSet(true)) {
            remove(1);
          }
        };

    var refusal =
        assertThrows(SeqshardException.class, () -> cluster.nodes.getFirst().purge(true, seen));

    assertEquals(ErrorCode.UNAVAILABLE, refusal.code());
    assertEquals(2, cluster.catalog.state().dataset(2).samples().size());
  }

  @Test
  void purgeTakesInARemovalAndOutlivesADeathOnTheWay(@TempDir Path folder) {
    var struck = new AtomicBoolean();
    var killed = new AtomicBoolean();
    cluster.beforeCall =
        call -> {
          if (call.method().equals("Fetch") && !struck.getAndSet(true)) {
            remove(1);
          } else if (call.method().equals("BuildBins") && struck.get() && !killed.getAndSet(true)) {
            cluster.nodes.getLast().kill();
          }
        };

    assertEquals(4, purge(false).version());

    assertTrue(killed.get());
    try (var innocent = new LoadCluster(folder, 3)) {
      innocent.load(COHORT.samples(0, 1));
      assertEquals(files(innocent, RangeKind.BIN_RANGE), files(cluster, RangeKind.BIN_RANGE));
    }
    cluster.assertTwoLiveCopies();
    cluster.assertHoldsExactly(COHORT.samples(0, 1));
  }

  @Test
  void purgeThatSparesALaterRemovalErasesTheEarlierOneAndEveryHashOfItsName() {
    var removed = new AtomicBoolean();
    cluster.beforeCall =
        call -> {
          if (call.method().equals("BuildBins") && !removed.getAndSet(true)) {
            remove(1);
          }
        };
    var open =
        OpenChange.unnamed(cluster.catalog.at(cluster.nodes.getFirst().name), Optional.empty());

    assertEquals(
        List.of(0L, 1L),
        loads.purge(attempt -> attempt.apply(open), false, Optional.of(2L), 0).endedVersions());

    assertEquals(1, cluster.catalog.state().unpurgedSamples());
    assertEquals(2, cluster.catalog.state().head().getNameMarks().getNamesCount());
    cleanUp();
    cluster.assertVersionHolds(2, COHORT.samples(0, 2));
    assertEquals(List.of(2L, 3L, 4L), purge(false).endedVersions());
    assertEquals(1, cluster.catalog.state().head().getNameMarks().getNamesCount());
  }

  @Test
  void purgeThatStartsAgainSparesWhatWasRemovedSinceItsFirstTry() {
    remove(1);
    var open =
        OpenChange.unnamed(cluster.catalog.at(cluster.nodes.getFirst().name), Optional.empty());

    assertEquals(
        List.of(0L, 1L),
        loads.purge(attempt -> attempt.apply(open), false, Optional.of(2L), 0).endedVersions());

    assertEquals(1, cluster.catalog.state().head().getUnpurgedSamples());
    cleanUp();
    cluster.assertVersionHolds(2, COHORT.samples(0, 2));
    assertEquals(List.of(2L, 3L, 4L), purge(false).endedVersions());
  }

  @Test
  void tryThatComesAfterARemovalDoesNotVoidTheOneThatIsBuilding() {
    Catalog catalog = cluster.catalog.at(cluster.nodes.getFirst().name);
    long seen = catalog.current().index();
    Supplier<PurgeReport> sameId =
        () ->
            loads.purge(
                go -> go.apply(OpenChange.named(catalog, 7, seen)), false, Optional.of(2L), 0);
    var second = new FutureTask<>(sameId::get);
    Thread repeater = Thread.ofPlatform().daemon().unstarted(second);
    var removed = new AtomicBoolean();
    cluster.beforeCall =
        call -> {
          if (call.method().equals("BuildBins") && !removed.getAndSet(true)) {
            remove(1);
            repeater.start();
            var _ =
                Patience.await(
                    Duration.ofMinutes(1),
                    () -> second.isDone() || repeater.getState() == Thread.State.WAITING);
          }
        };

    assertEquals(List.of(0L, 1L), sameId.get().endedVersions());

    assertEquals(List.of(0L, 1L), Futures.getUnchecked(second).endedVersions());
  }

  private PurgeReport purge(boolean endPins) {
    return cluster.nodes.getFirst().purge(endPins, Optional.empty());
  }

  private void pin() {
    var pin = PinVersion.newBuilder().setName("paper").setVersion(1);
    cluster.catalog.submit(Command.newBuilder().setPinVersion(pin)).orThrow();
  }

  private void remove(int sample) {
    cluster.commit(new Change(null, false, List.of(Cohort.name(sample))));
  }

  private void cleanUp() {
    for (var node : cluster.nodes) {
      node.store.names().stream()
          .filter(name -> !files(cluster, RangeKind.BIN_RANGE).contains(name))
          .filter(name -> !files(cluster, RangeKind.SUFFIX_RANGE).contains(name))
          .forEach(node.store::delete);
    }
  }

  private static Set<String> files(LoadCluster of, RangeKind kind) {
    return of.catalog.state().ranges(kind).stream()
        .flatMap(range -> range.getFilesList().stream())
        .map(FileRef::getName)
        .collect(toSet());
  }
}
