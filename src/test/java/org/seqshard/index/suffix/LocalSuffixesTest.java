package org.seqshard.index.suffix;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.store.StoredFile;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.RangeKind;

class LocalSuffixesTest {
  /** Loose enough to find candidates by chance, so that a seek reads the range's edits. */
  private static final List<Pattern> PATTERNS =
      Pattern.of(MatchSource.newBuilder().addMotifs("ACGTTGCATGAC").setMaxMismatches(2).build());

  /** On one core a check may give the only turn to another call, and wait for it to end. */
  @Test
  void seekCanGiveItsTurnToAnotherAtEachOfItsChecks(@TempDir Path folder) {
    var settings =
        LoadCluster.SETTINGS.toBuilder()
            .setMinCopies(1)
            .setBinRadius(2000)
            .setDeepAt(1)
            .setRangeBytes(100_000);
    try (var cluster = new LoadCluster(folder, 1, settings.build())) {
      cluster.load(new Cohort(CohortSpec.related(1, 40_000)).samples(0, 8));
      var range = cluster.catalog.state().ranges(RangeKind.BIN_RANGE).getFirst();
      List<StoredFile> files = cluster.nodes.getFirst().store.open(range.getFilesList());
      var checks = new AtomicInteger();
      long[] alone = seek(new LocalSuffixes(files), checks::incrementAndGet);

      for (int check = 1; check <= checks.get(); check++) {
        var shared = new LocalSuffixes(files);
        var left = new AtomicInteger(check);
        Runnable giveTurn =
            () -> {
              if (left.decrementAndGet() == 0) {
                var other =
                    CompletableFuture.supplyAsync(
                        () -> seek(shared, () -> {}), Thread::startVirtualThread);
                assertArrayEquals(alone, other.orTimeout(30, TimeUnit.SECONDS).join());
              }
            };
        assertArrayEquals(alone, seek(shared, giveTurn));
      }
    }
  }

  private static long[] seek(LocalSuffixes suffixes, Runnable atEachCheck) {
    var cancellation = new Cancellation();
    cancellation.afterEachStretch(1, atEachCheck);
    return suffixes.seek(PATTERNS, true, cancellation).orElseThrow();
  }
}
