package org.seqshard.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.Command;
import org.seqshard.wire.PinVersion;

/** Changes that meet others on their way to the catalog, or lose the node that builds them. */
class ChangeOrderTest {
  private static final Cohort COHORT = new Cohort(CohortSpec.related(1, 20_000));

  private static final String ONE_WAITS = "changes that wait for a build: 1";

  private LoadCluster cluster;
  private LoadCluster.Node builder;
  private LoadCluster.Node taker;

  @BeforeEach
  void loadTwo(@TempDir Path folder) {
    cluster = new LoadCluster(folder, 3);
    builder = cluster.nodes.getFirst();
    taker = cluster.nodes.getLast();
    cluster.load(COHORT.samples(0, 2));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void loadThatIsStillBuildingYieldsToALaterRemovalThatFoundNothingToDo() {
    remove(1);
    Change load = cluster.upload(COHORT.samples(1, 2));
    onceDuringBuild(() -> assertEquals(new Outcome(2, false), remove(1)));

    assertRefused(ErrorCode.UNAVAILABLE, () -> cluster.commit(load, 2));

    assertFalse(isStored(1));
  }

  @Test
  void loadThatIsStillBuildingYieldsToARemovalThatWasRefusedForItsName() {
    Change load = cluster.upload(COHORT.samples(2, 4));
    onceDuringBuild(() -> assertRefused(ErrorCode.UNKNOWN_NAME, () -> remove(2)));

    assertRefused(ErrorCode.UNAVAILABLE, () -> cluster.commit(load, 1));

    assertFalse(isStored(2) || isStored(3));
  }

  @Test
  void loadCommitsThoughAnotherLoadsSomeOfItsSamplesFirst() {
    Change longer = cluster.upload(COHORT.samples(0, 4));
    var seen = seenNow();
    cluster.commit(cluster.upload(COHORT.samples(0, 3)));

    assertEquals(new Outcome(3, true), builder.loads.commit(longer, builder.open(seen)));
  }

  @Test
  void versionGuardsTheSamplesThatAChangeLeavesAsTheyAre() {
    var paired = new Change.Sample(Cohort.name(0), null, List.of("paired"), null, null);
    var partner = new Change.Sample(Cohort.name(1), null, List.of("partner"), null, null);
    var both = new Change(List.of(paired, partner), false, null);
    edit(paired);

    assertRefused(ErrorCode.UNAVAILABLE, () -> cluster.commit(both, 1));
    assertEquals(
        new Outcome(2, false), cluster.commit(new Change(List.of(paired), false, null), 1));
    assertEquals(new Outcome(3, true), cluster.commit(both, 2));
  }

  @Test
  void versionGuardsThemUntilTheCommit() {
    Change load = cluster.upload(COHORT.samples(1, 3));
    var note = new Change.Sample(Cohort.name(1), null, null, Map.of("taken", "yes"), null);
    onceDuringBuild(() -> edit(note));

    assertRefused(ErrorCode.UNAVAILABLE, () -> cluster.commit(load, 1));

    assertFalse(isStored(2));
  }

  @Test
  void repeatedRemovalNamesItsVersionThoughAPinShowsAnOlderRecord() {
    keep(1);
    var pin = PinVersion.newBuilder().setName("paper").setVersion(1);
    cluster.catalog.submit(Command.newBuilder().setPinVersion(pin)).orThrow();
    note("one", 1);

    assertEquals(new Outcome(3, true), remove(0));
    assertEquals(new Outcome(3, false), remove(0));
  }

  @Test
  void loadThatRepeatsASampleCommitsThoughThatIsRepeatedMeanwhile() {
    Change load = cluster.upload(COHORT.samples(1, 3));
    Change repeat = cluster.upload(COHORT.samples(1, 2));
    onceDuringBuild(() -> assertFalse(cluster.commit(repeat).changed()));

    assertEquals(new Outcome(2, true), cluster.commit(load, 1));
  }

  @Test
  void loadThatRepeatsASampleYieldsToARemovalJustBeforeItsCommit() {
    Change load = cluster.upload(COHORT.samples(1, 3));
    cluster.catalog.beforeSubmit =
        command -> {
          if (command.getCommitVersion().getBuild() != 0) {
            remove(1);
          }
        };

    assertRefused(ErrorCode.UNAVAILABLE, () -> cluster.commit(load, 1));

    assertFalse(isStored(1) || isStored(2));
  }

  @Test
  void editYieldsToAChangeThatFoundNothingToDoOnlyIfItWouldUndoThat() {
    var retag = new Change.Sample(Cohort.name(0), null, List.of("a"), null, null);
    edit(retag);
    note("one", 1);
    var seen = seenNow();
    Consumer<Change.Sample> late =
        sample ->
            builder.loads.commit(new Change(List.of(sample), false, null), builder.open(seen));
    Function<String, Change.Sample> setting =
        name -> new Change.Sample(Cohort.name(0), null, null, Map.of(name, "y"), null);

    assertFalse(edit(retag).changed());
    assertRefused(
        ErrorCode.UNAVAILABLE,
        () -> late.accept(new Change.Sample(Cohort.name(0), null, List.of("b"), null, null)));
    assertFalse(note("one", 1).changed());
    assertRefused(ErrorCode.UNAVAILABLE, () -> late.accept(setting.apply("one")));
    late.accept(setting.apply("two"));
    assertTrue(cluster.catalog.state().dataset().sample(Cohort.name(0)).containsAttributes("two"));
  }

  @Test
  void newTrackCommitsItsFirstBuildThoughItsSampleIsEditedMeanwhile() {
    note("old", 1);
    Change amend = newTrack();
    onceDuringBuild(
        () -> {
          edit(tagged("a"));
          note("new", 1);
          note("old", 2);
          edit(new Change.Sample(Cohort.name(0), null, List.of("b"), Map.of("old", "3"), null));
        });

    assertEquals(new Outcome(7, true), builder.loads.commit(amend, builder.open(seenNow())));

    var stored = cluster.catalog.state().dataset().sample(Cohort.name(0));
    assertTrue(stored.containsTracks("t") && stored.containsAttributes("new"));
    assertEquals(List.of("b"), stored.getTagsList());
    assertEquals("3", stored.getAttributesOrThrow("old"));
  }

  @Test
  void newAttributeUndoesNoEditThatComesJustBeforeItsCommit() {
    var adding = new Change.Sample(Cohort.name(0), null, null, Map.of("one", "late"), null);
    cluster.catalog.beforeSubmit =
        _ -> {
          cluster.catalog.beforeSubmit = _ -> {};
          note("one", 1);
        };

    assertRefused(
        ErrorCode.UNAVAILABLE,
        () ->
            builder.loads.commit(
                new Change(List.of(adding), false, null), builder.open(seenNow())));

    assertEquals(
        "x", cluster.catalog.state().dataset().sample(Cohort.name(0)).getAttributesOrThrow("one"));
  }

  @Test
  void versionGuardsANewTrackAgainstAnyEdit() {
    Change amend = newTrack();
    onceDuringBuild(() -> edit(tagged("a")));

    assertRefused(ErrorCode.UNAVAILABLE, () -> cluster.commit(amend, 1));
  }

  @Test
  void lateTrackYieldsToAReplacementThatSaysWhatTheSampleHas() {
    Change amend = newTrack();
    var seen = seenNow();
    Change.Sample whole = cluster.upload(COHORT.samples(0, 1)).samples().getFirst();
    var retagged =
        new Change.Sample(
            whole.name(), whole.genome(), List.of("a"), whole.attributes(), whole.tracks());
    cluster.commit(new Change(List.of(retagged), true, null));

    assertRefused(ErrorCode.UNAVAILABLE, () -> builder.loads.commit(amend, builder.open(seen)));
  }

  @Test
  void lateChangeYieldsToTheEditsThatItWouldUndo() {
    note("one", 1);
    var seen = seenNow();
    Consumer<Change> late = change -> builder.loads.commit(change, builder.open(seen));
    Function<String, Change> setting =
        value ->
            new Change(
                List.of(new Change.Sample(Cohort.name(0), null, null, Map.of("one", value), null)),
                false,
                null);
    var removal = new Change(null, false, List.of(Cohort.name(0)));

    edit(tagged("a"));
    assertRefused(ErrorCode.UNAVAILABLE, () -> late.accept(removal));
    assertRefused(
        ErrorCode.UNAVAILABLE, () -> late.accept(new Change(List.of(tagged("b")), false, null)));
    late.accept(setting.apply("first"));
    assertRefused(ErrorCode.UNAVAILABLE, () -> late.accept(setting.apply("second")));
  }

  @Test
  void loadThatRepeatsASampleYieldsToARetagJustBeforeItsCommit() {
    Change load = cluster.upload(COHORT.samples(0, 3));
    var _ = retagBefore(command -> command.getCommitVersion().getBuild() != 0);

    assertRefused(ErrorCode.CONFLICT, () -> builder.loads.commit(load, builder.open(seenNow())));
  }

  @Test
  void lateLoadIsRefusedThoughAPinShowsAnOlderSampleOfItsName() {
    keep(1);
    var pin = PinVersion.newBuilder().setName("paper").setVersion(1);
    cluster.catalog.submit(Command.newBuilder().setPinVersion(pin)).orThrow();
    remove(1);
    Change late = cluster.upload(COHORT.samples(1, 2));
    cluster.load(COHORT.samples(1, 2));
    remove(1);

    assertRefused(ErrorCode.UNAVAILABLE, () -> cluster.commit(late, 2));

    assertFalse(isStored(1));
  }

  @Test
  void loadCommitsThoughAnotherSampleIsRemovedAndForgottenMeanwhile() {
    keep(1);
    Change load = cluster.upload(COHORT.samples(2, 3));
    onceDuringBuild(() -> remove(1));

    assertEquals(new Outcome(3, true), builder.commit(load, Optional.empty()));
  }

  @Test
  void changeCommitsThoughAnotherSampleIsRetaggedBeforeEachOfItsCommands() {
    var _ = retagBefore(command -> command.getCommitVersion().getEndedCount() > 0);

    assertEquals(new Outcome(3, true), remove(1));
  }

  @Test
  void purgeCommitsItsFirstBuildThoughASampleIsRetaggedMeanwhile() {
    remove(1);
    var seen = seenNow();
    AtomicInteger tries = retagBefore(command -> command.getCommitVersion().getPurge());

    assertEquals(List.of(0L, 1L, 2L, 3L), builder.purge(false, seen).endedVersions());

    assertEquals(1, tries.get());
    assertEquals(0, cluster.catalog.state().unpurgedSamples());
  }

  @Test
  void changeThatASilentBuilderMadeIsToldAsMade() {
    Change load = new Change(List.of(taker.upload(COHORT.sample(2))), false, null);
    CompletableFuture<Outcome> outcome;
    try (var _ = builder.loads.turns().take()) {
      outcome = handOver(load);
      var lost = new CompletableFuture<Void>();
      cluster.beforeCall =
          call -> {
            if (call.caller().equals(taker) && call.method().equals("HoldUploads")) {
              lost.complete(null);
              await(() -> isStored(2));
            }
          };
      cluster.catalog.setDownFor(builder.name, Duration.ofMinutes(1));
      await(lost::isDone);
      cluster.catalog.setDownFor(builder.name, Duration.ZERO);
    }

    assertEquals(new Outcome(2, true), outcome.join());
  }

  @Test
  void changeThatIsRefusedWhileASilentBuilderHasItIsNeverMade() {
    LoadCluster.Node second = cluster.nodes.get(1);
    cluster.catalog.setDownFor(second.name, Duration.ofMinutes(1));
    cluster.catalog.setDownFor(taker.name, Duration.ofMinutes(1));
    Change load = new Change(List.of(builder.upload(COHORT.sample(2))), false, null);
    cluster.catalog.setDownFor(second.name, Duration.ZERO);
    cluster.catalog.setDownFor(taker.name, Duration.ZERO);
    try (var _ = builder.loads.turns().take()) {
      CompletableFuture<Outcome> outcome = handOver(load);
      cluster.catalog.setDownFor(builder.name, Duration.ofMinutes(1));
      Throwable refusal = assertThrows(CompletionException.class, outcome::join).getCause();
      assertTrue(refusal instanceof SeqshardException e && e.code() == ErrorCode.UPLOAD_LOST);
      cluster.catalog.setDownFor(builder.name, Duration.ZERO);
    }

    // It queues behind the refused one.
    cluster.load(COHORT.samples(3, 4));

    assertFalse(isStored(2));
  }

  @Test
  void loadWaitsUnseenForARunningBuildWhileARemovalDoesNot() {
    Change small = cluster.upload(COHORT.samples(2, 4));
    CompletableFuture<Outcome> outcome;
    try (var _ = builder.loads.turns().take()) {
      outcome = handOver(small);

      assertEquals(new Outcome(2, true), remove(1));
      assertFalse(outcome.isDone() || isStored(2) || isStored(3));
    }

    assertEquals(new Outcome(3, true), outcome.join());
    assertTrue(isStored(2) && isStored(3));
  }

  @Test
  void editsCannotAddUpToMoreThanOneMayHold() {
    note("one", 16_000);

    assertRefused(ErrorCode.TOO_LARGE, () -> note("two", 16_000));

    assertTrue(note("one", 15_000).changed());
  }

  private CompletableFuture<Outcome> handOver(Change load) {
    var outcome =
        CompletableFuture.supplyAsync(
            () -> taker.commit(load, Optional.of(1L)), Thread::startVirtualThread);
    await(() -> builder.loads.tasks().contains(ONE_WAITS));
    return outcome;
  }

  @Test
  void trackForManyLongRecordsFitsInACatalogEntryBesideALoad() {
    List<String> names = loadWithLongNotes(2200);
    String track = emptyTrackOf(names.getFirst());
    var edits =
        names.stream().map(name -> new Change.Sample(name, null, null, null, Map.of("t", track)));
    var changes =
        List.of(new Change(edits.toList(), false, null), cluster.upload(COHORT.samples(2, 3)));
    AtomicInteger mostBytes = measureCommands();
    var since = Optional.of(cluster.catalog.state().version());

    List<CompletableFuture<Outcome>> outcomes;
    try (var _ = builder.loads.turns().take()) {
      outcomes =
          changes.stream()
              .map(
                  change ->
                      CompletableFuture.supplyAsync(
                          () -> builder.commit(change, since), Thread::startVirtualThread))
              .toList();
      await(() -> builder.loads.tasks().contains("changes that wait for a build: 2"));
    }

    outcomes.forEach(outcome -> assertTrue(outcome.join().changed()));
    assertTrue(mostBytes.get() <= Seat.MAX_COMMAND_BYTES);
  }

  @Test
  void retagOfManyLongRecordsFitsInACatalogEntry() {
    var edits =
        loadWithLongNotes(2200).stream()
            .map(name -> new Change.Sample(name, null, List.of("t"), null, null));
    AtomicInteger mostBytes = measureCommands();

    cluster.commit(new Change(edits.toList(), false, null));

    assertTrue(mostBytes.get() <= Seat.MAX_COMMAND_BYTES);
  }

  private AtomicInteger measureCommands() {
    var mostBytes = new AtomicInteger();
    cluster.catalog.beforeSubmit =
        command -> mostBytes.accumulateAndGet(command.build().getSerializedSize(), Math::max);
    return mostBytes;
  }

  private List<String> loadWithLongNotes(int samples) {
    List<String> names = IntStream.range(0, samples).mapToObj(i -> "long" + i).toList();
    var note = Map.of("note", "n".repeat(16_000));
    for (List<String> some : Lists.partition(names, 440)) {
      var fasta = new ByteArrayInputStream(">c\nGATTACAGATTACA\n".getBytes(UTF_8));
      String genome = builder.loads.uploadGenome(fasta, "g.fa").upload();
      var all = some.stream().map(name -> new Change.Sample(name, genome, null, note, null));
      cluster.commit(new Change(all.toList(), false, null));
    }
    return names;
  }

  /** Returns the number of retags. */
  private AtomicInteger retagBefore(Predicate<Command.Builder> chosen) {
    var retags = new AtomicInteger();
    cluster.catalog.beforeSubmit =
        command -> {
          if (chosen.test(command)) {
            var tags = List.of("t" + retags.incrementAndGet());
            edit(new Change.Sample(Cohort.name(0), null, tags, null, null));
          }
        };
    return retags;
  }

  private void onceDuringBuild(Runnable action) {
    var done = new AtomicBoolean();
    cluster.beforeCall =
        call -> {
          if (call.method().equals("BuildBins") && !done.getAndSet(true)) {
            action.run();
          }
        };
  }

  private String emptyTrackOf(String sample) {
    var target = new TrackTarget.OfSample(sample);
    return builder
        .loads
        .uploadTrack(InputStream.nullInputStream(), "t.bed", RegionOptions.DEFAULT, target)
        .upload();
  }

  private Change newTrack() {
    var track = Map.of("t", emptyTrackOf(Cohort.name(0)));
    return new Change(
        List.of(new Change.Sample(Cohort.name(0), null, null, null, track)), false, null);
  }

  private static Change.Sample tagged(String tag) {
    return new Change.Sample(Cohort.name(0), null, List.of(tag), null, null);
  }

  private Optional<Long> seenNow() {
    return Optional.of(cluster.catalog.state().index());
  }

  private Outcome note(String name, int length) {
    var attributes = Map.of(name, "x".repeat(length));
    return edit(new Change.Sample(Cohort.name(0), null, null, attributes, null));
  }

  private Outcome edit(Change.Sample sample) {
    return cluster.commit(new Change(List.of(sample), false, null));
  }

  private Outcome remove(int sample) {
    return cluster.commit(new Change(null, false, List.of(Cohort.name(sample))));
  }

  private void keep(int versions) {
    cluster.catalog.submit(Command.newBuilder().setKeepVersions(versions)).orThrow();
  }

  private boolean isStored(int sample) {
    return cluster.catalog.state().dataset().find(Cohort.name(sample)).isPresent();
  }

  private static void await(BooleanSupplier condition) {
    assertTrue(Patience.await(Duration.ofMinutes(1), condition::getAsBoolean));
  }

  private static void assertRefused(ErrorCode code, Runnable change) {
    assertEquals(code, assertThrows(SeqshardException.class, change::run).code());
  }
}
