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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.columns.Column;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.ScanWork;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardRequest;

/** A shard holds only a little of a repeat's hits at once. */
class RepeatMemoryTest {
  private static final int RANGES = 40;

  @TempDir Path folder;

  private final Random random = new Random(1);

  /** With a long estimate, each free core takes ranges. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000_000})
  void localSeekOfManyRangesNeedsTheMemoryOfOne(long rangeNanos) {
    try (var cluster = deepCohort()) {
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

  /** A listing that has waited for a place, or lost a replica, counts on this. */
  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "SCANNED"})
  void listingGoesOnWithTheSamePartsWhereverItStopped(ScanWork.Candidates way) {
    try (var cluster = deepCohort()) {
      var listing =
          scanOf(
              cluster,
              "SELECT locus, sequence FROM matches WHERE mismatches <= 2 AND motif = '"
                  + "A".repeat(14)
                  + "'")
              .toBuilder();
      listing.getScanBuilder().setCandidates(way);
      List<ShardAnswer> whole = answers(cluster, listing.build());
      assertTrue(whole.size() > 6, whole.size() + " parts");

      // This shard stays open, and so builds up whatever it keeps of a busy range.
      for (int taken = 0; taken < 6; taken++) {
        listing.getRangesBuilder(0).setSkipParts(taken);
        assertEquals(
            whole.subList(taken, whole.size()),
            ShardRequests.send(cluster.nodes.getFirst().shard, listing.build()));
      }
    }
  }

  private LoadCluster deepCohort() {
    String text =
        Stream.generate(() -> bases(100) + "A".repeat(1_000))
            .limit(100)
            .collect(Collectors.joining());
    String variant = text.replace("ACGT", "ACTT").replace("GAAAA", "GAACA");
    var settings =
        LoadCluster.SETTINGS.toBuilder().setMinCopies(1).setDeepAt(1).setRangeBytes(100_000);
    var cluster = new LoadCluster(folder, 1, settings.build());
    var _ = cluster.load(List.of(sample("a", text), sample("b", text), sample("c", variant)));
    return cluster;
  }

  private String bases(int length) {
    return random
        .ints(length, 0, 4)
        .mapToObj(i -> "ACGT".substring(i, i + 1))
        .collect(Collectors.joining());
  }

  private static SampleInput sample(String name, String text) {
    return new SampleInput(
        name, List.of(), Map.of(), InputFile.ofText("s.fa", ">a\n" + text), Map.of());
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
