package org.seqshard.index.match;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Region;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.match.LoadedRanges.Track;
import org.seqshard.index.match.RandomGenomes.Genome;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.text.Excerpts;
import org.seqshard.index.text.TextIndex;
import org.seqshard.wire.Field;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

/** Counts motifs that match at a quarter of all starts, with a candidate at every offset. */
class ExcerptCountsTest {
  private static final List<String> MOTIFS =
      List.of("RNNNNNNY", "R" + "N".repeat(22) + "R", "Y" + "N".repeat(30) + "R");

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void denseVariantsAndRegionsEqualBruteForce(int seed) {
    var random = new Random(seed);
    var genomes = new RandomGenomes(random, 3000, 1000, 2);
    genomes.setBasesAPrivateVariant(100);
    LoadedRanges loaded = load(genomes, genomes::next, 4, 4, 4);
    List<BinRange> ranges = loaded.open();
    makeExcerpts(loaded, ranges);

    for (Scan scan : censuses(loaded)) {
      assertEquals(
          HashMultiset.create(new BruteForce(loaded, scan).rows()),
          countEverywhere(ranges, scan),
          scan.getLeft()::toString);
    }
  }

  @Test
  void wideBlocksEqualTheirScan() {
    var genomes = new RandomGenomes(new Random(3), 1500, 1500, 1);
    genomes.setBasesAPrivateVariant(20_000);
    LoadedRanges loaded = load(genomes, genomes::nextInOneContig, 100, 1250);
    List<BinRange> ranges = loaded.open();
    makeExcerpts(loaded, ranges);

    for (Scan scan : censuses(loaded)) {
      List<Pattern> patterns = Pattern.of(scan.getLeft().getMatches());
      assertEquals(
          MatchScanTest.run(ranges, scan, patterns, null),
          countEverywhere(ranges, scan),
          scan.getLeft()::toString);
    }
  }

  private LoadedRanges load(RandomGenomes genomes, Supplier<Genome> next, int... batches) {
    var loaded = new LoadedRanges(FileStore.scratch(folder), 100, 1);
    for (int batch = 0, id = 0; batch < batches.length; batch++) {
      Map<Integer, Genome> samples = new TreeMap<>();
      List<Track> tracks = new ArrayList<>();
      for (; samples.size() < batches[batch]; id++) {
        Genome genome = next.get();
        samples.put(id, genome);
        List<Region> peaks = new ArrayList<>();
        for (int time = 0; time < genome.bins().size(); time++) {
          peaks.addAll(genomes.peaks(genome));
        }
        tracks.add(new Track("gene", id, batch, genome.genes()));
        tracks.add(new Track("peak", id, batch, peaks));
      }
      loaded.load(samples, tracks);
    }
    return loaded;
  }

  private static List<Scan> censuses(LoadedRanges loaded) {
    List<Scan> scans = new ArrayList<>();
    for (String motif : MOTIFS) {
      scans.add(census(loaded, motif).build());
      for (String track : RandomScans.TRACKS) {
        for (Fit.Relation relation : List.of(Fit.Relation.INSIDE, Fit.Relation.OVERLAPPING)) {
          Scan.Builder scan = census(loaded, motif).addTracks(loaded.choice(track));
          var test = scan.getLeftBuilder().getFilterBuilder().getTrackTestBuilder();
          test.setTrack(track).getFitBuilder().setRelation(relation);
          scans.add(scan.build());
        }
      }
    }
    return scans;
  }

  private static Scan.Builder census(LoadedRanges loaded, String motif) {
    var scan = Scan.newBuilder().setSamples(ByteString.copyFrom(loaded.ids().toByteArray()));
    scan.getLeftBuilder().getMatchesBuilder().addMotifs(motif);
    return scan.addOutputs(Output.newBuilder().setField(Field.SAMPLE)).addMeasures(Measure.COUNT);
  }

  /** Only a motif that is rare by chance makes excerpts, and each time for some candidates. */
  private static void makeExcerpts(LoadedRanges loaded, List<BinRange> ranges) {
    for (int time = 0; time < 4; time++) {
      countEverywhere(ranges, census(loaded, "GATTACA".repeat(3)).build());
    }
    BinRange first = ranges.getFirst();
    assertTrue(Excerpts.of(first.textFiles()).has(first.text().nextFamily(0), 0));
  }

  private static Multiset<List<Object>> countEverywhere(List<BinRange> ranges, Scan scan) {
    List<Pattern> patterns = Pattern.of(scan.getLeft().getMatches());
    var candidates = new LongArrayList();
    for (BinRange range : ranges) {
      TextIndex text = range.text();
      for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
        for (int offset = text.family(key).dictionary().length() - 1; offset >= 0; offset--) {
          for (int pattern = 0; pattern < patterns.size(); pattern++) {
            candidates.add(Candidate.of(key, offset, pattern));
          }
        }
      }
    }
    long[] sorted = candidates.toArray();
    Arrays.sort(sorted);
    return MatchScanTest.run(ranges, scan, patterns, sorted);
  }
}
