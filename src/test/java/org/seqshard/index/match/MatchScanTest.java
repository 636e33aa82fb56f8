package org.seqshard.index.match;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.match.LoadedRanges.Track;
import org.seqshard.index.match.RandomGenomes.Genome;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.FamilyText;
import org.seqshard.index.text.LaneText;
import org.seqshard.wire.Field;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

class MatchScanTest {
  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void seekAndScanEqualBruteForceThroughBatchesMergesAndSplits(int seed) {
    var random = new Random(seed);
    int halo = List.of(0, 20, 100, 2000).get(seed % 4);
    var loaded = new LoadedRanges(FileStore.scratch(folder), halo, seed / 2 % 2);
    int binBases = List.of(25, 300, 2500).get(seed % 3);
    var genomes = new RandomGenomes(random, 5000, binBases, 1 + random.nextInt(RandomGenomes.KEYS));
    genomes.setBasesAPrivateVariant(List.of(1500, 150, 40, 1500, 150).get(seed % 5));
    int ids = 0;
    for (int generation = 0; generation < 6; generation++) {
      Map<Integer, Genome> batch = new TreeMap<>();
      List<Track> tracks = new ArrayList<>();
      for (int old : loaded.genomes.keySet()) {
        if (random.nextInt(8) == 0) {
          String name = RandomScans.TRACKS.get(random.nextInt(2));
          tracks.add(new Track(name, old, generation, genomes.peaks(loaded.genomes.get(old))));
        }
      }
      for (int left = random.nextInt(generation == 0 ? 2 : 0, 5); left > 0; left--) {
        Genome genome = genomes.next();
        batch.put(ids, genome);
        if (random.nextInt(10) > 0) {
          tracks.add(new Track("gene", ids, generation, genome.genes()));
          tracks.add(new Track("peak", ids, generation, genomes.peaks(genome)));
        }
        ids += 1 + random.nextInt(30);
      }
      loaded.load(batch, tracks);
      if (generation == 3) {
        loaded.remove(0);
      }
      switch (random.nextInt(6)) {
        case 0, 1, 2 -> loaded.mergeSome(random);
        case 3 -> loaded.split(1 + random.nextInt(RandomGenomes.KEYS));
        case 4 -> loaded.rebuild();
        default -> loaded.describe(random);
      }
      checkScans(loaded, new RandomScans(loaded, random, halo), 6, random);
    }
    checkTexts(loaded);
  }

  @ParameterizedTest
  @CsvSource({"1200, 400, 200, 1", "240, 160, 2, 2"})
  void wideBlocksAreAnsweredExactly(int samples, int bases, int binBases, int blocks) {
    var random = new Random(1);
    var loaded = new LoadedRanges(FileStore.scratch(folder), 100, 1);
    var genomes = new RandomGenomes(random, bases, binBases, 1);
    for (int first = 0; first < samples; first += samples / 3) {
      Map<Integer, Genome> batch = new TreeMap<>();
      IntStream.range(first, first + samples / 3).forEach(id -> batch.put(id, genomes.next()));
      loaded.load(batch, List.of());
    }
    loaded.remove(0);
    loaded.remove(7);
    loaded.split(1);

    assertEquals(blocks, loaded.open().getFirst().text().family(0).blocks().size());
    checkScans(loaded, new RandomScans(loaded, random, 100), 8, random);

    // Enough hits in each sample to fill the counters' bytes, in all but the last few ids.
    BitSet ids = loaded.ids();
    ids.clear(samples - 100, samples);
    var census = Scan.newBuilder().setSamples(ByteString.copyFrom(ids.toByteArray()));
    census.getLeftBuilder().getMatchesBuilder().addMotifs("N");
    census.addOutputs(Output.newBuilder().setField(Field.SAMPLE)).addMeasures(Measure.COUNT);
    Multiset<List<Object>> expected = HashMultiset.create();
    for (int id : ids.stream().toArray()) {
      String letters = String.join("", loaded.genomes.get(id).contigs().values());
      expected.add(List.of((long) id), 2 * letters.replace("N", "").length());
    }
    List<Pattern> patterns = Pattern.of(census.getLeft().getMatches());
    assertEquals(expected, run(loaded.open(), census.build(), patterns, null));
  }

  @Test
  void genomeLoadedAgainAddsNextToNothingToTheIndex() {
    var loaded = new LoadedRanges(FileStore.scratch(folder), 0, 0);
    var genomes = new RandomGenomes(new Random(2), 60_000, 20_000, RandomGenomes.KEYS);
    Map<Integer, Genome> first = new TreeMap<>();
    IntStream.range(0, 8).forEach(id -> first.put(id, genomes.next()));
    loaded.load(first, List.of());
    long before = loaded.indexedBases();

    Map<Integer, Genome> again = new TreeMap<>();
    first.forEach((id, genome) -> again.put(id + first.size(), genome));
    loaded.load(again, List.of());

    assertTrue(before < 5 * 60_000, "eight related genomes took " + before);
    long added = loaded.indexedBases() - before;
    assertTrue(added < before / 20, "added " + added + " to " + before);
    checkTexts(loaded);
  }

  @Test
  void rebuiltTextIsTheSameWhoeverFoundedIt() {
    var genomes = new RandomGenomes(new Random(4), 5000, 2500, 2);
    genomes.setBasesAPrivateVariant(150);
    Map<Integer, Genome> others = new TreeMap<>();
    IntStream.range(1, 6).forEach(id -> others.put(id, genomes.next()));
    List<FileRef> before = new ArrayList<>();
    List<FileRef> after = new ArrayList<>();
    for (int founder = 0; founder < 2; founder++) {
      var loaded = new LoadedRanges(FileStore.scratch(folder.resolve("" + founder)), 0, 1);
      loaded.load(Map.of(0, genomes.next()), List.of());
      loaded.load(others, List.of());
      loaded.remove(0);
      loaded.split(2);
      before.add(loaded.open().getFirst().textFiles().getFirst().ref());
      loaded.rebuild();
      after.add(loaded.open().getFirst().textFiles().getFirst().ref());
    }

    // A file is named by its content.
    assertNotEquals(before.getFirst(), before.getLast());
    assertEquals(after.getFirst(), after.getLast());
  }

  @Test
  void cancelledScanStopsWithItsReason() {
    var random = new Random(3);
    var loaded = new LoadedRanges(FileStore.scratch(folder), 0, 0);
    loaded.load(Map.of(0, new RandomGenomes(random, 400, 200, 1).next()), List.of());
    var scan = new RandomScans(loaded, random, 0).next().toBuilder();
    var patterns = Pattern.of(scan.getLeftBuilder().clearFilter().getMatches());
    var cancellation = new Cancellation();
    cancellation.cancel(ErrorCode.DEADLINE_EXCEEDED, "Too late.");

    var error =
        assertThrows(
            SeqshardException.class,
            () ->
                MatchScan.run(loaded.open(), scan.build(), patterns, null, cancellation, _ -> {}));

    assertEquals(ErrorCode.DEADLINE_EXCEEDED, error.code());
  }

  @Test
  void oneCandidateCanBeCancelledInEachBlock() {
    var loaded = new LoadedRanges(FileStore.scratch(folder), 0, 0);
    var genomes = new RandomGenomes(new Random(5), 1000, 2000, 1);
    IntStream.range(0, 20)
        .forEach(id -> loaded.load(Map.of(id, genomes.nextInOneContig()), List.of()));

    assertEquals(20, loaded.open().getFirst().text().family(0).blocks().size());
    assertChecksAtLeast(20, loaded, 24);
  }

  @Test
  void oneCandidateOfALongMotifCanBeCancelledInEachComparison() {
    var loaded = new LoadedRanges(FileStore.scratch(folder), 0, 0);
    var genomes = new RandomGenomes(new Random(5), 1000, 2000, 1);
    genomes.setBasesAPrivateVariant(150);
    Map<Integer, Genome> batch = new TreeMap<>();
    IntStream.range(0, 60).forEach(id -> batch.put(id, genomes.nextInOneContig()));
    loaded.load(batch, List.of());

    assertChecksAtLeast(30, loaded, 500);
  }

  /** The candidate is a false one, so that no check is owed to a hit. */
  private static void assertChecksAtLeast(int least, LoadedRanges loaded, int motifBases) {
    var scan = Scan.newBuilder().setSamples(ByteString.copyFrom(loaded.ids().toByteArray()));
    scan.getLeftBuilder()
        .getMatchesBuilder()
        .addMotifs(RandomGenomes.letters(new Random(6), motifBases));
    scan.addOutputs(Output.newBuilder().setField(Field.CHROM_START));
    var checks = new AtomicInteger();
    var cancellation = new Cancellation();
    cancellation.afterEachStretch(1, checks::incrementAndGet);

    MatchScan.run(
        loaded.open(),
        scan.build(),
        Pattern.of(scan.getLeft().getMatches()),
        new long[] {Candidate.of(0, 100, 0)},
        cancellation,
        _ -> {});

    assertTrue(checks.get() >= least, checks + " checks");
  }

  private static void checkScans(LoadedRanges loaded, RandomScans scans, int count, Random random) {
    List<BinRange> ranges = loaded.open();
    for (int i = 0; i < count; i++) {
      Scan scan = scans.next();
      Multiset<List<Object>> expected = HashMultiset.create(new BruteForce(loaded, scan).rows());
      List<Pattern> patterns = Pattern.of(scan.getLeft().getMatches());
      for (long[] candidates : new long[][] {null, loaded.candidates(patterns, random)}) {
        Multiset<List<Object>> actual = run(ranges, scan, patterns, candidates);
        assertEquals(
            List.of(), firstFew(Multisets.difference(expected, actual)), () -> "lost by " + scan);
        assertEquals(
            List.of(),
            firstFew(Multisets.difference(actual, expected)),
            () -> "made up by " + scan);
      }
    }
  }

  private static List<List<Object>> firstFew(Multiset<List<Object>> rows) {
    return rows.stream().limit(5).toList();
  }

  static Multiset<List<Object>> run(
      List<BinRange> ranges, Scan scan, List<Pattern> patterns, long[] candidates) {
    Multiset<List<Object>> rows = HashMultiset.create();
    int keys = scan.getOutputsCount();
    MatchScan.run(
        ranges,
        scan,
        patterns,
        candidates,
        new Cancellation(),
        batch -> {
          for (int row = 0; row < batch.rows(); row++) {
            List<Object> values = new ArrayList<>();
            for (int column = 0; column < keys; column++) {
              values.add(batch.columns().get(column).get(row));
            }
            long count =
                scan.getMeasuresCount() == 0 ? 1 : (Long) batch.columns().get(keys).get(row);
            assertTrue(count > 0, "a group without rows");
            rows.add(values, (int) count);
          }
        });
    return rows;
  }

  private static void checkTexts(LoadedRanges loaded) {
    List<BinRange> ranges = loaded.open();
    loaded.genomes.forEach(
        (sample, genome) -> {
          for (Bin bin : genome.bins().subList(0, Math.min(20, genome.bins().size()))) {
            List<BinText> stored =
                ranges.stream()
                    .flatMap(r -> r.text(bin.key(), sample, bin.ordinal()).stream())
                    .toList();
            assertEquals(List.of(bin), stored.stream().map(BinText::bin).toList());
            assertArrayEquals(genome.text(bin).gaps(), stored.getFirst().gaps());
            assertArrayEquals(genome.text(bin).bases(), stored.getFirst().bases());
            ranges.forEach(range -> checkLetters(range, sample, genome.text(bin)));
          }
        });
  }

  /** Reads a bin in place, in stretches of many lengths. */
  private static void checkLetters(BinRange range, int sample, BinText text) {
    Bin bin = text.bin();
    var expected = new StringBuilder();
    for (int at = 0; at < bin.textEnd() - bin.textStart(); at++) {
      expected.append(Bases.letter(Bases.get(text.bases(), at)));
    }
    for (int gap = 0; gap < text.gaps().length; gap += 2) {
      int from = text.gaps()[gap];
      expected.replace(from, text.gaps()[gap + 1], "N".repeat(text.gaps()[gap + 1] - from));
    }
    FamilyText family = range.text().family(bin.key());
    for (Block block : family.blocks()) {
      for (int lane = 0; lane < block.size(); lane++) {
        if (block.has(lane)
            && block.sample(lane) == sample
            && block.lanes().ordinal(lane) == bin.ordinal()) {
          var reader = new LaneText(block, family.dictionary(), lane);
          var read = new StringBuilder();
          for (long at = bin.textStart(), step = 1; at < bin.textEnd(); at += step, step += 7) {
            read.append(reader.letters(at, Math.min(at + step, bin.textEnd())));
          }
          assertEquals(expected.toString(), read.toString());
        }
      }
    }
  }
}
