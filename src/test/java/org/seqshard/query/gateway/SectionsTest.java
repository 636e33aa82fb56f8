package org.seqshard.query.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.api.Change;
import org.seqshard.faults.workload.Backup;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.Amendment;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.client.Call;
import org.seqshard.tools.client.Client;
import org.seqshard.tools.client.Loader;
import org.seqshard.tools.client.Progress;
import org.seqshard.wire.Settings;

/** Sections come and go with the data, and every way of searching gives the same answer. */
class SectionsTest {
  private static final int BASES = 18_000;
  private static final int REGION_BASES = 200;
  private static final Settings SETTINGS =
      TestCluster.TINY.toBuilder()
          .setStride(4)
          .setDeepAt(2)
          .setBinRadius(1024)
          .setMinCopies(1)
          .build();

  private final Random random = new Random(Long.getLong("seed", 1));
  private final String repeat = bases(60);
  private final String ancestor = ancestor();
  private final Map<String, String> texts = new HashMap<>();
  private final Map<String, SampleInput> samples = new LinkedHashMap<>();

  /** Where a region has started in some version, which is where motifs are drawn. */
  private final List<Integer> starts = new ArrayList<>();

  @Test
  void everyChangeLeavesTheSectionsWhole(@TempDir Path folder) throws IOException {
    var backup = new Backup(Files.createDirectory(folder.resolve("backup")));
    try (var cluster = new TestCluster(folder.resolve("first"), 1, SETTINGS)) {
      load(cluster, 2, 3000);
      assertAgrees(cluster, "a first load");
      assertTrue(plan(cluster, Search.SEEK).contains("of the track site"));
      assertFalse(plan(cluster, Search.LOCAL).contains("local seek"));
      load(cluster, 1, 3000, 9000);
      assertAgrees(cluster, "a load that puts old text in the track");

      replaceTrack(cluster, "S2", bed("c\t0\t" + texts.get("S2").length() + "\n"));
      assertAgrees(cluster, "a track that covers everything");
      assertFalse(plan(cluster, Search.SEEK).contains("of the track"));
      purge(cluster, "S2");
      assertTrue(plan(cluster, Search.SEEK).contains("of the track site"));

      load(cluster, 7, 3000);
      assertAgrees(cluster, "the turn to a deep cohort");
      assertTrue(plan(cluster, Search.LOCAL).contains("local seek"));
      long version = load(cluster, 4, 3000, 14_000);
      assertAgrees(cluster, "new variants in old and in new cells of the track");
      assertAgreesOnShortMotifs(cluster);
      String join =
          query(2, true)
              .replace(
                  "sample, chrom_start, strand FROM matches",
                  "m.sample, m.locus, r.locus FROM matches m, regions r")
              .replace(
                  "overlapping(locus, 'site')", "overlapping(m.locus, r.locus) AND track = 'site'");
      assertEquals(
          TestCluster.reference(List.copyOf(samples.values()), join),
          cluster.query(join, Search.SEEK));
      assertTrue(
          cluster.query("EXPLAIN " + join, Search.SEEK).toString().contains("of the track site"));
      String query = query(2, true);
      List<String> atVersion = TestCluster.reference(List.copyOf(samples.values()), query);

      replaceTrack(cluster, "S1", track(17_000));
      assertAgrees(cluster, "a replaced track");
      assertTrue(plan(cluster, Search.SEEK).contains("of the track site"));
      String then = cluster.client().send(Client.queryCall(query).with("version", version)).text();
      assertEquals(atVersion, then.lines().skip(1).sorted().toList());

      purge(cluster, "S0");
      assertAgrees(cluster, "a purge of the founder");
      assertTrue(plan(cluster, Search.LOCAL).contains("local seek"));

      load(cluster, 2, 6000);
      cluster.await(
          status ->
              status.tasks().isEmpty()
                  && status.ranges().stream().allMatch(r -> r.bytes() <= SETTINGS.getRangeBytes()));
      assertAgrees(cluster, "merges and splits");
      assertAgreesOnShortMotifs(cluster);
      backup.take(cluster.client(), 0, () -> {});
    }
    try (var cluster = new TestCluster(folder.resolve("second"), 1, SETTINGS)) {
      var _ = backup.restoreTo(cluster.client());
      load(cluster, 1, 11_000);
      assertAgrees(cluster, "a restore and a load");
      assertTrue(plan(cluster, Search.SEEK).contains("of the track site"));
      assertTrue(plan(cluster, Search.LOCAL).contains("local seek"));
    }
  }

  private void assertAgrees(TestCluster cluster, String after) {
    for (String query : List.of(query(2, true), query(random.nextInt(5), random.nextBoolean()))) {
      List<String> expected = TestCluster.reference(List.copyOf(samples.values()), query);
      assertFalse(expected.isEmpty());
      for (Search search : Search.values()) {
        assertEquals(expected, cluster.query(query, search), search + " after " + after);
      }
    }
  }

  /** So many that some end in the first base of each kind of edit, or begin in its last. */
  private void assertAgreesOnShortMotifs(TestCluster cluster) {
    var letters = new Random(texts.size());
    String motifs =
        IntStream.range(0, 300)
            .mapToObj(_ -> bases(letters, 6))
            .collect(Collectors.joining("', '"));
    String query =
        "SELECT sample, count(*) FROM matches WHERE motif IN ('%s') AND mismatches = 0 GROUP BY sample"
            .formatted(motifs);
    assertEquals(cluster.query(query, Search.SCAN), cluster.query(query, Search.LOCAL));
    assertTrue(cluster.query("EXPLAIN " + query, Search.LOCAL).toString().contains("local seek"));
  }

  private String plan(TestCluster cluster, Search search) {
    return String.join("\n", cluster.query("EXPLAIN " + query(2, true), search));
  }

  /** Motifs from the samples' own text, at the limit of the mismatches, and from the repeats. */
  private String query(int mismatches, boolean inTrack) {
    List<String> names = List.copyOf(samples.keySet());
    List<String> motifs = new ArrayList<>(List.of("A".repeat(24), repeat.substring(10, 34)));
    while (motifs.size() < 40) {
      String text = texts.get(names.get(random.nextInt(names.size())));
      int at = starts.get(random.nextInt(starts.size())) + random.nextInt(-30, REGION_BASES);
      char[] motif = text.substring(at, at + random.nextInt(20, 40)).toCharArray();
      for (int i = 0; i < mismatches; i++) {
        motif[random.nextInt(motif.length)] = bases(1).charAt(0);
      }
      motifs.add(new String(motif));
    }
    // Marks speak only of motifs that fit a window.
    motifs.removeIf(motif -> inTrack && motif.length() > 32);
    return "SELECT motif, sample, chrom_start, strand FROM matches WHERE motif IN ('%s') AND mismatches <= %d%s"
        .formatted(
            String.join("', '", motifs),
            mismatches,
            inTrack ? " AND overlapping(locus, 'site')" : "");
  }

  private long load(TestCluster cluster, int count, int... regionStarts) {
    List<SampleInput> batch = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String name = "S" + texts.size();
      texts.put(name, descendant());
      var fasta = InputFile.ofText(name + ".fa", ">c\n" + texts.get(name) + "\n");
      batch.add(
          new SampleInput(name, List.of(), Map.of(), fasta, Map.of("site", track(regionStarts))));
      samples.put(name, batch.getLast());
    }
    return cluster.load(batch);
  }

  private void purge(TestCluster cluster, String name) {
    samples.remove(name);
    var _ = cluster.client().commit(new Change(null, false, List.of(name)));
    var _ = cluster.client().administer(Call.post("/v1/purge").with("wait", 0), Object.class);
  }

  private void replaceTrack(TestCluster cluster, String name, TrackInput track) {
    Map<String, TrackInput> tracks = Map.of("site", track);
    samples.compute(
        name, (_, old) -> new SampleInput(name, List.of(), Map.of(), old.fasta(), tracks));
    var amendment = new Amendment(name, null, Map.of(), tracks);
    var _ = Loader.amend(cluster.client(), List.of(amendment), true, Progress.SILENT);
  }

  private TrackInput track(int... regionStarts) {
    IntStream.of(regionStarts).filter(start -> !starts.contains(start)).forEach(starts::add);
    return bed(
        IntStream.of(regionStarts)
            .mapToObj(start -> "c\t%d\t%d\n".formatted(start, start + REGION_BASES))
            .collect(Collectors.joining()));
  }

  private static TrackInput bed(String text) {
    return new TrackInput(InputFile.ofText("site.bed", text), RegionOptions.DEFAULT);
  }

  private String ancestor() {
    var text = new StringBuilder();
    while (text.length() < BASES) {
      text.append(bases(400)).append(repeat).append("A".repeat(random.nextInt(40)));
    }
    return text.toString();
  }

  /** With substitutions, close pairs of them, and indels. */
  private String descendant() {
    var text = new StringBuilder(ancestor);
    for (int at = random.nextInt(100); at < text.length() - 20; at += random.nextInt(1, 700)) {
      switch (random.nextInt(6)) {
        case 0 -> text.insert(at, bases(random.nextInt(1, 9)));
        case 1 -> text.delete(at, at + random.nextInt(1, 9));
        case 2 -> text.replace(at, at + 6, bases(6));
        default -> text.replace(at, at + 1, bases(1));
      }
    }
    return text.toString();
  }

  private String bases(int length) {
    return bases(random, length);
  }

  private static String bases(Random random, int length) {
    return random
        .ints(length, 0, 4)
        .mapToObj(base -> "ACGT".substring(base, base + 1))
        .collect(Collectors.joining());
  }
}
