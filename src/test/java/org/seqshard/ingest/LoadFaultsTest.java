package org.seqshard.ingest;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.seqshard.cluster.net.OwnDisk;
import org.seqshard.cluster.net.RpcErrors;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.common.api.TemplateReceipt;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.ingest.LoadCluster.Node;
import org.seqshard.ingest.transfer.Receipts;
import org.seqshard.ingest.transfer.Stalls;
import org.seqshard.ingest.transfer.Uploads;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.IngestGrpc;
import org.seqshard.wire.Upload;
import org.seqshard.wire.UploadList;

class LoadFaultsTest {
  private static final Cohort COHORT = new Cohort(CohortSpec.related(2, 10_000));
  private static final Duration LONG_AGO = Duration.ofMinutes(1);

  private LoadCluster cluster;
  private Node coordinator;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new LoadCluster(folder, 3);
    coordinator = cluster.nodes.getFirst();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  static Stream<Arguments> stepsAndVictims() {
    return Stream.of(
            "HoldUploads",
            "BuildBins",
            "ReadParts",
            "Describe",
            "MergeSuffixes",
            "Fetch",
            "ReadChunk",
            "DiscardUploads")
        .flatMap(step -> Stream.of(Arguments.of(step, 0), Arguments.of(step, 1)));
  }

  @ParameterizedTest
  @MethodSource("stepsAndVictims")
  void loadOutlivesTheDeathOfAnyNodeAtAnyStep(String step, int victim) {
    // Only a first load takes samples of its suffixes.
    int stored = step.equals("Describe") ? 0 : 1;
    if (stored > 0) {
      cluster.load(COHORT.samples(0, stored));
    }
    Change batch = cluster.upload(COHORT.samples(stored, 4));
    var struck = onceBefore(step, cluster.nodes.get(victim)::kill);

    Outcome outcome = commitAsAClientWould(batch, COHORT.samples(stored, 4));

    assertTrue(struck.get());
    assertEquals(stored + 1, outcome.version());
    assertEquals(stored + 1, cluster.catalog.state().version());
    cluster.assertHoldsExactly(COHORT.samples(0, 4));
    cluster.load(COHORT.samples(4, 5));
    cluster.assertTwoLiveCopies();
  }

  @Test
  void sampleLoadedWhileANodeIsDownSurvivesAnotherCrash() {
    cluster.load(COHORT.samples(0, 2));
    cluster.nodes.get(1).kill();

    cluster.load(COHORT.samples(2, 3));

    cluster.assertTwoLiveCopies();
    coordinator.kill();
    cluster.assertHoldsExactly(COHORT.samples(0, 3));
  }

  @Test
  void loadGoesRoundANodeThatCannotWrite() throws IOException {
    cluster.load(COHORT.samples(0, 2));
    Node broken = cluster.nodes.get(1);
    Files.move(broken.store.folder(), broken.store.folder().resolveSibling("gone"));

    assertEquals(new Outcome(2, true), cluster.load(COHORT.samples(2, 5)));

    broken.kill();
    cluster.assertTwoLiveCopies();
    cluster.assertHoldsExactly(COHORT.samples(0, 5));
  }

  @Test
  void loadDoesNotWaitForABuilderThatHangs() {
    cluster.load(COHORT.samples(0, 1));
    Node sleeper = cluster.nodes.get(1);
    Change batch = new Change(List.of(coordinator.upload(COHORT.sample(1))), false, null);
    var wakeUp = new CompletableFuture<Void>();
    cluster.beforeCall =
        call -> {
          if (call.caller().equals(sleeper)) {
            cluster.catalog.setDownFor(sleeper.name, LONG_AGO);
            wakeUp.join();
          }
        };

    assertEquals(new Outcome(2, true), coordinator.commit(batch, Optional.empty()));

    wakeUp.complete(null);
    cluster.assertTwoLiveCopies();
    cluster.assertHoldsExactly(COHORT.samples(0, 2));
  }

  @Test
  void coordinatorThatWakesFromAPauseCannotBringBackARemovedSample() {
    cluster.load(COHORT.samples(0, 1));
    Change batch = cluster.upload(COHORT.samples(1, 2));
    var paused = new CompletableFuture<Void>();
    var wakeUp = new CompletableFuture<Void>();
    onceBefore(
        "Fetch",
        () -> {
          cluster.catalog.pause(coordinator.name, wakeUp);
          cluster.catalog.setDownFor(coordinator.name, LONG_AGO);
          paused.complete(null);
          wakeUp.join();
        });
    var stale =
        CompletableFuture.supplyAsync(
            () -> coordinator.commit(batch, Optional.empty()), Thread::startVirtualThread);
    paused.join();

    assertEquals(2, cluster.load(COHORT.samples(1, 2)).version());
    assertEquals(3, cluster.commit(new Change(null, false, List.of(Cohort.name(1)))).version());
    cluster.catalog.setDownFor(coordinator.name, Duration.ZERO);
    wakeUp.complete(null);

    assertThrows(CompletionException.class, stale::join);
    assertEquals(3, cluster.catalog.state().version());
    assertFalse(cluster.catalog.state().build().isPresent());
    cluster.assertHoldsExactly(COHORT.samples(0, 1));
  }

  @Test
  void nextCoordinatorTakesUpTheTasksOfOneThatDied() {
    cluster.load(COHORT.samples(0, 1));
    Node next = cluster.nodes.get(1);
    Change batch = new Change(List.of(next.upload(COHORT.sample(1))), false, null);
    var dead = new CompletableFuture<Void>();
    onceBefore(
        "MergeSuffixes",
        () -> {
          coordinator.kill();
          dead.complete(null);
        });
    var _ =
        CompletableFuture.runAsync(
            () -> coordinator.commit(batch, Optional.empty()), Thread::startVirtualThread);
    dead.join();
    // A task that ran again would need them.
    cluster.beforeCall =
        call -> {
          if (call.method().equals("BuildBins")) {
            next.loads.discard(batch.uploads());
          }
        };

    assertEquals(new Outcome(2, true), next.commit(batch, Optional.empty()));

    cluster.assertTwoLiveCopies();
    cluster.assertHoldsExactly(COHORT.samples(0, 2));
  }

  @Test
  void turnIsTakenFromABuilderWhoseDiskHasStalled() {
    Node next = cluster.nodes.get(1);
    Change held = new Change(List.of(coordinator.upload(COHORT.sample(1))), false, null);
    var stuck = new CompletableFuture<Void>();
    var thaw = new CompletableFuture<Void>();
    cluster.beforeCall =
        call -> {
          if (call.caller().equals(coordinator) && call.method().equals("MergeSuffixes")) {
            coordinator.peers.ownDisk().setSilentSeconds(Stalls.AFTER_SECONDS);
            stuck.complete(null);
            thaw.join();
          }
        };
    var late =
        CompletableFuture.supplyAsync(
            () -> coordinator.commit(held, Optional.empty()), Thread::startVirtualThread);
    stuck.join();

    var other = new Change(List.of(next.upload(COHORT.sample(0))), false, null);
    assertEquals(new Outcome(1, true), next.commit(other, Optional.empty()));

    coordinator.peers.ownDisk().setSilentSeconds(0);
    thaw.complete(null);
    assertEquals(2, late.join().version());
    cluster.assertHoldsExactly(COHORT.samples(0, 2));
  }

  @Test
  void noDiskCountsAsStalledWhileOthersAreSlowToo() {
    OwnDisk own = coordinator.peers.ownDisk();
    cluster.nodes.forEach(node -> node.peers.ownDisk().setSilentSeconds(1));
    own.setSilentSeconds(Stalls.AFTER_SECONDS);
    assertFalse(Patience.await(Duration.ofSeconds(1), own::isStalled));

    cluster.nodes.stream()
        .filter(node -> !node.equals(coordinator))
        .forEach(node -> node.peers.ownDisk().setSilentSeconds(0));
    assertTrue(Patience.await(Duration.ofMinutes(1), own::isStalled));
  }

  @Test
  void loadGoesRoundACutLink() {
    cluster.load(COHORT.samples(0, 1));
    Change batch = new Change(List.of(coordinator.upload(COHORT.sample(1))), false, null);
    Set<String> cut = Set.of(cluster.nodes.get(1).name, cluster.nodes.get(2).name);
    cluster.beforeCall =
        call -> {
          if (cut.contains(call.node())
              && cut.contains(call.caller().name)
              && !call.node().equals(call.caller().name)) {
            throw Status.UNAVAILABLE.asRuntimeException();
          }
        };

    assertEquals(new Outcome(2, true), coordinator.commit(batch, Optional.empty()));

    cluster.beforeCall = _ -> {};
    cluster.assertTwoLiveCopies();
    cluster.assertHoldsExactly(COHORT.samples(0, 2));
  }

  @Test
  void pullOutlastsOneFailureOfEachHolder() {
    Node holder = cluster.nodes.getLast();
    Set<String> failed = ConcurrentHashMap.newKeySet();
    cluster.beforeCall =
        call -> {
          if (call.method().equals("CopyUploads")
              || (call.method().equals("ReadParts") && failed.add(call.node()))) {
            throw Status.UNAVAILABLE.asRuntimeException();
          }
        };
    SampleInput sample = COHORT.sample(0);
    String genome = requireNonNull(holder.upload(sample).genome());
    Set<String> holders = Set.copyOf(Uploads.holders(Receipts.parse(genome)));
    Node other =
        cluster.nodes.stream().filter(n -> !holders.contains(n.name)).findAny().orElseThrow();

    String track =
        other.upload(sample.tracks().get(Cohort.GENE), new TrackTarget.OfUpload(genome, null));

    assertEquals(holders, failed);
    assertEquals(other.name, Receipts.parse(track).getNode());
  }

  @Test
  void removalDoesNotWaitForABuild() {
    cluster.load(COHORT.samples(0, 2));
    var removal = new Change(null, false, List.of(Cohort.name(0)));
    onceBefore("MergeSuffixes", () -> assertEquals(2, cluster.commit(removal).version()));

    assertEquals(new Outcome(3, true), cluster.load(COHORT.samples(2, 3)));

    cluster.assertHoldsExactly(COHORT.samples(1, 3));
  }

  @Test
  void copyOfAnUploadBringsBackNoTemplateFromBeforeAPurge() {
    Node late = cluster.nodes.getLast();
    cluster.load(COHORT.samples(0, 2));
    Upload old =
        Receipts.parse(requireNonNull(late.uploadCoded(COHORT.samples(0, 1)).getFirst().genome()));
    cluster.commit(new Change(null, false, List.of(Cohort.name(0))));
    var _ = coordinator.purge(false, Optional.empty());
    // The same text under the same name, as if this node had not yet deleted it.
    var _ = late.uploadCoded(COHORT.samples(0, 1));

    var stub = IngestGrpc.newBlockingStub(late.peers.channel(coordinator.name));
    var refusal =
        assertThrows(
            StatusRuntimeException.class,
            () -> stub.copyUploads(UploadList.newBuilder().addUploads(old).build()));

    String reason = RpcErrors.fromStatus(coordinator.name, refusal).getMessage();
    assertTrue(reason.contains("purge"), reason);
  }

  @Test
  void damageToATemplateIsNotBlamedOnTheGenome() {
    Consumer<String> spoil =
        name -> {
          var _ = coordinator.loads.templates().piece(name, 0, 1);
          try (var found = Files.walk(coordinator.scratch.resolveSibling("templates"))) {
            Path file = found.filter(path -> path.endsWith(name)).findAny().orElseThrow();
            FileTime time = Files.getLastModifiedTime(file);
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
              channel.write(ByteBuffer.wrap(new byte[] {1, 2, 3, 4}), channel.size() / 2);
            }
            Files.setLastModifiedTime(file, time);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };

    var failure =
        assertThrows(
            SeqshardException.class, () -> coordinator.uploadCoded(COHORT.samples(0, 1), spoil));

    assertEquals(ErrorCode.UNAVAILABLE, failure.code());
  }

  @Test
  void templateLastsOnlyOnceItsBatchHasCommitted() {
    var batch = new Change(coordinator.uploadCoded(COHORT.samples(0, 1)), false, null);
    var keptDuringBuild = new CompletableFuture<Integer>();
    onceBefore(
        "MergeSuffixes",
        () -> keptDuringBuild.complete(coordinator.loads.templates().kept().size()));

    coordinator.commit(batch, Optional.empty());

    assertEquals(0, keptDuringBuild.join());
    assertTrue(
        Patience.await(
            Duration.ofMinutes(1), () -> coordinator.loads.templates().kept().size() == 1));
  }

  @Test
  void templateGoesFromNodeToNodeUntilAPurge() {
    Node feeder = cluster.nodes.getLast();
    TemplateReceipt receipt =
        feeder.loads.templates().upload(new ByteArrayInputStream(new byte[800]), Optional.empty());
    String url = requireNonNull(cluster.catalog.state().nodes().get(feeder.name)).getHttpUrl();

    assertEquals(receipt, coordinator.loads.templates().copy(receipt, url, 0));
    cluster.load(COHORT.samples(0, 2));
    cluster.commit(new Change(null, false, List.of(Cohort.name(0))));
    var _ = coordinator.purge(false, Optional.empty());

    var refusal =
        assertThrows(
            SeqshardException.class, () -> coordinator.loads.templates().copy(receipt, url, 0));
    assertEquals(ErrorCode.CONFLICT, refusal.code());
    var name = Optional.of(receipt.template());
    var loss =
        assertThrows(
            SeqshardException.class,
            () ->
                feeder.loads.uploadPackedGenome(
                    InputStream.nullInputStream(), "", name, Optional.empty()));
    assertEquals(ErrorCode.UPLOAD_LOST, loss.code());
  }

  @Test
  void uploadsOutliveTheNodeThatTookThem() throws InterruptedException {
    Node taker = cluster.nodes.getLast();
    var copying = new Semaphore(0);
    cluster.beforeCall = call -> copying.release(call.method().equals("CopyUploads") ? 1 : 0);
    var batch = new Change(taker.uploadCoded(COHORT.samples(0, 3)), false, null);
    // Copies are made one call after another, so a call for a later upload shows that they are
    // done.
    for (int round = 0; round < 2; round++) {
      copying.drainPermits();
      var _ = taker.upload(COHORT.sample(3));
      copying.acquire();
    }

    taker.kill();

    assertEquals(new Outcome(1, true), cluster.commit(batch));
    cluster.assertHoldsExactly(COHORT.samples(0, 3));
  }

  @Test
  void lostUploadsAreNamedAndOthersKept() {
    cluster.beforeCall =
        call -> {
          if (call.method().equals("CopyUploads")) {
            throw Status.UNAVAILABLE.asRuntimeException();
          }
        };
    Change batch = cluster.upload(COHORT.samples(0, 3));
    cluster.nodes.getLast().kill();

    var failure = assertThrows(SeqshardException.class, () -> cluster.commit(batch));

    assertEquals(ErrorCode.UPLOAD_LOST, failure.code());
    var lost = new Change(batch.samples().subList(2, 3), false, null).uploads();
    assertEquals(
        lost.stream().sorted().toList(),
        ((List<?>) failure.details().get("uploads")).stream().sorted().toList());
    cluster.commit(new Change(batch.samples().subList(0, 2), false, null));
    cluster.assertHoldsExactly(COHORT.samples(0, 2));
  }

  private AtomicBoolean onceBefore(String method, Runnable fault) {
    var struck = new AtomicBoolean();
    cluster.beforeCall =
        call -> {
          if (call.method().equals(method) && !struck.getAndSet(true)) {
            fault.run();
          }
        };
    return struck;
  }

  /** Starts again, once, if its own node died or uploads were lost. */
  private Outcome commitAsAClientWould(Change batch, List<SampleInput> samples) {
    try {
      return coordinator.commit(batch, Optional.empty());
    } catch (SeqshardException e) {
      assertTrue(
          e.code() == ErrorCode.UPLOAD_LOST || !cluster.live().contains(coordinator), e::toString);
      return cluster.load(samples);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void commitIsAcknowledgedThoughAHolderNeverDiscardsItsUploads() {
    var asked = new CompletableFuture<Void>();
    var answers = new CompletableFuture<Void>();
    cluster.beforeCall =
        call -> {
          if (call.method().equals("DiscardUploads")) {
            asked.complete(null);
            answers.join();
          }
        };

    assertEquals(1, cluster.load(COHORT.samples(0, 3)).version());

    asked.join();
    answers.complete(null);
  }
}
