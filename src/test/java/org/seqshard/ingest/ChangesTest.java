package org.seqshard.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.InParallel;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.Command;

class ChangesTest {
  private static final Cohort COHORT = new Cohort(new CohortSpec(1, 20_000, 2, true, false));

  private final SampleInput first = COHORT.sample(0);
  private final SampleInput second = COHORT.sample(1);
  private LoadCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new LoadCluster(folder, 3);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void batchesAddUpAndARepeatNamesTheVersionThatAddedIt() {
    Change batch = cluster.upload(COHORT.samples(0, 3));

    assertEquals(new Outcome(1, true), cluster.commit(batch));
    assertEquals(new Outcome(2, true), cluster.load(COHORT.samples(2, 5)));

    assertEquals(new Outcome(1, false), cluster.commit(batch));
    assertEquals(new Outcome(2, false), cluster.load(COHORT.samples(0, 4)));
    cluster.assertTwoLiveCopies();
    cluster.assertHoldsExactly(COHORT.samples(0, 5));
  }

  @Test
  void removalThatIsReadLateSparesTheSampleLoadedSince() {
    cluster.load(List.of(first, second));
    var removal = new Change(null, false, List.of(second.name()));
    assertEquals(new Outcome(2, true), cluster.commit(removal, 1));
    assertEquals(new Outcome(2, false), cluster.commit(removal, 1));
    cluster.load(List.of(second));

    assertRefused(ErrorCode.UNAVAILABLE, "came first", () -> cluster.commit(removal, 1));
    LoadCluster.Node raw = cluster.live().getFirst();
    assertRefused(ErrorCode.CONFLICT, "?since=3", () -> raw.commit(removal, Optional.empty()));

    cluster.assertHoldsExactly(List.of(first, second));
  }

  @Test
  void loadThatIsReadLateDoesNotBringBackASampleWhoseNameIsForgotten() {
    cluster.load(List.of(first));
    Change late = cluster.upload(List.of(second));
    cluster.load(List.of(second));
    cluster.commit(new Change(null, false, List.of(second.name())));
    var node = cluster.live().getFirst();
    cluster.catalog.submit(Command.newBuilder().setKeepVersions(1)).orThrow();

    assertRefused(ErrorCode.UNAVAILABLE, "came first", () -> cluster.commit(late, 1));
    assertRefused(ErrorCode.CONFLICT, "?since=3", () -> node.commit(late, Optional.empty()));
    cluster.assertHoldsExactly(List.of(first));

    Change fresh = cluster.upload(List.of(COHORT.sample(2)));
    assertEquals(new Outcome(4, true), node.commit(fresh, Optional.empty()));
  }

  @Test
  void otherContentUnderAStoredNameRefusesTheWholeBatchUnlessItReplaces() {
    cluster.load(List.of(first));
    var impostor = new SampleInput(first.name(), first.tags(), Map.of(), second.fasta(), Map.of());
    Change batch = cluster.upload(List.of(COHORT.sample(2), impostor));

    assertRefused(ErrorCode.CONFLICT, "another genome", () -> cluster.commit(batch));
    assertRefused(
        ErrorCode.CONFLICT, "other tags", () -> cluster.load(List.of(tagged(first, "x"))));
    cluster.assertHoldsExactly(List.of(first));

    assertEquals(new Outcome(2, true), cluster.commit(new Change(batch.samples(), true, null)));
    cluster.assertHoldsExactly(List.of(COHORT.sample(2), impostor));
  }

  @Test
  void replacingASampleByTheSameGenomeIndexesOnlyItsNewTracks() {
    cluster.load(List.of(first));
    var peaksAsGenes = Map.of(Cohort.GENE, first.tracks().get(Cohort.PEAK));
    var revised =
        new SampleInput(first.name(), List.of("x"), Map.of(), first.fasta(), peaksAsGenes);
    var change = new Change(cluster.upload(List.of(revised)).samples(), true, null);

    assertEquals(new Outcome(2, true), cluster.commit(change));

    assertEquals(new Outcome(2, false), cluster.commit(change));
    assertEquals(1, cluster.catalog.state().nextSampleId());
    cluster.assertHoldsExactly(List.of(revised));
  }

  @Test
  void everyNodeCutsByOneTableUntilAPurge() {
    var _ = cutAt(keeper(), first);
    String guided = cutAt(keeper(), second);

    cluster.nodes.forEach(node -> assertEquals(guided, cutAt(node, second)));
    cluster.load(List.of(first));
    cluster.commit(new Change(null, false, List.of(first.name())));
    assertEquals(3, keeper().purge(false, Optional.empty()).version());
    cluster.nodes.forEach(node -> assertNotEquals(guided, cutAt(node, second)));
  }

  @Test
  void nodeRemembersTheKeepersAnswersButNotItsOwnGuesses() {
    var _ = cutAt(keeper(), first);
    String guided = cutAt(keeper(), second);
    LoadCluster.Node node = lastByName();

    cutOffTheKeeper();
    assertNotEquals(guided, cutAt(node, second));
    cluster.beforeCall = _ -> {};
    assertEquals(guided, cutAt(node, second));
    cutOffTheKeeper();
    assertEquals(guided, cutAt(node, second));
  }

  @Test
  void nextKeeperPassesOnWhatTheDeadOneTaughtIt() {
    var _ = cutAt(keeper(), first);
    LoadCluster.Node dying = keeper();
    List<LoadCluster.Node> others = new ArrayList<>(cluster.nodes);
    others.removeAll(List.of(dying, lastByName()));
    var _ = cutAt(others.getFirst(), first);
    String guided = cutAt(dying, second);

    dying.kill();

    assertEquals(guided, cutAt(lastByName(), second));
  }

  @Test
  void genomeThatIsCutAnotherWayIsStillARepeatAndTakesNewTracks() {
    var both = List.of(keeper().upload(first), keeper().upload(second));
    cluster.commit(new Change(both, false, null));
    LoadCluster.Node node = lastByName();
    cutOffTheKeeper();
    Change.Sample again = node.upload(second);
    assertNotEquals(cluster.catalog.state().dataset().sample(second.name()).getCut(), cut(again));

    assertEquals(new Outcome(1, false), cluster.commit(new Change(List.of(again), true, null)));
    assertEquals(new Outcome(1, false), cluster.commit(new Change(List.of(again), false, null)));

    SampleInput revised = withGenes(second, second.tracks().get(Cohort.PEAK));
    var change = new Change(List.of(node.upload(revised)), true, null);
    assertEquals(new Outcome(2, true), cluster.commit(change));
    cluster.assertHoldsExactly(List.of(first, revised));

    // A track for the stored bins, beside a genome that is cut the other way.
    Change.Sample whole = keeper().upload(second);
    Map<String, String> tracks = new HashMap<>(whole.tracks());
    var stored = new TrackTarget.OfSample(second.name());
    tracks.put(Cohort.GENE, node.upload(second.tracks().get(Cohort.GENE), stored));
    var mixed = new Change.Sample(second.name(), whole.genome(), second.tags(), null, tracks);
    assertEquals(new Outcome(3, true), cluster.commit(new Change(List.of(mixed), true, null)));
    cluster.assertHoldsExactly(List.of(first, second));
  }

  private LoadCluster.Node keeper() {
    return Collections.min(cluster.nodes, Comparator.comparing(node -> node.name));
  }

  private LoadCluster.Node lastByName() {
    return Collections.max(cluster.nodes, Comparator.comparing(node -> node.name));
  }

  private void cutOffTheKeeper() {
    cluster.beforeCall =
        call -> {
          if (call.method().equals("FindHomes")) {
            throw Status.UNAVAILABLE.asRuntimeException();
          }
        };
  }

  private static String cutAt(LoadCluster.Node node, SampleInput sample) {
    return cut(node.upload(sample));
  }

  private static String cut(Change.Sample sample) {
    return Receipts.parse(Objects.requireNonNull(sample.genome())).getCut();
  }

  @Test
  void tracksAreAddedAndReplacedWithoutTheGenome() {
    var bare = new SampleInput(first.name(), first.tags(), Map.of(), first.fasta(), Map.of());
    cluster.load(List.of(bare, second));
    TrackInput genes = first.tracks().get(Cohort.GENE);
    TrackInput peaks = first.tracks().get(Cohort.PEAK);

    assertEquals(new Outcome(2, true), putTrack(genes, false));
    cluster.assertHoldsExactly(List.of(withGenes(bare, genes), second));
    assertEquals(new Outcome(2, false), putTrack(genes, false));
    assertRefused(ErrorCode.CONFLICT, "another track", () -> putTrack(peaks, false));
    assertEquals(new Outcome(3, true), putTrack(peaks, true));

    cluster.assertHoldsExactly(List.of(withGenes(bare, peaks), second));
    assertEquals(
        4,
        commit(new Change.Sample(first.name(), null, null, Map.of("site", "Oslo"), null))
            .version());
    assertEquals(new Outcome(1, false), cluster.load(List.of(bare)));
  }

  @Test
  void trackIsUploadedToAnyNodeButBelongsToItsGenome() {
    Change.Sample one = cluster.nodes.get(0).upload(first);
    Change.Sample other = cluster.nodes.get(0).upload(second);
    String track =
        cluster
            .nodes
            .get(1)
            .upload(first.tracks().get(Cohort.GENE), new TrackTarget.OfUpload(one.genome(), null));

    assertRefused(
        ErrorCode.CONFLICT,
        "another genome",
        () -> commit(new Change.Sample("x", other.genome(), null, null, Map.of("gene", track))));
    commit(new Change.Sample("x", one.genome(), null, null, Map.of("gene", track)));

    var tracks = Map.of("gene", first.tracks().get(Cohort.GENE));
    cluster.assertHoldsExactly(
        List.of(new SampleInput("x", List.of(), Map.of(), first.fasta(), tracks)));
  }

  @Test
  void retagAndRemovalAreOneVersionEachAndSafeToRepeat() {
    cluster.load(List.of(first, second));
    var retag = new Change.Sample(first.name(), null, List.of("x"), null, null);
    var removal = new Change(null, false, List.of(second.name()));

    assertEquals(new Outcome(2, true), commit(retag));
    assertEquals(new Outcome(3, true), cluster.commit(removal));
    assertEquals(new Outcome(2, false), commit(retag));
    assertEquals(new Outcome(3, false), cluster.commit(removal));

    cluster.assertHoldsExactly(List.of(tagged(first, "x")));
    assertRefused(
        ErrorCode.UNKNOWN_NAME,
        "Did you mean",
        () -> cluster.commit(new Change(null, false, List.of("S"))));
    assertEquals(new Outcome(4, true), cluster.load(List.of(second)));
    cluster.assertHoldsExactly(List.of(tagged(first, "x"), second));
  }

  @Test
  void changeDoesNotWaitForTheLastVersionToShow() {
    cluster.load(List.of(first, second));
    CatalogState shown = cluster.catalog.state();
    cluster.catalog.shown = _ -> shown;

    commit(new Change.Sample(first.name(), null, List.of("x"), null, null));

    assertEquals(
        new Outcome(3, true), cluster.commit(new Change(null, false, List.of(second.name()))));
  }

  @Test
  void loadThatIsOvertakenAtItsCommitIsNotBuiltAgain() {
    cluster.load(List.of(first));
    var builds = new AtomicInteger();
    var overtaken = new AtomicBoolean();
    cluster.catalog.beforeSubmit =
        command -> {
          builds.addAndGet(command.hasBeginBuild() ? 1 : 0);
          if (command.hasCommitVersion() && !overtaken.getAndSet(true)) {
            commit(new Change.Sample(first.name(), null, List.of("x"), null, null));
          }
        };

    assertEquals(new Outcome(3, true), cluster.load(List.of(second)));

    assertEquals(1, builds.get());
    cluster.assertHoldsExactly(List.of(tagged(first, "x"), second));
  }

  @Test
  void nodesBuildInOrderOfArrival() {
    List<String> order = new CopyOnWriteArrayList<>();
    List<CompletableFuture<Void>> waiters = new ArrayList<>();
    Function<LoadCluster.Node, Runnable> build =
        node ->
            () -> {
              try (var _ = node.loads.turns().take()) {
                order.add(node.name);
              }
            };
    LoadCluster.Node eager = cluster.nodes.getFirst();
    try (var _ = eager.loads.turns().take()) {
      for (LoadCluster.Node node : List.of(cluster.nodes.get(2), cluster.nodes.get(1))) {
        waiters.add(CompletableFuture.runAsync(build.apply(node), Thread::startVirtualThread));
        assertTrue(
            Patience.await(
                Duration.ofMinutes(1),
                () -> cluster.catalog.state().head().getBuildQueueList().contains(node.name)));
      }
    }

    build.apply(eager).run();

    waiters.forEach(CompletableFuture::join);
    assertEquals(cluster.nodes.reversed().stream().map(node -> node.name).toList(), order);
  }

  @Test
  void nodesThatLoseTheRaceForATurnHandTheirChangesOver() {
    var racing = new CountDownLatch(cluster.nodes.size());
    var handedOver = new CompletableFuture<Boolean>();
    cluster.catalog.beforeSubmit =
        command -> {
          if (command.hasBeginBuild()) {
            racing.countDown();
            Uninterruptibles.awaitUninterruptibly(racing);
          } else if (command.hasCommitVersion() && !handedOver.isDone()) {
            handedOver.complete(Patience.await(Duration.ofSeconds(20), this::othersAreIdle));
          }
        };
    List<SampleInput> samples = COHORT.samples(0, cluster.nodes.size());
    List<Change> changes = samples.stream().map(one -> cluster.upload(List.of(one))).toList();

    var _ =
        InParallel.sideBySide(
            changes,
            change -> cluster.nodes.get(changes.indexOf(change)).commit(change, Optional.empty()));

    assertTrue(handedOver.join());
    assertEquals(samples.size(), cluster.catalog.state().dataset().samples().size());
  }

  private boolean othersAreIdle() {
    String builder = cluster.catalog.state().head().getBuild().getBuilder().getNode();
    return cluster.nodes.stream()
        .allMatch(node -> node.name.equals(builder) || node.loads.tasks().isEmpty());
  }

  @Test
  void changesThatWaitAreBuiltAsOneAndKeepTheirOwnOutcomes() {
    cluster.load(COHORT.samples(0, 1));
    List<Change> changes = new ArrayList<>();
    IntStream.range(1, 4).forEach(i -> changes.add(cluster.upload(COHORT.samples(i, i + 1))));
    var genes =
        Map.of(
            "more",
            cluster
                .nodes
                .getFirst()
                .upload(first.tracks().get(Cohort.GENE), new TrackTarget.OfSample(first.name())));
    changes.add(
        new Change(List.of(new Change.Sample(first.name(), null, null, null, genes)), false, null));
    var builds = new AtomicInteger();
    LoadCluster.Node builder = cluster.nodes.getFirst();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    try (var _ = builder.loads.turns().take()) {
      for (Change change : changes) {
        LoadCluster.Node taker = cluster.nodes.get(outcomes.size() % 3);
        outcomes.add(
            CompletableFuture.supplyAsync(
                () -> taker.commit(change, Optional.of(1L)), Thread::startVirtualThread));
        assertTrue(
            Patience.await(
                Duration.ofMinutes(1),
                () ->
                    builder
                        .loads
                        .tasks()
                        .equals(List.of("changes that wait for a build: " + outcomes.size()))));
      }
      assertEquals(2, cluster.commit(new Change(null, false, List.of(first.name()))).version());
      cluster.catalog.beforeSubmit = command -> builds.addAndGet(command.hasBeginBuild() ? 1 : 0);
    }

    assertEquals(
        List.of(3L, 4L, 5L),
        outcomes.stream().limit(3).map(outcome -> outcome.join().version()).toList());
    assertThrows(CompletionException.class, outcomes.getLast()::join);
    assertEquals(1, builds.get());
    assertEquals(2, cluster.catalog.state().dataset(4).samples().size());
    cluster.assertHoldsExactly(COHORT.samples(1, 4));
  }

  @Test
  void changeThatIsTooLargeForTheCatalogIsRefusedAlone() {
    cluster.load(COHORT.samples(0, 1));
    String large = COHORT.samples(2, 3).getFirst().name();
    cluster.catalog.beforeSubmit =
        command -> {
          if (command.getCommitVersion().toString().contains('"' + large + '"')) {
            throw new SeqshardException(ErrorCode.TOO_LARGE, "The catalog is full.");
          }
        };
    LoadCluster.Node builder = cluster.nodes.getFirst();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    try (var _ = builder.loads.turns().take()) {
      for (int i = 1; i < 4; i++) {
        Change change = cluster.upload(COHORT.samples(i, i + 1));
        outcomes.add(
            CompletableFuture.supplyAsync(
                () -> builder.commit(change, Optional.of(1L)), Thread::startVirtualThread));
        assertTrue(
            Patience.await(
                Duration.ofMinutes(1),
                () ->
                    builder
                        .loads
                        .tasks()
                        .contains("changes that wait for a build: " + outcomes.size())));
      }
    }

    assertEquals(2, outcomes.getFirst().join().version());
    assertEquals(3, outcomes.getLast().join().version());
    var refusal = assertThrows(CompletionException.class, outcomes.get(1)::join).getCause();
    assertTrue(refusal instanceof SeqshardException e && e.code() == ErrorCode.TOO_LARGE);
  }

  @Test
  void concurrentLoadsQueue() {
    List<Change> batches =
        IntStream.range(0, 6).mapToObj(i -> cluster.upload(COHORT.samples(i, i + 1))).toList();

    List<Long> versions =
        InParallel.sideBySide(
            batches,
            batch ->
                cluster
                    .nodes
                    .get(batches.indexOf(batch) % 3)
                    .commit(batch, Optional.empty())
                    .version());

    assertEquals(List.of(1L, 2L, 3L, 4L, 5L, 6L), versions.stream().sorted().toList());
    cluster.assertHoldsExactly(COHORT.samples(0, 6));
  }

  @Test
  void firstLoadMayHaveNoSuffixes() {
    var speck =
        new SampleInput(
            "speck", List.of(), Map.of(), InputFile.ofText("s", ">a\nAC\n>b\n"), Map.of());

    cluster.load(List.of(speck));
    cluster.load(List.of(first));

    cluster.assertHoldsExactly(List.of(speck, first));
  }

  @Test
  void badInputIsRefusedAndLeavesNothing() {
    var node = cluster.nodes.getFirst();
    var protein =
        new SampleInput("p", List.of(), Map.of(), InputFile.ofText("p", ">a\nLIP\n"), Map.of());
    assertRefused(ErrorCode.BAD_INPUT, "protein", () -> node.upload(protein));
    assertEquals(List.of(), List.of(node.scratch.toFile().list()));

    String genome = node.upload(first).genome();
    var stray = new TrackInput(InputFile.ofText("t", "nowhere\t1\t2\n"), RegionOptions.DEFAULT);
    assertRefused(
        ErrorCode.BAD_INPUT,
        "nowhere",
        () -> node.upload(stray, new TrackTarget.OfUpload(genome, null)));
    var good = new Change.Sample("a", genome, null, null, null);
    assertRefused(ErrorCode.BAD_INPUT, "twice", () -> commit(good, good));
    assertRefused(ErrorCode.BAD_INPUT, "no sample", this::commit);
    assertRefused(
        ErrorCode.BAD_INPUT,
        "name",
        () -> commit(new Change.Sample("a\tb", genome, null, null, null)));
    assertRefused(
        ErrorCode.BAD_INPUT,
        "receipt",
        () -> commit(new Change.Sample("a", "?", null, null, null)));
    assertRefused(
        ErrorCode.BAD_INPUT,
        "track upload",
        () -> commit(new Change.Sample("a", genome, null, null, Map.of("t", genome))));
    assertRefused(
        ErrorCode.TOO_LARGE,
        "limit",
        () -> commit(new Change.Sample("a".repeat(1001), genome, null, null, null)));
    node.loads.discard(List.of(genome));
    assertRefused(ErrorCode.UPLOAD_LOST, "again", () -> commit(good));
    assertEquals(0, cluster.catalog.state().version());
  }

  private Outcome putTrack(TrackInput track, boolean replace) {
    String upload = cluster.nodes.getLast().upload(track, new TrackTarget.OfSample(first.name()));
    var edit = new Change.Sample(first.name(), null, null, null, Map.of(Cohort.GENE, upload));
    return cluster.commit(new Change(List.of(edit), replace, null));
  }

  private Outcome commit(Change.Sample... samples) {
    return cluster.commit(new Change(Arrays.asList(samples), false, null));
  }

  private static SampleInput tagged(SampleInput sample, String tag) {
    return new SampleInput(
        sample.name(), List.of(tag), sample.attributes(), sample.fasta(), sample.tracks());
  }

  private static SampleInput withGenes(SampleInput sample, TrackInput genes) {
    Map<String, TrackInput> tracks = new HashMap<>(sample.tracks());
    tracks.put(Cohort.GENE, genes);
    return new SampleInput(
        sample.name(), sample.tags(), sample.attributes(), sample.fasta(), tracks);
  }

  private static void assertRefused(ErrorCode code, String words, Executable change) {
    var refusal = assertThrows(SeqshardException.class, change);
    assertEquals(code, refusal.code(), refusal::getMessage);
    assertTrue(refusal.getMessage().contains(words), refusal::getMessage);
  }
}
