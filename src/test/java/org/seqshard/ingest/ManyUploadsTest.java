package org.seqshard.ingest;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.Patience;
import org.seqshard.common.api.Change;
import org.seqshard.common.api.TrackTarget;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;

class ManyUploadsTest {
  private static final Cohort COHORT = new Cohort(CohortSpec.related(1, 10_000));
  private static final int TRACKS = 4500;

  @Test
  void batchOfThousandsOfFilesDoesNotKeepEachMapped(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 2)) {
      LoadCluster.Node node = cluster.nodes.getFirst();
      var samples = new ArrayList<>(cluster.upload(COHORT.samples(0, 3)).samples());
      String genome = String.valueOf(samples.getFirst().genome());
      var target = new TrackTarget.OfUpload(genome, null);
      Map<String, String> tracks =
          IntStream.range(0, TRACKS)
              .boxed()
              .collect(
                  Collectors.toMap(
                      i -> Integer.toString(i, Character.MAX_RADIX),
                      _ ->
                          node.loads
                              .uploadTrack(
                                  InputStream.nullInputStream(),
                                  "t.bed",
                                  RegionOptions.DEFAULT,
                                  target)
                              .upload()));
      samples.add(new Change.Sample("many", genome, null, null, tracks));
      cluster.catalog.beforeSubmit =
          command -> {
            if (command.getCommitVersion().getBuild() != 0) {
              assertTrue(
                  Patience.await(
                      Duration.ofSeconds(20), () -> mappingsUnder(node.scratch) < TRACKS));
            }
          };

      cluster.commit(new Change(samples, false, null));

      cluster.commit(new Change(null, false, List.of("many")));
      cluster.assertHoldsExactly(COHORT.samples(0, 3));
    }
  }

  private static long mappingsUnder(Path folder) {
    System.gc();
    return Uncheck.get(() -> Files.readAllLines(Path.of("/proc/self/maps"))).stream()
        .filter(line -> line.contains(folder + "/"))
        .count();
  }
}
