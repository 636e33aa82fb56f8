package org.seqshard.upkeep;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.FullDisk;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.Outcome;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.cli.Main;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.FileKind;

class FullDisksTest {
  private static final Cohort COHORT = new Cohort(CohortSpec.related(2, 10_000));

  @TempDir Path folder;

  @Test
  void changeThatFitsIsNotRefusedWithOneThatSharesItsBuild() {
    try (var cluster = new LoadCluster(folder, 2)) {
      Change large = cluster.upload(COHORT.samples(0, 1));
      Change small = cluster.upload(COHORT.samples(1, 2));
      cluster.catalog.beforeSubmit =
          command -> {
            if (command.getCommitVersion().toString().contains(Cohort.name(0))) {
              throw FullDisk.refusal(new IOException("No space left on device"));
            }
          };
      var loads = cluster.nodes.getFirst().loads;
      CompletableFuture<SeqshardException> refusal;
      CompletableFuture<Outcome> outcome;
      try (var _ = loads.turns().take()) {
        refusal =
            supplyAsync(
                () -> assertThrows(SeqshardException.class, () -> cluster.commit(large)),
                Thread::startVirtualThread);
        outcome = supplyAsync(() -> cluster.commit(small), Thread::startVirtualThread);
        var both = List.of("changes that wait for a build: 2");
        assertTrue(Patience.await(Duration.ofMinutes(1), () -> loads.tasks().equals(both)));
      }

      assertTrue(FullDisk.isRefusal(refusal.join()));
      assertEquals(1, outcome.join().version());
      cluster.assertHoldsExactly(COHORT.samples(1, 2));
    }
  }

  @Test
  void restoreThatFillsItsNodesDiskIsRefusedWithTheCause() throws IOException {
    byte[] stream = new BackupFolder(backUp()).stream().read();
    try (var fresh = new TestCluster(folder.resolve("fresh"), 1)) {
      int files =
          BackupStream.readManifest(new ByteArrayInputStream(stream)).getRangesList().stream()
              .mapToInt(range -> range.getFilesCount())
              .sum();
      var taken = new AtomicInteger();
      fresh.node(0).store().keepFree(() -> taken.incrementAndGet() < files ? 0 : Long.MAX_VALUE);
      var restore = new Call("POST", "/v1/restore", BodyPublishers.ofByteArray(stream));

      var refusal =
          assertThrows(
              SeqshardException.class, () -> fresh.client().administer(restore, Object.class));

      assertTrue(FullDisk.isRefusal(refusal), refusal.getMessage());
      assertEquals(0, fresh.status().version());
    }
  }

  /** The node takes so many files before it is full. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void restoreTurnsToAnotherNodeIfTheOneThatItWasGivenIsFull(int files) throws IOException {
    Path backup = backUp();
    try (var fresh = new TestCluster(folder.resolve("fresh"), 3)) {
      var taken = new AtomicInteger();
      fresh.node(0).store().keepFree(() -> taken.incrementAndGet() > files ? Long.MAX_VALUE : 0);

      assertEquals(0, run("restore", backup, fresh));

      assertTrue(taken.get() > files);
      String sql = "SELECT * FROM matches WHERE motif = 'ACGTAC'";
      assertEquals(TestCluster.reference(COHORT.samples(0, 1), sql), fresh.query(sql));
    }
  }

  @Test
  void restoreIsSentOnlyOnceToEachFullNode() throws IOException {
    byte[] stream = new BackupFolder(backUp()).stream().read();
    try (var fresh = new TestCluster(folder.resolve("fresh"), 2)) {
      var taken = new AtomicInteger();
      for (int node = 0; node < 2; node++) {
        fresh.node(node).store().keepFree(() -> Long.MAX_VALUE - taken.incrementAndGet());
      }
      var restore = new Call("POST", "/v1/restore", BodyPublishers.ofByteArray(stream));

      var refusal =
          assertThrows(
              SeqshardException.class, () -> fresh.client().administer(restore, Object.class));

      assertTrue(FullDisk.isRefusal(refusal), refusal.getMessage());
      assertEquals(2, taken.get());
    }
  }

  private Path backUp() throws IOException {
    Path backup = folder.resolve("backup");
    try (var old = new TestCluster(folder.resolve("old"), 1)) {
      old.load(COHORT.samples(0, 1));
      assertEquals(0, run("backup", backup, old));
    }
    return backup;
  }

  private static int run(String command, Path backup, TestCluster cluster) {
    return Main.run(
        command, backup.toString(), "--url=" + cluster.url(0), "--token=" + cluster.token());
  }

  @Test
  void fullDiskGetsBackTheRoomOfFewDeletedFiles() throws IOException {
    Path maps = Path.of("/proc/self/maps");
    assumeTrue(Files.exists(maps));
    var store = FileStore.scratch(folder.resolve("files"));
    String name = writeAndMap(store);
    store.delete(name);

    new Unmapper(store, InstantSource.system(), () -> 0).step();

    assertFalse(Files.readString(maps).contains(name));
  }

  private static String writeAndMap(FileStore store) {
    try (var out = store.create(FileKind.TEXT)) {
      out.write(new byte[1000]);
      return store.open(out.finish()).ref().getName();
    }
  }
}
