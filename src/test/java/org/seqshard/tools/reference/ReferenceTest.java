package org.seqshard.tools.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.Locus;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.formats.Inputs;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.wire.Field;
import org.seqshard.wire.Fit;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** Every other test trusts the reference, so it is held to answers that were found without it. */
class ReferenceTest {
  private static SampleInput sample(InputFile fasta, String bed) {
    var track = new TrackInput(InputFile.ofText("t.bed", bed), RegionOptions.DEFAULT);
    return new SampleInput("s", List.of(), Map.of(), fasta, Map.of("t", track));
  }

  private static MatchSource.Builder motif(String letters, int mismatches) {
    return MatchSource.newBuilder().addMotifs(letters).setMaxMismatches(mismatches);
  }

  private static List<String> hits(String fasta, MatchSource.Builder source) {
    List<String> hits = new ArrayList<>();
    MotifSearch.run(
        sample(InputFile.ofText("s.fa", fasta), ""),
        source.build(),
        h -> hits.add(h.chrom() + h.start() + h.strand().symbol() + h.sequence() + h.mismatches()));
    return hits;
  }

  @Test
  void matchIsWhatTheManualSays() {
    assertEquals(List.of("a0+AA0", "a1+AA0", "a3-AA0"), hits(">a\naaAUT", motif("aA", 0)));
    assertEquals(List.of("a1+ACGT0", "a1-ACGT0"), hits(">a\nCACGTC", motif("ACGU", 0)));
    assertEquals(List.of("a0+GGCT1", "a0-AGCC1"), hits(">a\nGGCT", motif("RGCA", 1)));
    assertEquals(List.of(), hits(">a\nAANAA\n>b\nAA\n>c\nARA", motif("ANA", 1)));
  }

  @Test
  void pamMustMatchExactlyAndIsNoPartOfTheHit() {
    String fasta = ">a\nTACATGG\n>b\nTACATGA\n>c\nCCATGTA\n>d\nTACANGG\n>e\nACATGG";

    assertEquals(
        List.of("a1+ACA1", "c3-ACA1"), hits(fasta, motif("ACC", 1).setPam5("T").setPam3("NGG")));
  }

  @Test
  void longestMotifIsComparedWhole() {
    String text = "C" + "A".repeat(999);

    assertEquals(List.of("a1+" + text + "1"), hits(">a\nN" + text, motif("A".repeat(1000), 1)));
  }

  /** The counts are those of bowtie and seqkit. */
  @ParameterizedTest
  @CsvSource({
    "human/chr3.42M.fa.gz, GCCTGTAATCCCAGCACTTTGGGA, 142, 329, 486",
    "human/hg38.chr16.fa.gz, GCCTGTAATCCCAGCACTTTGGGA, 39, 98, 158",
    "human/22_20-21M.fa.gz, AAAAAAAAAAAAAAAAAAAAAAAA, 122, 251, 567",
    "haplotypes/LPA.fa.gz, GACATTTTGCTACGCCATCTGCAT, 230, 258, 279",
    "haplotypes/C4.fa.gz, AACAGAAGACAAACATGAGTATAA, 109, 109, 109",
    "sars-cov-2/example_sequences.fasta.gz, ACCCCGCATTACGTTTGGTGGACC, 406, 418, 418",
    "yeast/S288C.fna.gz, CAGCAGCAGCAGCAGCAGCAGCAG, 15, 45, 127"
  })
  void realGenomesGiveTheKnownCounts(String file, String letters, int exact, int one, int two)
      throws IOException {
    int[] within = new int[3];
    MotifSearch.run(
        sample(InputFile.of(Inputs.shared(file)), ""),
        motif(letters, 2).build(),
        hit -> within[hit.mismatches()]++);

    assertEquals(
        List.of(exact, one, two),
        List.of(within[0], within[0] + within[1], within[0] + within[1] + within[2]));
  }

  @Test
  void longListingStreamsAndCanBeLeft() {
    var engine =
        new Reference(List.of(sample(InputFile.ofText("f", ">a\n" + "A".repeat(50_000)), "")));
    var scan =
        Scan.newBuilder()
            .setSamples(Dataset.toBytes(engine.dataset().allIds()))
            .setLeft(Source.newBuilder().setMatches(motif("A", 0)))
            .addOutputs(Output.newBuilder().setField(Field.CHROM_START))
            .build();
    long next = 0;
    try (RowSource rows = engine.scan(scan);
        RowSource left = engine.scan(scan)) {
      assertNotNull(left.next());
      for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.rows(); row++) {
          assertEquals(next++, batch.columns().getFirst().get(row));
        }
      }
    }
    assertEquals(50_000, next);
  }

  @Test
  void regionPredicatesAreExactAtTheEdges() {
    var fasta = InputFile.ofText("f", ">a\n" + "A".repeat(100));
    var engine = new Reference(List.of(sample(fasta, "a 40 50 late 0 -\na 10 20 early 0 +")));
    Fit.Builder near = Fit.newBuilder().setRelation(Fit.Relation.NEAR);
    Fit overlapping = Fit.newBuilder().setRelation(Fit.Relation.OVERLAPPING).build();

    assertTrue(engine.someFits(locus(10, 20), "t", Fit.getDefaultInstance()));
    assertFalse(engine.someFits(locus(10, 21), "t", Fit.getDefaultInstance()));
    assertTrue(engine.someFits(locus(19, 25), "t", overlapping));
    assertFalse(engine.someFits(locus(20, 25), "t", overlapping));
    assertTrue(engine.someFits(locus(25, 30), "t", near.setDistance(5).build()));
    assertFalse(engine.someFits(locus(25, 30), "t", near.setDistance(4).build()));
    assertEquals(
        Optional.of("early"),
        engine.nearest(locus(28, 32), "t", Fit.Strands.ANY).map(Region::name));
    assertEquals(
        Optional.of("late"),
        engine.nearest(locus(10, 12), "t", Fit.Strands.OPPOSITE).map(Region::name));
  }

  @Test
  void nearestPrefersAnOverlapToARegionThatOnlyTouches() {
    var fasta = InputFile.ofText("f", ">a\n" + "A".repeat(300));
    var engine = new Reference(List.of(sample(fasta, "a 100 200 left 0 +\na 200 300 right 0 +")));

    assertEquals(
        Optional.of("right"),
        engine.nearest(locus(200, 201), "t", Fit.Strands.ANY).map(Region::name));
    assertEquals(
        Optional.of("left"),
        engine.nearest(locus(199, 201), "t", Fit.Strands.ANY).map(Region::name));
  }

  private static Locus locus(long start, long end) {
    return new Locus("s", "a", start, end, Strand.PLUS);
  }
}
