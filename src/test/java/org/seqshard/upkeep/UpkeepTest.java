package org.seqshard.upkeep;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Sets;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Outcome;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.cluster.catalog.StateHold;
import org.seqshard.cluster.replica.Placement;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.BitRot;
import org.seqshard.ingest.LoadCluster.Node;
import org.seqshard.ingest.build.BuildTurns;
import org.seqshard.wire.BeginBuild;
import org.seqshard.wire.Command;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;

class UpkeepTest {
  private static final long LARGE = 1 << 30;

  @TempDir Path folder;

  @Test
  void mergesAndSplitsBetweenLoadsKeepFilesFewAndAnswersRight() {
    try (var test = new SteppedCluster(folder, 3, 12_000)) {
      test.load();
      int ranges = test.state().ranges().size();
      for (int batch = 1; batch < 12; batch++) {
        test.load();
        test.exhaust(upkeep -> upkeep.repair() || upkeep.rewrite());
        for (Range range : test.state().ranges()) {
          assertTrue(MergePolicy.byKind(range.getFilesList()).stream().allMatch(f -> f.size() < 3));
        }
      }
      test.settle();

      test.assertSound();
      assertTrue(test.state().ranges().size() > ranges);
      assertEquals(12, test.state().version());
    }
  }

  @Test
  void rangeALittleOverTheLimitIsSplitOnlyOnceLoadsHaveStopped() {
    int limit = 12_000;
    try (var test = new SteppedCluster(folder, 3, limit)) {
      BooleanSupplier someIsOver =
          () -> test.state().ranges().stream().anyMatch(range -> Ranges.bytes(range) > limit);
      for (int batch = 0; batch < 12 && !someIsOver.getAsBoolean(); batch++) {
        test.load();
        test.exhaust(upkeep -> upkeep.repair() || upkeep.rewrite());
      }
      assertTrue(someIsOver.getAsBoolean());

      test.settle();

      assertFalse(someIsOver.getAsBoolean());
    }
  }

  @Test
  void splitOutlastsLoadsThatLeaveNoGap() {
    try (var test = new SteppedCluster(folder, 3, 1 << 18)) {
      test.loadTooFewRanges();
      int ranges = test.state().ranges().size();
      var plain = test.submit;
      test.submit =
          (node, command) -> {
            if (command.getSplitRange().getBuild() != 0) {
              return plain.apply(node, command);
            }
            test.load();
            return new Outcome.Refused(ErrorCode.CONFLICT, "A load came first.");
          };

      test.step(Upkeep::rewrite);

      assertEquals(ranges + 1, test.state().ranges().size());
      test.cluster.assertHoldsExactly(test.loaded);
    }
  }

  @Test
  void nextBuildLeavesAGapForASplitThatWaits() {
    try (var test = new SteppedCluster(folder, 3, 1 << 18)) {
      test.loadTooFewRanges();
      int ranges = test.state().ranges().size();
      BuildTurns turns = test.node(0).loads.turns();
      CompletableFuture<Boolean> split;
      try (var _ = turns.take()) {
        split =
            CompletableFuture.supplyAsync(
                () -> test.step(Upkeep::rewrite), Thread::startVirtualThread);
        assertTrue(
            Patience.await(
                Duration.ofMinutes(1), () -> test.state().head().getWaitingSplitsCount() > 0));
      }

      try (var _ = turns.take()) {
        assertEquals(ranges + 1, test.state().ranges().size());
      }

      assertTrue(split.join());
    }
  }

  @Test
  void lostNodesCopiesAreMadeAgainAndItGetsAShareWhenItReturns() {
    try (var test = new SteppedCluster(folder, 5, LARGE)) {
      test.load();
      Node lost = test.node(2);
      lost.kill();
      test.load();
      test.settle();

      test.assertSound();
      for (Range range : test.state().ranges()) {
        assertEquals(range.getKind() == RangeKind.BIN_RANGE ? 3 : 4, range.getReplicasCount());
      }
      assertEquals(List.of(), test.rangesOf(lost));

      Node back = lost.restart();
      test.settle();

      test.assertSound();
      int bins = test.state().ranges(RangeKind.BIN_RANGE).size();
      int suffixes = test.state().ranges(RangeKind.SUFFIX_RANGE).size();
      assertEquals(bins * 3 / 5 + suffixes, test.rangesOf(back).size());
    }
  }

  @Test
  void replicaThatMissesALoadFetchesOnlyItsFilesAndReturnsInOneEntry() {
    try (var test = new SteppedCluster(folder, 6, LARGE)) {
      test.load();
      Node absent = test.node(5);
      List<Range> before = test.rangesOf(absent);
      test.cluster.catalog.setDownFor(absent.name, Duration.ofSeconds(5));
      test.load();
      test.cluster.catalog.setDownFor(absent.name, Duration.ZERO);
      int files = absent.store.names().size();
      long index = test.state().index();
      var chunks = new AtomicInteger();
      test.cluster.beforeCall = call -> chunks.addAndGet(call.caller() == absent ? 1 : 0);

      assertTrue(test.upkeep(absent).repair());

      assertEquals(before.size(), test.rangesOf(absent).size());
      assertEquals(index + 1, test.state().index());
      assertEquals(absent.store.names().size() - files, chunks.get());
    }
  }

  @Test
  void replicasMergeSuffixesForThemselvesAndCopyOnlyBins() {
    try (var test = new SteppedCluster(folder, 2, LARGE)) {
      test.load();
      test.load();
      test.load();
      Set<FileRef> before = files(test.state().ranges());
      var chunks = new AtomicInteger();
      test.cluster.beforeCall = call -> chunks.addAndGet(call.method().equals("ReadChunk") ? 1 : 0);

      test.settle();

      assertFalse(before.containsAll(files(test.state().ranges(RangeKind.SUFFIX_RANGE))));
      Set<FileRef> bins = files(test.state().ranges(RangeKind.BIN_RANGE));
      assertEquals(Sets.difference(bins, before).size(), chunks.get());
      test.assertSound();
    }
  }

  @Test
  void replicaThatCannotMergeSuffixesCopiesTheResult() {
    try (var test = new SteppedCluster(folder, 2, LARGE)) {
      test.load();
      test.load();
      test.load();
      Range range = test.state().ranges(RangeKind.SUFFIX_RANGE).getFirst();
      String merger = Collections.max(range.getReplicasList(), Placement.byLot(range.getId()));
      Node other = test.node(test.node(0).name.equals(merger) ? 1 : 0);
      other.store.delete(range.getFiles(0).getName());

      while (test.cluster.live().stream().anyMatch(node -> test.upkeep(node).rewrite())) {}

      assertEquals(1, test.state().range(range.getId()).orElseThrow().getFilesCount());
      test.cluster.assertTwoLiveCopies();
    }
  }

  private static Set<FileRef> files(List<Range> ranges) {
    return ranges.stream().flatMap(r -> r.getFilesList().stream()).collect(Collectors.toSet());
  }

  @Test
  void growingSuffixArrayIsHalvedIntoGroupsThatNodesHoldWhole() {
    try (var test = new SteppedCluster(folder, 7, 6_000)) {
      test.load();
      test.load();
      test.settle();

      test.assertSound();
      Map<Integer, Set<String>> byGroup = new HashMap<>();
      for (Range range : test.state().ranges(RangeKind.SUFFIX_RANGE)) {
        Set<String> replicas = Set.copyOf(range.getReplicasList());
        assertEquals(replicas, byGroup.computeIfAbsent(range.getGroup(), _ -> replicas));
      }
      assertTrue(byGroup.size() > 1);
    }
  }

  @Test
  void repairGoesElsewhereWhenANodeTakesNoFiles() {
    try (var test = new SteppedCluster(folder, 4, LARGE)) {
      test.load();
      test.node(0).kill();
      test.cluster.beforeCall =
          call -> {
            if (call.caller() == test.node(2) && call.method().equals("ReadChunk")) {
              throw new SeqshardException(ErrorCode.UNAVAILABLE, "No space left on device");
            }
          };

      test.exhaust(Upkeep::repair);

      test.cluster.assertTwoLiveCopies();
    }
  }

  @Test
  void repairThatGoesRoundAFullNodeKeepsBothZones() {
    try (var test = new SteppedCluster(folder, 6, LARGE)) {
      Set<String> second = Set.of(test.node(3).name, test.node(4).name, test.node(5).name);
      var zoned = test.state().toImage().toBuilder();
      zoned.getNodesBuilderList().forEach(n -> n.setZone(second.contains(n.getName()) ? "b" : "a"));
      test.cluster.catalog.replace(CatalogState.of(zoned.build()));
      test.load();
      test.settle();
      test.node(3).kill();
      test.cluster.beforeCall =
          call -> {
            if (call.caller() == test.node(4) && call.method().equals("ReadChunk")) {
              throw new SeqshardException(ErrorCode.UNAVAILABLE, "No space left on device");
            }
          };

      for (int tries = 0; tries < 20; tries++) {
        test.exhaust(Upkeep::repair);
        test.pass(Duration.ofSeconds(17));
      }

      for (Range range : test.state().ranges()) {
        var live = range.getReplicasList().stream().filter(n -> !n.equals(test.node(3).name));
        assertEquals(2, live.map(second::contains).distinct().count(), range.toString());
      }
    }
  }

  @Test
  void repairFindsTheFewNodesThatTakeFiles() {
    try (var test = new SteppedCluster(folder, 8, LARGE)) {
      test.load();
      test.node(0).kill();
      Set<String> roomy = Set.of(test.node(1).name, test.node(2).name, test.node(3).name);
      test.cluster.beforeCall =
          call -> {
            if (!roomy.contains(call.caller().name) && call.method().equals("ReadChunk")) {
              throw new SeqshardException(ErrorCode.UNAVAILABLE, "No space left on device");
            }
          };

      for (int tries = 0; tries < 20; tries++) {
        test.exhaust(Upkeep::repair);
        test.pass(Duration.ofSeconds(17));
      }

      for (Range range : test.state().ranges()) {
        assertTrue(
            range.getReplicasList().stream().filter(n -> !n.equals(test.node(0).name)).count()
                >= 3);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainGoesElsewhereWhenANodeTakesNoFiles(boolean lost) {
    for (int full = 1; full < 4; full++) {
      try (var test = new SteppedCluster(folder.resolve("full-" + full), 4, LARGE)) {
        test.load();
        var refusing = test.node(full);
        test.cluster.beforeCall =
            call -> {
              if (call.caller() == refusing && call.method().equals("ReadChunk")) {
                throw new SeqshardException(ErrorCode.UNAVAILABLE, "No space left on device");
              }
            };
        if (lost) {
          test.node(0).kill();
        }
        test.drain(0, true);

        for (int tries = 0; tries < 8; tries++) {
          test.exhaust(Upkeep::repair);
          test.pass(Duration.ofSeconds(5));
        }

        assertEquals(List.of(), test.rangesOf(test.node(0)));
        test.cluster.assertTwoLiveCopies();
      }
    }
  }

  @Test
  void drainingNeverLeavesTooFewCopies() {
    try (var test = new SteppedCluster(folder, 3, LARGE)) {
      test.load();
      test.drain(0, true);
      test.settle();
      assertEquals(List.of(), test.node(0).store.names());

      var refusal = assertThrows(SeqshardException.class, () -> test.drain(1, true));
      assertEquals(ErrorCode.CONFLICT, refusal.code());
      assertTrue(refusal.getMessage().startsWith("Too few nodes"), refusal.getMessage());
      // An earlier release would have allowed it, and its catalog may still say so.
      var image = test.state().toImage().toBuilder();
      image.getNodesBuilderList().stream()
          .filter(node -> node.getName().equals(test.node(1).name))
          .forEach(node -> node.setDraining(true));
      test.cluster.catalog.replace(CatalogState.of(image.build()));
      test.settle();

      test.assertSound();
    }
  }

  @Test
  void nodeThatIsDrainedAndGoneLeavesTheClusterSoThatAPurgeCanSucceed() {
    try (var test = new SteppedCluster(folder, 7, LARGE)) {
      test.load();
      Node gone = test.node(6);
      gone.kill();
      test.settle();
      assertEquals(1, test.node(0).loads.verifyPurge(0).problems().size());

      test.drain(gone.name, true);
      test.settle();

      assertFalse(test.state().nodes().containsKey(gone.name));
      assertEquals(List.of(), test.node(0).loads.verifyPurge(0).problems());
      test.assertSound();
    }
  }

  @Test
  void nodeThatTakesARestoreKeepsOnlyItsOwnRanges() throws IOException {
    try (var old = new SteppedCluster(folder.resolve("old"), 2, LARGE);
        var fresh = new SteppedCluster(folder.resolve("fresh"), 4, LARGE)) {
      old.load();
      var backup = new ByteArrayOutputStream();
      old.cluster.backups().write(Optional.empty(), Set.of(), backup);

      fresh.cluster.restore(backup.toByteArray());

      assertTrue(fresh.rangesOf(fresh.node(0)).size() < fresh.state().ranges().size());
      fresh.loaded.addAll(old.loaded);
      fresh.assertSound();
    }
  }

  @Test
  void pinKeepsMergedFilesUntilItIsClosed() {
    try (var test = new SteppedCluster(folder, 2, LARGE)) {
      test.load();
      test.load();
      Node node = test.node(0);
      List<String> before = node.store.names();
      try (StateHold _ = test.cluster.catalog.at(node.name).hold()) {
        test.settle();
        assertTrue(node.store.names().containsAll(before));
      }

      test.settle();

      assertFalse(node.store.names().containsAll(before));
      test.assertSound();
    }
  }

  @Test
  void buildKeepsItsFilesUntilItsNodeIsLost() {
    try (var test = new SteppedCluster(folder, 3, LARGE)) {
      Node builder = test.node(2);
      var begin = BeginBuild.newBuilder().setBuilder(test.state().holder(builder.name));
      builder.loads.close();
      test.cluster.catalog.submit(Command.newBuilder().setBeginBuild(begin)).orThrow();
      FileRef file;
      try (var out = test.node(1).store.create(FileKind.TEXT)) {
        file = out.finish();
      }

      test.settle();
      assertTrue(test.node(1).store.holds(file));

      builder.kill();
      test.settle();
      assertFalse(test.node(1).store.holds(file));
    }
  }

  @Test
  void mergesDoNotLaunderSilentDamage() {
    try (var test = new SteppedCluster(folder, 2, LARGE)) {
      test.load();
      test.load();
      test.load();
      var random = new SplittableRandom(1);
      for (Range range : test.state().ranges()) {
        // Each file stays sound on one node, and whichever node merges has damaged inputs.
        for (FileRef file : range.getFilesList()) {
          Node node = test.node(random.nextInt(2));
          node.store.open(file);
          BitRot.flip(
              node.store.path(file.getName()), random.nextLong(file.getBytes() * Byte.SIZE));
        }
      }

      test.cluster.live().forEach(node -> test.upkeep(node).rewrite());
      for (int round = 0; round < 3; round++) {
        test.pass(Scrub.LEAST_ROUND);
        test.cluster.live().forEach(node -> test.upkeep(node).tidy());
      }
      test.settle();

      test.assertSound();
    }
  }

  @Test
  void scrubReplacesAFileDamagedWithoutTrace() throws IOException {
    try (var test = new SteppedCluster(folder, 2, LARGE)) {
      test.load();
      Node node = test.node(0);
      Path path = node.store.path(test.rangesOf(node).getFirst().getFiles(0).getName());
      byte[] sound = Files.readAllBytes(path);
      BitRot.flip(path, 70 * Byte.SIZE);
      Upkeep upkeep = test.upkeep(node);
      Set<String> meanwhile = ConcurrentHashMap.newKeySet();
      test.cluster.beforeCall = _ -> meanwhile.addAll(upkeep.problems());

      upkeep.tidy();
      test.pass(Scrub.LEAST_ROUND);
      test.settle();

      assertEquals(Set.of("has damaged files, and is replacing them."), meanwhile);
      assertEquals(List.of(), upkeep.problems());
      assertArrayEquals(sound, Files.readAllBytes(path));
      test.assertSound();
    }
  }

  @Test
  void rangeIsPiecedTogetherWhenEachReplicaHasLostAnotherFile() {
    try (var test = new SteppedCluster(folder, 2, LARGE)) {
      test.load();
      Range range = test.state().ranges().getFirst();
      test.node(0).store.delete(range.getFiles(0).getName());
      test.node(1).store.delete(range.getFiles(1).getName());
      for (int node = 0; node < 2; node++) {
        test.node(node).kill();
        test.node(node).restart();
      }
      assertEquals(0, test.state().ranges().getFirst().getReplicasCount());

      test.settle();

      test.assertSound();
    }
  }

  @Test
  void hotRangeGainsAReplicaAndLosesItWhenCool() {
    try (var test = new SteppedCluster(folder, 3, LARGE)) {
      test.load();
      test.settle();
      int id = test.state().ranges().getFirst().getId();
      Duration allCores = Heat.WINDOW.multipliedBy(Runtime.getRuntime().availableProcessors());
      test.busyNanos.put(id, allCores.toNanos());
      test.pass(Heat.WINDOW);

      test.exhaust(Upkeep::repair);
      assertEquals(3, test.state().ranges().getFirst().getReplicasCount());

      test.settle();
      assertEquals(2, test.state().ranges().getFirst().getReplicasCount());
    }
  }
}
