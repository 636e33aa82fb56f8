package org.seqshard.tools.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.server.TestCluster;

/** A batch that the dry run passes loads, and one within the limits passes. */
class BatchLimitsTest {
  private static final InputFile FASTA = InputFile.ofText("g.fa", ">c\nACGTACGTAC\n");

  private static List<SampleInput> samples(int count, String note, Map<String, TrackInput> tracks) {
    return IntStream.range(0, count)
        .mapToObj(i -> new SampleInput("S" + i, List.of(), Map.of("note", note), FASTA, tracks))
        .toList();
  }

  private static TrackInput track(String rows, RegionOptions options) {
    return new TrackInput(InputFile.ofText("t.bed", rows), options);
  }

  @Test
  void batchTooLongToDescribeIsRefusedBeforeAnyFileIsRead() {
    var batch = samples(360, "\u0001".repeat(16_000), Map.of());

    var refusal =
        assertThrows(SeqshardException.class, () -> DryRun.problems(batch, Progress.SILENT));

    assertEquals(ErrorCode.TOO_LARGE, refusal.code());
  }

  @Test
  void batchOfAsManySamplesAndTracksAsAllowedPasses() {
    Map<String, TrackInput> tracks =
        IntStream.range(0, 10)
            .boxed()
            .collect(Collectors.toMap(i -> "track" + i, _ -> track("", RegionOptions.DEFAULT)));

    Loader.checkLimits(samples(10_000, "\u75c5".repeat(770), tracks).stream().map(SampleFiles::of));
  }

  @Test
  void batchWhoseListIsLargerThanOtherBodiesLoads(@TempDir Path folder) throws IOException {
    try (var cluster = new TestCluster(folder, 1)) {
      cluster.load(samples(360, "\u75c5".repeat(16_000), Map.of()));

      assertEquals(List.of("360"), cluster.query("SELECT count(*) FROM samples"));
    }
  }

  @ParameterizedTest
  @CsvSource({"c 2 6, 1", "c 7 9, 0"})
  void dryRunFindsMoreRegionsOnOneBaseThanABinHolds(String last, int problems) {
    var track = track("c 1 5\n".repeat(1_000_000) + last, RegionOptions.DEFAULT);

    assertEquals(
        problems, DryRun.problems(samples(1, "", Map.of("t", track)), Progress.SILENT).size());
  }

  @Test
  void aliasesOfAFragmentedAssemblyLoad(@TempDir Path folder) throws IOException {
    List<String> aliases =
        IntStream.range(0, 20_000).mapToObj(i -> "alias=scaffold" + i + "=c").toList();
    var track = track("scaffold7 1 5", RegionOptions.DEFAULT.with(aliases));
    try (var cluster = new TestCluster(folder, 1)) {
      assertTrue(cluster.load(samples(1, "", Map.of("t", track))) > 0);

      assertEquals(List.of("c:2-5"), cluster.query("SELECT locus FROM regions"));
    }
  }
}
