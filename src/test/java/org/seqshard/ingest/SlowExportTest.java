package org.seqshard.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.BulkMemory;
import org.seqshard.common.Patience;
import org.seqshard.common.api.Change;
import org.seqshard.index.bins.ContigRoom;

class SlowExportTest {
  private static final int CONTIGS = 30_001;

  @Test
  void readerOfAGenomeOfManyContigsLeavesTheRoomToUploads(@TempDir Path folder) {
    String line = "GATTACAnnc".repeat(6) + "\n";
    String gap = "N".repeat(60) + "\n";
    // Long enough to be spilled in two parts.
    String fasta =
        IntStream.range(0, CONTIGS)
            .mapToObj(
                i ->
                    ">c"
                        + i
                        + "\n"
                        + line.repeat(i % 1000 == 1 ? 1 : 0)
                        + gap.repeat(i % 1000 == 7 ? 4500 : 0))
            .collect(Collectors.joining());
    try (var cluster = new LoadCluster(folder, 2)) {
      Loads loads = cluster.nodes.getFirst().loads;
      cluster.commit(
          new Change(
              List.of(new Change.Sample("s", upload(loads, fasta), null, null, null)),
              false,
              null));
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

      assertTrue(fasta.equals(reader.toString(UTF_8)));
      var region = new ByteArrayOutputStream();
      loads.exportGenome("s", "c1:2-8", () -> region);
      assertEquals(">c1:2-8\nATTACAn\n", region.toString(UTF_8));
    }
  }

  private static String upload(Loads loads, String fasta) {
    return loads.uploadGenome(new ByteArrayInputStream(fasta.getBytes(UTF_8)), "g.fa").upload();
  }
}
