package org.seqshard.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.seqshard.common.BulkMemory;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.Change;
import org.seqshard.index.bins.ContigRoom;

@Isolated("It fills the memory of the process")
class SlowExportTest {
  private static final int CONTIGS = 30_001;

  private static final String FASTA = fasta();

  private static String fasta() {
    String line = "GATTACAnnc".repeat(6) + "\n";
    String gap = "N".repeat(60) + "\n";
    // Long enough to be spilled in two parts.
    return IntStream.range(0, CONTIGS)
        .mapToObj(
            i ->
                ">c"
                    + i
                    + "\n"
                    + line.repeat(i % 1000 == 1 ? 1 : 0)
                    + gap.repeat(i % 1000 == 7 ? 4500 : 0))
        .collect(Collectors.joining());
  }

  private static Loads loaded(LoadCluster cluster, String fasta) {
    Loads loads = cluster.nodes.getFirst().loads;
    cluster.commit(
        new Change(
            List.of(new Change.Sample("s", upload(loads, fasta), null, null, null)), false, null));
    return loads;
  }

  @Test
  void readerOfAGenomeOfManyContigsLeavesTheRoomToUploads(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 2)) {
      Loads loads = loaded(cluster, FASTA);
      var reader =
          new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int from, int length) {
              if (size() == 0) {
                var other =
                    CompletableFuture.runAsync(
                        () ->
                            BulkMemory.OF_HEAP.untilDone(
                                () -> {
                                  ContigRoom.await(CONTIGS);
                                  return true;
                                }),
                        Thread::startVirtualThread);
                assertTrue(Patience.await(Duration.ofMinutes(1), other::isDone));
              }
              super.write(bytes, from, length);
            }
          };

      loads.exportGenome("s", null, () -> reader);

      assertTrue(FASTA.equals(reader.toString(UTF_8)));
      var region = new ByteArrayOutputStream();
      loads.exportGenome("s", "c1:2-8", () -> region);
      assertEquals(">c1:2-8\nATTACAn\n", region.toString(UTF_8));
    }
  }

  @Test
  void exportThatHasBegunOutwaitsAFullMemory(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 2);
        var others = MemoryBudget.OF_HEAP.new Lease("Other work")) {
      Loads loads = loaded(cluster, FASTA);
      var reader =
          new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int from, int length) {
              if (size() == 0) {
                others.insist(Runtime.getRuntime().maxMemory());
                // For longer than a task waits before it gives way.
                CompletableFuture.delayedExecutor(35, TimeUnit.SECONDS).execute(others::close);
              }
              super.write(bytes, from, length);
            }
          };

      loads.exportGenome("s", null, () -> reader);

      assertTrue(FASTA.equals(reader.toString(UTF_8)));
    }
  }

  @Test
  void listOfContigsIsChargedBeforeAnExportBegins(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 2);
        var others = MemoryBudget.OF_HEAP.new Lease("Other work")) {
      Loads loads = loaded(cluster, FASTA.substring(0, FASTA.indexOf(">c5000\n")));
      others.insist(Runtime.getRuntime().maxMemory());
      var reader = new ByteArrayOutputStream();

      var refusal =
          assertThrows(SeqshardException.class, () -> loads.exportGenome("s", null, () -> reader));

      assertEquals(ErrorCode.OVERLOADED, refusal.code());
      assertEquals(0, reader.size());
    }
  }

  private static String upload(Loads loads, String fasta) {
    return loads.uploadGenome(new ByteArrayInputStream(fasta.getBytes(UTF_8)), "g.fa").upload();
  }
}
