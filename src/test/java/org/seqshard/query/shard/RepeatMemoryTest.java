package org.seqshard.query.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.columns.Column;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.ScanWork;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardRequest;

/** What a shard holds at once does not grow with the answer. */
class RepeatMemoryTest {
  private static final int RANGES = 40;

  @TempDir Path folder;

  private final Random random = new Random(1);

  /** With a long estimate, each free core takes ranges. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000_000})
  void localSeekOfManyRangesNeedsTheMemoryOfOne(long rangeNanos) {
    String text =
        Stream.generate(() -> bases(100) + "A".repeat(1_000))
            .limit(100)
            .collect(Collectors.joining());
    var settings =
        LoadCluster.SETTINGS.toBuilder().setMinCopies(1).setDeepAt(1).setRangeBytes(100_000);
    try (var cluster = new LoadCluster(folder, 1, settings.build())) {
      var _ = cluster.load(List.of(sample("a", text, Map.of()), sample("b", text, Map.of())));
      ShardRequest scan =
          scanOf(cluster, "SELECT count(*) FROM matches WHERE motif = '" + "A".repeat(24) + "'");
      var local = scan.toBuilder().setRangeNanos(rangeNanos).clearRanges();
      local.getScanBuilder().setCandidates(ScanWork.Candidates.LOCAL);
      local.addAllRanges(Collections.nCopies(RANGES, scan.getRanges(0)));

      long hits = count(answers(cluster, scan).getLast());
      assertTrue(hits > 50_000, hits + " hits");
      assertEquals(RANGES * hits, count(answers(cluster, local.build()).getLast()));
    }
  }

  @Test
  void attributesThatAJoinRepeatsComeInSmallParts() {
    String gene = "a\t.\tgene\t1\t100\t.\t+\t.\tID=g;note=" + "x".repeat(20_000) + "\n";
    var tracks =
        Map.of(
            "gene",
                new TrackInput(
                    InputFile.ofText("t.gff3", "##gff-version 3\n" + gene), RegionOptions.DEFAULT),
            "peak",
                new TrackInput(
                    InputFile.ofText("t.bed", "a\t10\t20\n".repeat(1_000)), RegionOptions.DEFAULT));
    try (var cluster =
        new LoadCluster(folder, 1, LoadCluster.SETTINGS.toBuilder().setMinCopies(1).build())) {
      var _ = cluster.load(List.of(sample("a", bases(100), tracks)));
      ShardRequest join =
          scanOf(
              cluster,
              "SELECT g.attributes FROM regions g JOIN regions p ON overlapping(g.locus, p.locus) WHERE g.track = 'gene' AND p.track = 'peak'");

      List<ShardAnswer> parts = answers(cluster, join);
      assertEquals(
          1_000, parts.stream().mapToInt(part -> part.getReply().getRows().getRows()).sum());
      assertTrue(parts.stream().allMatch(part -> part.getSerializedSize() < 2 << 20));
    }
  }

  private String bases(int length) {
    return random
        .ints(length, 0, 4)
        .mapToObj(i -> "ACGT".substring(i, i + 1))
        .collect(Collectors.joining());
  }

  private static SampleInput sample(String name, String text, Map<String, TrackInput> tracks) {
    return new SampleInput(
        name, List.of(), Map.of(), InputFile.ofText("s.fa", ">a\n" + text), tracks);
  }

  /** The request that reads the range with the most files' bytes without a seek. */
  private ShardRequest scanOf(LoadCluster cluster, String query) {
    return ShardRequests.of(cluster, List.of(query), folder.resolve("spill")).stream()
        .filter(request -> request.hasScan() && request.getRanges(0).getItems().isEmpty())
        .max(
            Comparator.comparingLong(
                request ->
                    request.getRanges(0).getFilesList().stream()
                        .mapToLong(FileRef::getBytes)
                        .sum()))
        .orElseThrow();
  }

  private static List<ShardAnswer> answers(LoadCluster cluster, ShardRequest request) {
    var budget = new MemoryBudget(16 << 20, 16 << 20);
    try (var shard = new ShardService(cluster.nodes.getFirst().store, Rumours.NONE, budget)) {
      return ShardRequests.send(shard, request);
    }
  }

  private static long count(ShardAnswer answer) {
    assertEquals("", answer.getErrorMessage());
    return ((Column.Longs) RowCodec.unpack(answer.getReply().getRows()).columns().getFirst())
        .values()[0];
  }
}
