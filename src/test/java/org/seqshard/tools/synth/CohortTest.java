package org.seqshard.tools.synth;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.formats.Inputs;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.sheet.SampleSheet;

class CohortTest {
  private static List<Region> track(SampleInput sample, String track) throws IOException {
    var contigs = ContigLengths.of(sample.name(), sample.readFasta(FastaSink.NOWHERE));
    return Inputs.regions(sample.tracks().get(track), contigs);
  }

  private static String reverseComplement(String text) {
    return new String(
        Letters.reverseComplement(text.getBytes(StandardCharsets.US_ASCII)),
        StandardCharsets.US_ASCII);
  }

  @Test
  void sampleIsTheSameWhoeverMakesItAndInFilesToo(@TempDir Path folder) throws IOException {
    var spec = new CohortSpec(7, 200_000, 2, true, false);
    SampleInput alone = new Cohort(spec).sample(3);

    var written = SampleSheet.read(CohortFiles.write(new Cohort(spec), 0, 4, folder)).samples();

    assertEquals(alone.name(), written.get(3).name());
    assertEquals(alone.tags(), written.get(3).tags());
    assertEquals(Inputs.fasta(alone.fasta()), Inputs.fasta(written.get(3).fasta()));
    assertEquals(track(alone, Cohort.PEAK), track(written.get(3), Cohort.PEAK));
    assertNotEquals(Inputs.fasta(alone.fasta()), Inputs.fasta(written.get(2).fasta()));
  }

  @ParameterizedTest
  @ValueSource(longs = {2000, 10_001, 65_536, 65_537, 131_072})
  void smallGenomesOfEveryKindAreSound(long bases) throws IOException {
    for (int seed = 0; seed < 12; seed++) {
      var cohort = new Cohort(new CohortSpec(seed, bases, 1, seed % 2 == 0, seed % 3 == 0));
      assertFalse(
          track(cohort.sample(seed), Cohort.PEAK).isEmpty()
              && track(cohort.sample(seed), Cohort.GENE).isEmpty());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotersFollowTheirTextThroughIndelsRearrangementsAndFlips(boolean fragmented)
      throws IOException {
    var cohort = new Cohort(new CohortSpec(3, 4_000_000, 3, fragmented, false));
    Ancestor ancestor = cohort.ancestor(0);
    var ancestral = new StringBuilder();
    for (int block = 0; block < ancestor.blocks(); block++) {
      byte[] text = new byte[Ancestor.BLOCK_BASES];
      ancestor.unpack(block, text);
      ancestral.append(new String(text, 0, ancestor.blockLength(block), StandardCharsets.US_ASCII));
    }
    int same = 0;
    int all = 0;
    for (SampleInput sample : cohort.samples(0, 3)) {
      Map<String, String> contigs = Inputs.fasta(sample.fasta());
      for (Region promoter : track(sample, Cohort.PROMOTER)) {
        Stretch home =
            ancestor.features.promoters().get(Integer.parseInt(promoter.name().substring(4)) - 1);
        String then = ancestral.substring((int) home.from(), (int) home.to());
        String now =
            contigs.get(promoter.chrom()).substring((int) promoter.start(), (int) promoter.end());
        now = (promoter.strand() == Strand.MINUS) != home.reversed() ? reverseComplement(now) : now;
        same += now.startsWith(then.substring(0, 12)) ? 1 : 0;
        all++;
      }
    }
    assertTrue(same > 0.95 * all && all > 200, same + " of " + all);
  }

  @Test
  void cohortHasTheStatedMakeUp() throws IOException {
    var cohort = new Cohort(new CohortSpec(1, 10_000_000, 1, false, false));
    Ancestor ancestor = cohort.ancestor(0);
    var random = new SplittableRandom(1);
    int[] carried =
        IntStream.range(0, ancestor.blocks())
            .flatMap(block -> IntStream.of(ancestor.sites(block).draw(random).toArray()))
            .toArray();
    String text = Inputs.fasta(cohort.sample(1).fasta()).get("chr1");

    assertEquals(1.1, carried.length / 1e4, 0.05);
    assertEquals(
        0.125,
        IntStream.of(carried).filter(v -> Variant.added(v) != Variant.removed(v)).count()
            / (double) carried.length,
        0.01);
    assertEquals(0.28, text.chars().filter(Character::isLowerCase).count() / 1e7, 0.02);
    assertEquals(0.005, text.chars().filter(letter -> letter == 'N').count() / 1e7, 0.001);
    assertEquals(0.02, covered(track(cohort.sample(1), Cohort.PROMOTER)) / 1e7, 0.002);
    assertEquals(0.4, covered(track(cohort.sample(1), Cohort.GENE)) / 1e7, 0.08);
    assertEquals(700, track(cohort.sample(1), Cohort.PEAK).size(), 70);
  }

  private static int covered(List<Region> regions) {
    var bases = new BitSet();
    regions.forEach(region -> bases.set((int) region.start(), (int) region.end()));
    return bases.cardinality();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void samplesShareTextOnlyIfRelated(boolean unrelated) throws IOException {
    var cohort = new Cohort(new CohortSpec(5, 100_000, 1, false, unrelated));
    Set<String> first = words(cohort.sample(0));
    Set<String> second = words(cohort.sample(1));

    double shared = second.stream().filter(first::contains).count() / (double) second.size();

    assertTrue(unrelated ? shared < 0.01 : shared > 0.5 && shared < 0.99, "shared " + shared);
  }

  private static Set<String> words(SampleInput sample) throws IOException {
    String text = Inputs.fasta(sample.fasta()).get("chr1");
    Set<String> words = new HashSet<>();
    for (int i = 0; i + 32 <= text.length(); i++) {
      words.add(text.substring(i, i + 32));
    }
    return words;
  }
}
