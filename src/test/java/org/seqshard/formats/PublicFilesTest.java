package org.seqshard.formats;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.seqshard.formats.Inputs.assertRefused;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.formats.fasta.FastaReader;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleSheet;
import org.seqshard.formats.text.InputFile;

/** Files written by other tools give the counts that seqkit and bedtools give, or are refused. */
class PublicFilesTest {
  private static Map<String, Long> lengths(String name) throws IOException {
    try (InputStream raw = InputFile.of(Inputs.shared(name)).open()) {
      return FastaReader.read(raw, name, FastaSink.NOWHERE);
    }
  }

  private static TrackInput track(String name, String options) throws IOException {
    return new TrackInput(
        InputFile.of(Inputs.shared(name)), RegionOptions.decode(options + "&column=none"));
  }

  private static ContigLengths contigs(String fasta) throws IOException {
    return fasta == null ? ContigLengths.ANY : ContigLengths.of(fasta, lengths(fasta));
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          haplotypes/C4.fa.gz, 90, 6861051
          haplotypes/LPA.fa.gz, 14, 3984669
          haplotypes/HLA-A-3105.fa.gz, 11, 147718
          haplotypes/HLA-B-3106.fa.gz, 9, 30751
          haplotypes/HLA-DRB1-3123.fa.gz, 12, 163416
          haplotypes/HLA-TAP2-6891.fa.gz, 11, 185580
          s-aureus/COL.fasta.gz, 1, 2809422
          s-aureus/JKD6008.fasta.gz, 1, 2924344
          s-aureus/N315.fasta.gz, 1, 2814816
          s-aureus/RF122.fasta.gz, 1, 2742531
          s-aureus/USA300_FPR3757.fasta.gz, 1, 2872769
          s-aureus/usa300_contigs.fasta.gz, 767, 3179687
          chlamydia/GCF_000093005.fna.gz, 2, 1050013
          chlamydia/GCF_000093005.prokka.gff.gz, 2, 1050013
          chlamydia/GCF_002088315.bakta.gff3.gz, 1, 1042393
          chlamydia/GCF_003788785.fna.gz, 3, 1042487
          chlamydia/GCF_003788785.prodigal.gff.gz, 3, 1042487
          chlamydia/GCF_001398295.fna.gz, 105, 1110972
          yeast/S288C.fna.gz, 16, 12071326
          human/hg38.chr16.fa.gz, 1, 210155
          human/chr3.42M.fa.gz, 1, 2000001
          human/22_20-21M.fa.gz, 1, 1000000
          human/MT-human.fa, 1, 16569
          sars-cov-2/example_sequences.fasta.gz, 418, 12465558
          sars-cov-2/reference_seq.fasta, 1, 29903
          formats/crlf.fasta, 2, 8
          formats/trailing-space.fasta, 2, 16
          formats/iupac.fa, 2, 40
          formats/rna.fasta, 1, 10
          """)
  void fastaHasItsContigsAndBases(String name, int contigs, long bases) throws IOException {
    Map<String, Long> lengths = lengths(name);

    assertEquals(contigs, lengths.size());
    assertEquals(bases, lengths.values().stream().mapToLong(Long::longValue).sum());
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          haplotypes/C4.genes.bed, 4,
          haplotypes/LPA.chm13.vcf.gz, 9576,
          chlamydia/GCF_000093005.prokka.gff.gz, 1886, chlamydia/GCF_000093005.prokka.gff.gz
          chlamydia/GCF_002088315.bakta.gff3.gz, 943, chlamydia/GCF_002088315.bakta.gff3.gz
          chlamydia/GCF_003788785.prodigal.gff.gz, 902, chlamydia/GCF_003788785.fna.gz
          yeast/S288C.gff.gz, 26752, yeast/S288C.fna.gz
          human/hg38.chr16.refseq.gtf, 367, human/hg38.chr16.fa.gz
          sars-cov-2/annotation.gff, 12,
          tracks/aluY.chr1.bed.gz, 11628,
          tracks/refseq.chr1.exons.bed.gz, 43424,
          tracks/macs.narrowPeak.gz, 730,
          tracks/macs.broadPeak.gz, 746,
          tracks/ensembl.chr1.gff3.gz, 82,
          tracks/gencode-v19.gtf, 21,
          formats/track-line.bed, 5,
          formats/column-header.bed, 4,
          formats/crlf-extra-tab.bed, 4,
          formats/zero-length.bed, 1,
          formats/over-2e31.bed, 3,
          formats/star-strand.bed, 10,
          formats/long-header.bed.gz, 2,
          formats/long-feature.bed, 72,
          formats/no-peaks.narrowPeak, 0,
          formats/exponent.narrowPeak.gz, 6,
          formats/canonical_gene.gff3, 23,
          formats/circular.gff3, 2,
          formats/percent-escapes.gff3, 1,
          formats/implied-fasta.gff3, 12,
          formats/quoted-attributes.gtf, 1,
          formats/all-alt-kinds.vcf, 26,
          formats/deletions.vcf, 4,
          formats/pos-zero.vcf, 3,
          formats/colon-names.vcf, 6,
          formats/header-only.vcf, 0,
          """)
  void regionFileHasItsRecords(String name, long records, String fasta) throws IOException {
    assertEquals(records, track(name, "").read(contigs(fasta), _ -> {}).records());
  }

  @ParameterizedTest
  @CsvSource({
    "nameless.fa,:1: the header has no name",
    "protein.fa.gz,:2: ",
    "cut-at-block.fa.gz,no end-of-file block",
    "cut-mid-block.fa.gz,truncated",
    "cut-in-header.fa.gz,truncated"
  })
  void badFastaIsRefused(String name, String message) {
    var _ = Inputs.shared("formats");
    assertRefused(() -> lengths("formats/" + name), name, message);
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          haplotypes/C4.genes.bed, haplotypes/C4.fa.gz, :1: contig "grch38#chr6"
          haplotypes/LPA.chm13.vcf.gz, haplotypes/LPA.fa.gz, mean "chm13#0#tig00000001"
          chlamydia/GCF_000093005.prokka.gff.gz, chlamydia/GCF_000093005.fna.gz, :4: contig
          sars-cov-2/annotation.gff, sars-cov-2/reference_seq.fasta, :5: contig "."
          formats/implied-fasta.gff3, formats/implied-fasta.gff3, :3: end 9000
          formats/past-end.gff3,, :4: end 11 is past the contig's end; "1" has length 10
          formats/start-after-end.gff,, :1: start 1000 is after end 500
          formats/pos-not-number.vcf,, :4: POS
          """)
  void badRegionFileIsRefused(String name, String fasta, String message) throws IOException {
    TrackInput track = track(name, "");
    ContigLengths contigs = contigs(fasta);

    assertRefused(() -> track.read(contigs, _ -> {}), message);
  }

  @ParameterizedTest
  @CsvSource({
    "yeast/S288C.gff.gz,gene,6381",
    "chlamydia/GCF_000093005.prokka.gff.gz,gene,943",
    "human/hg38.chr16.refseq.gtf,exon,185"
  })
  void oneFeatureTypeMakesATrack(String name, String type, int regions) throws IOException {
    assertEquals(regions, Inputs.regions(track(name, "type=" + type), ContigLengths.ANY).size());
  }

  @Test
  void lastBaktaCdsWrapsOverTheOrigin() throws IOException {
    String name = "chlamydia/GCF_002088315.bakta.gff3.gz";
    List<Region> regions = Inputs.regions(track(name, ""), contigs(name));

    assertEquals(
        List.of("1041793-1042393", "0-1176"),
        regions.subList(942, 944).stream().map(r -> r.start() + "-" + r.end()).toList());
  }

  @Test
  void everyRefOfAnAliasedVcfIsTheTextThatItsRegionCovers() throws IOException {
    String contig = "chm13#0#tig00000001";
    String text = Inputs.fasta(InputFile.of(Inputs.shared("haplotypes/LPA.fa.gz"))).get(contig);
    var vcf = track("haplotypes/LPA.chm13.vcf.gz", "alias=chm13__LPA__tig00000001=" + contig);

    for (Region variant : Inputs.regions(vcf, contigs("haplotypes/LPA.fa.gz"))) {
      String covered = text.substring((int) variant.start(), (int) variant.end());
      assertTrue(covered.equalsIgnoreCase(variant.attributes().get("REF")), variant::toString);
    }
  }

  private static List<Region> regions(String name) throws IOException {
    return Inputs.regions(track(name, ""), ContigLengths.ANY);
  }

  @Test
  void oddRowsLieWhereTheSpecificationsPutThem() throws IOException {
    Region deletion = regions("formats/deletions.vcf").getFirst();
    Region point = regions("formats/zero-length.bed").getFirst();

    assertEquals(List.of(252_805L, 253_195L), List.of(deletion.start(), deletion.end()));
    assertEquals(point.start(), point.end());
    assertEquals(
        List.of("0-10", "6-10", "0-1"),
        regions("formats/circular.gff3").stream().map(r -> r.start() + "-" + r.end()).toList());
    assertEquals(
        Map.of("1", 2L, "1:1", 2L, "1:1-1", 2L),
        regions("formats/colon-names.vcf").stream().collect(groupingBy(Region::chrom, counting())));
    assertEquals(
        2,
        regions("formats/star-strand.bed").stream().filter(r -> r.strand() == Strand.NONE).count());
    assertEquals(
        23_672,
        regions("tracks/refseq.chr1.exons.bed.gz").stream()
            .map(r -> r.start() + "-" + r.end())
            .distinct()
            .count());
  }

  @Test
  void metadataThatNamesASampleTwiceIsRefused(@TempDir Path folder) throws IOException {
    String table = Files.readString(Inputs.shared("formats/duplicate-sample.tsv"));
    Files.writeString(folder.resolve("a.fa"), ">a\nACGT\n");
    String text =
        table
            .replace("Virus name", "sample")
            .replace("\n", "\ta.fa\n")
            .replaceFirst("a\\.fa", "fasta");
    Path sheet = Files.writeString(folder.resolve("sheet.tsv"), text);

    assertRefused(() -> SampleSheet.read(sheet), ":3: sample", "repeats the name on line 2");
  }

  @Test
  void metadataTableIsNoSheet() {
    var table = Inputs.shared("sars-cov-2/example_metadata.tsv");

    assertRefused(() -> SampleSheet.read(table), ":1: the header has no \"sample\" or \"fasta\"");
  }
}
