package org.seqshard.query.shard;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.index.store.FileFormat.BLOCK_BYTES;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.seqshard.cluster.net.Rumours;
import org.seqshard.common.ErrorCode;
import org.seqshard.index.store.BitRot;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.LoadCluster;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.ShardAnswer;
import org.seqshard.wire.ShardRequest;

/** Files change beneath a shard that has verified them and has them open. */
class SilentDamageTest {
  private static final long SEED = Long.getLong("seed", 1);

  /** Of each kind of file. {@code -Dtrials} sets more for a longer run. */
  private static final int TRIALS = Integer.getInteger("trials", 400);

  private static final int HEADER_BYTES = 64;

  @TempDir static Path folder;
  private static LoadCluster cluster;
  private static LoadCluster.Node node;
  private static List<ShardRequest> requests;

  private record Trial(ShardRequest request, FileRef file, long offset) {}

  @BeforeAll
  static void load() {
    var cohort = new Cohort(new CohortSpec(SEED, 12_000, 2, false, false));
    cluster = new LoadCluster(folder, 1, LoadCluster.SETTINGS.toBuilder().setMinCopies(1).build());
    node = cluster.nodes.getFirst();
    cluster.load(cohort.samples(0, 4));
    cluster.load(cohort.samples(4, 5));
    requests = ShardRequests.of(cluster, queries(cohort), folder.resolve("spill"));
  }

  private static List<String> queries(Cohort cohort) {
    var random = new SplittableRandom(SEED);
    var motifs = new Motifs(cohort, 1);
    String single = "motif = '" + motifs.singleCopy(random) + "' AND mismatches <= 2";
    String repeat = "motif = '" + motifs.repeat(random) + "' AND mismatches <= 3";
    String census = "SELECT sample, count(*) FROM matches WHERE %s GROUP BY sample";
    String batch =
        Stream.generate(() -> "'" + motifs.singleCopy(random) + "'")
            .limit(40)
            .collect(joining(", "));
    return List.of(
        census.formatted("motif IN (" + batch + ") AND mismatches <= 2"),
        census.formatted(single),
        census.formatted(repeat),
        census.formatted("motif = 'GATC'"),
        census.formatted("motif = 'ACGT' AND inside(locus, 'gene')"),
        census.formatted("motif = 'TCA' AND NOT overlapping(locus, 'peak')"),
        "SELECT sample, locus, strand, mismatches, sequence FROM matches WHERE " + single,
        "SELECT sample, locus, sequence FROM matches WHERE motif = 'CTNAG'",
        "SELECT locus, nearest(locus, 'peak') FROM matches WHERE motif = 'GGATC'",
        "SELECT locus, nearest_name(locus, 'gene'), distance(locus, 'promoter', 'same') FROM regions",
        "SELECT sample, locus FROM regions WHERE name IN ('gene0', 'peak1')",
        "SELECT sample, track, covered_bases(locus) FROM regions GROUP BY sample, track",
        "SELECT * FROM regions",
        "SELECT sample, track, count(*) FROM regions GROUP BY sample, track",
        "SELECT name FROM regions WHERE chrom = 'chr1' AND chrom_start BETWEEN 1000 AND 3000",
        "SELECT name FROM regions WHERE chrom = 'chr2' AND chrom_start < 4000 AND sample = '%s'"
            .formatted(Cohort.name(1)),
        "SELECT a.name, b.name FROM regions a JOIN regions b ON near(a.locus, b.locus, 500)"
            + " WHERE a.track = 'peak' AND b.track = 'gene'",
        "SELECT r.name, count(*) FROM matches m JOIN regions r ON overlapping(m.locus, r.locus)"
            + " WHERE m.motif = 'GATTA' AND r.track = 'gene' GROUP BY r.name");
  }

  @AfterAll
  static void close() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"TEXT", "REGIONS", "MARKS", "DIRECTORIES", "SUFFIXES"})
  void everyAnswerIsRightOrReportsTheDamage(FileKind kind) {
    var random = new SplittableRandom(SEED);
    List<Trial> trials = trials(kind);
    int reported = 0;
    for (int left = TRIALS; left > 0 && !trials.isEmpty(); left--) {
      Trial trial = trials.remove(random.nextInt(trials.size()));
      List<ShardAnswer> right = ShardRequests.send(node.shard, trial.request());
      Path path = node.store.path(trial.file().getName());
      byte[] flips = flips(trial, random);

      BitRot.flip(path, trial.offset(), flips);
      List<ShardAnswer> got = ShardRequests.send(node.shard, trial.request());
      BitRot.flip(path, trial.offset(), flips);

      String where = "seed %d, %s at %d".formatted(SEED, trial.file(), trial.offset());
      assertEquals("", right.getLast().getErrorCode(), where);
      if (got.getLast().getErrorCode().equals(ErrorCode.UNAVAILABLE.name())) {
        reported++;
        assertEquals(right.subList(0, got.size() - 1), got.subList(0, got.size() - 1), where);
      } else {
        assertEquals(right, got, where);
      }
    }
    assertTrue(reported > 0, "No request read the damage.");
  }

  /** Each request with each block of each of its files. */
  private static List<Trial> trials(FileKind kind) {
    List<Trial> trials = new ArrayList<>();
    for (ShardRequest request : requests) {
      for (FileRef file : request.getRanges(0).getFilesList()) {
        if (file.getKind() == kind) {
          for (long at = HEADER_BYTES; at < file.getBytes(); at += BLOCK_BYTES) {
            trials.add(new Trial(request, file, at));
          }
        }
      }
    }
    return trials;
  }

  /** One bit of the block, or a bit in each of its bytes, which no read of it can miss. */
  private static byte[] flips(Trial trial, SplittableRandom random) {
    byte[] flips = new byte[(int) Math.min(BLOCK_BYTES, trial.file().getBytes() - trial.offset())];
    int only = random.nextInt(4) == 0 ? random.nextInt(flips.length) : -1;
    for (int i = 0; i < flips.length; i++) {
      flips[i] = only < 0 || i == only ? (byte) (1 << random.nextInt(Byte.SIZE)) : 0;
    }
    return flips;
  }

  /** Copies the request's files to the store. */
  private static ShardRequest scanIn(FileStore store) throws IOException {
    ShardRequest request =
        requests.stream().filter(ShardRequest::hasScan).findFirst().orElseThrow();
    for (FileRef file : request.getRanges(0).getFilesList()) {
      Files.copy(node.store.path(file.getName()), store.path(file.getName()));
    }
    return request;
  }

  /** Repair goes by what is held, and nothing but a read can tell it of this damage. */
  @Test
  void fileIsNotHeldOnceAQueryHasMetItsDamage(@TempDir Path other) throws IOException {
    var store = FileStore.scratch(other);
    ShardRequest request = scanIn(store);
    List<FileRef> files = request.getRanges(0).getFilesList();
    assertTrue(files.stream().allMatch(store::holds));
    try (var shard = new ShardService(store, Rumours.NONE)) {
      assertEquals("", ShardRequests.send(shard, request).getLast().getErrorCode());
      for (FileRef file : files) {
        byte[] flips = new byte[(int) file.getBytes() - HEADER_BYTES];
        Arrays.fill(flips, (byte) 1);
        BitRot.flip(store.path(file.getName()), HEADER_BYTES, flips);
      }
      assertTrue(files.stream().allMatch(store::holds));

      assertNotEquals("", ShardRequests.send(shard, request).getLast().getErrorCode());

      assertFalse(files.stream().allMatch(store::holds));
    }
  }

  @Test
  void fileCutShortFailsItsReadersAndIsNotHeld(@TempDir Path other) throws IOException {
    var store = FileStore.scratch(other);
    ShardRequest request = scanIn(store);
    List<FileRef> files = request.getRanges(0).getFilesList();
    try (var shard = new ShardService(store, Rumours.NONE)) {
      assertEquals("", ShardRequests.send(shard, request).getLast().getErrorCode());

      for (FileRef file : files) {
        Path path = store.path(file.getName());
        var time = Files.getLastModifiedTime(path);
        try (var channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
          channel.truncate(0);
        }
        Files.setLastModifiedTime(path, time);
      }

      assertNotEquals("", ShardRequests.send(shard, request).getLast().getErrorCode());
      assertEquals(1, ShardRequests.send(shard, request).getFirst().getReply().getRefusedCount());
      assertTrue(files.stream().noneMatch(store::holds));
    }
  }
}
