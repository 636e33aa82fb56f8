package org.seqshard.index.match;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.match.LoadedRanges.Track;
import org.seqshard.index.match.RandomGenomes.Genome;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.Field;
import org.seqshard.wire.Fit;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Scan;

/** Track tests at nearly every offset, in cohorts wide enough for usual marks and bitmaps. */
class VerdictsTest {
  private static final int SAMPLES = 48;

  @TempDir Path folder;

  /** Three batches, of which the last also replaces some old tracks. */
  private LoadedRanges load(Random random, int halo, int binBases, int families) {
    var loaded = new LoadedRanges(FileStore.scratch(folder), halo, 1);
    var genomes = new RandomGenomes(random, 4500, binBases, families);
    for (int generation = 0; generation < 3; generation++) {
      Map<Integer, Genome> batch = new TreeMap<>();
      List<Track> tracks = new ArrayList<>();
      for (int id = generation * SAMPLES / 3; id < (generation + 1) * SAMPLES / 3; id++) {
        Genome genome = genomes.next();
        batch.put(id, genome);
        tracks.add(new Track("gene", id, generation, unstranded(genome.genes())));
        tracks.add(new Track("peak", id, generation, genomes.peaks(genome)));
      }
      for (int id = 0; generation == 2 && id < SAMPLES / 3; id += 2) {
        Genome old = requireNonNull(loaded.genomes.get(id));
        tracks.add(new Track("gene", id, generation, genomes.peaks(old)));
        tracks.add(new Track("peak", id, generation, old.genes()));
      }
      loaded.load(batch, tracks);
      loaded.mergeSome(random);
    }
    return loaded;
  }

  private static List<Region> unstranded(List<Region> regions) {
    return regions.stream()
        .map(
            r -> new Region(r.chrom(), r.start(), r.end(), Strand.NONE, null, null, null, Map.of()))
        .toList();
  }

  private static Scan.Builder census(
      LoadedRanges loaded, String track, Fit.Builder fit, int length) {
    var scan = Scan.newBuilder().setSamples(Dataset.toBytes(loaded.ids()));
    scan.addTracks(loaded.choice(track)).addMeasures(Measure.COUNT);
    scan.addOutputsBuilder().setField(Field.SAMPLE);
    scan.getLeftBuilder()
        .setMatches(MatchSource.newBuilder().addMotifs("A" + "N".repeat(length - 1)));
    scan.getLeftBuilder().getFilterBuilder().getTrackTestBuilder().setTrack(track).setFit(fit);
    return scan;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void everyRelationEqualsBruteForce(int seed) {
    var random = new Random(seed);
    LoadedRanges loaded =
        load(random, seed == 0 ? 10 : 2000, List.of(2500, 600, 2500, 150).get(seed), 4 - seed);
    for (int i = 0; i < 8; i++) {
      var fit =
          Fit.newBuilder().setRelationValue(i % 4).setStrandsValue(i < 4 ? 0 : random.nextInt(3));
      Scan.Builder scan = census(loaded, i < 4 ? "gene" : "peak", fit, 1 + random.nextInt(28));
      scan.getLeftBuilder().getMatchesBuilder().setPam5("N".repeat(random.nextInt(5)));

      assertEquals(
          HashMultiset.create(new BruteForce(loaded, scan.build()).rows()),
          counts(loaded, scan.build()),
          () -> "seed " + seed + ": " + scan);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gene", "peak"})
  void hardlyAnySampleIsLeftToBeTestedByPosition(String track) {
    LoadedRanges loaded = load(new Random(4), 2000, 2500, RandomGenomes.KEYS);
    Scan scan = census(loaded, track, Fit.newBuilder(), 24).build();
    Pattern pattern = Pattern.of(scan.getLeft().getMatches()).getFirst();
    var verdicts = new Verdicts(scan);
    verdicts.enter(loaded.open().getFirst());
    FamilyVerdicts family = requireNonNull(verdicts.family(0));

    long passing = 0;
    long unsure = 0;
    for (int offset = 0; offset < family.possibleEnd(); offset++) {
      Verdict verdict = family.judge(offset, offset, pattern, 0, Strand.PLUS);
      passing += verdict == Verdict.YES ? SAMPLES : BitSet.valueOf(verdict.passing()).cardinality();
      unsure += verdict.unsure() == null ? 0 : BitSet.valueOf(verdict.unsure()).cardinality();
    }

    assertTrue(100 * unsure < passing, unsure + " unsure beside " + passing);
  }

  private static Multiset<List<Object>> counts(LoadedRanges loaded, Scan scan) {
    return MatchScanTest.run(loaded.open(), scan, Pattern.of(scan.getLeft().getMatches()), null);
  }
}
