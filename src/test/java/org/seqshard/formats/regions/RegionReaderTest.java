package org.seqshard.formats.regions;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.seqshard.formats.Inputs.assertRefused;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.formats.Inputs;
import org.seqshard.formats.text.InputFile;

/** A bar in these files stands for a tab. */
class RegionReaderTest {
  private static final ContigLengths CONTIGS =
      ContigLengths.of("S1", Map.of("chr1", 5000L, "track", 10L, "big", 1L << 33));
  private static final String GFF3 = "##gff-version 3\n";
  private static final String VCF = "##fileformat=VCFv4.5\n#CHROM|POS|ID|REF|ALT\n";
  private static final String CALLS = "#CHROM|POS|ID|REF|ALT|QUAL|FILTER|INFO|FORMAT|N|T\n";
  private static final String CIRCULAR = "track|.|region|1|10|.|.|.|Is_circular=true\n";

  private static TrackInput track(String name, String text, String options) {
    return new TrackInput(
        InputFile.ofText(name, text.replace('|', '\t')), RegionOptions.decode(options));
  }

  private static List<Region> read(String text, String options) throws IOException {
    return Inputs.regions(track("x", text, options), CONTIGS);
  }

  private static Region only(String text) throws IOException {
    List<Region> regions = read(text, "");
    assertEquals(1, regions.size());
    return regions.getFirst();
  }

  private static List<String> places(String text, String options) throws IOException {
    return read(text, options).stream().map(r -> r.start() + "-" + r.end()).toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chr1|10|20|p|1500.5|-\n",
        "\ufeff# note\r\n\r\nchr1|10|20|p|1500.5|-|\r\n",
        "browser position chr1:1-2\ntrack name=x\nchr1  10 20   p 1500.5 -",
        "chrom|chromStart|chromEnd|name|score|strand\nchr1||10|||20|p|1.5005e3|-\n",
        "\"chr1\"|10|20|\"p\"|1500.5|\"-\"",
        "chr start end\nchr1|10 20|p|1500.5|-\n"
      })
  void untidyBedReadsAsItsCleanForm(String text) throws IOException {
    assertEquals(new Region("chr1", 10, 20, Strand.MINUS, "p", 1500.5, null, Map.of()), only(text));
  }

  @Test
  void bedKeepsWhatItsColumnsHold() throws IOException {
    assertEquals("two words", only("chr1|1|2|two words|.|+").name());
    assertEquals(Strand.PLUS, only("chr1|1|2||.|+").strand());
    assertEquals(Strand.NONE, only("chr1|1|2|n|0|*").strand());
    assertEquals("track", only("track|1|2").chrom());
    assertEquals(
        Map.of("column5", "3d", "column6", "x", "column7", "y"),
        only("chr1|1|2|n|3d|x|y").attributes());
    assertEquals("1,1,", only("chr1|1|9|n|0|+|1|9|0|2|1,1,|0,7,").attributes().get("blockSizes"));
    assertEquals(
        List.of("0-0", "5000-5000", "4294967296-4294967300", "1-9", "1-9"),
        places("chr1|0|0\nchr1|5000|5000\nbig|4294967296|4294967300\nchr1|1|9\nchr1|1|9", ""));
  }

  @Test
  void peakColumnsAreNamed() throws IOException {
    String row = "chr1|1|2|.|0|.|1.5|2|3e-82|7";
    var named = Map.of("signalValue", "1.5", "pValue", "2", "qValue", "3e-82", "peak", "7");

    assertEquals(
        named, Inputs.regions(track("a.narrowPeak.gz", row, ""), CONTIGS).getFirst().attributes());
    assertEquals(named, only("track type=narrowPeak\n" + row).attributes());
    assertEquals(named, read(row, "format=narrowPeak").getFirst().attributes());
  }

  @Test
  void gff3IsDecodedAndOneBased() throws IOException {
    var attributes =
        Map.of("ID", "g", "Name", "a;b+\u00e9 5%", "Parent", "x,y", "source", "s", "phase", "0");

    assertEquals(
        new Region("chr1", 6, 7, Strand.NONE, "a;b+\u00e9 5%", 2.0, "CDS", attributes),
        only("chr1|s|CDS|7|7|2|?|0|ID=g; Name=a%3Bb+%C3%A9 5%;Parent=x,y;\n>chr1\nACGT\n"));
  }

  @Test
  void gtfKeepsEveryValue() throws IOException {
    Region exon =
        only(
            "chr1|.|exon|1|5|.|+|.|gene_id \"a;b=c\"; level 2; tag \"x\"; tag \"y\"; no \"\"; # c");

    assertEquals(
        Map.of("gene_id", "a;b=c", "level", "2", "tag", "x,y", "no", ""), exon.attributes());
    assertEquals("a;b=c", exon.name());
  }

  @Test
  void rowPastTheEndOfCircularContigWrapsInAnyOrder() throws IOException {
    String wraps = "track|.|gene|7|11|.|+|.|.\n";

    assertEquals(List.of("0-10", "6-10", "0-1"), places(GFF3 + CIRCULAR + wraps, ""));
    assertEquals(List.of("0-10", "6-10", "0-1"), places(GFF3 + wraps + CIRCULAR, ""));
    assertEquals(List.of("1-3"), places(GFF3 + CIRCULAR + "track|.|CDS|12|13|.|+|.|.", "type=CDS"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "100|.|A|T|.|.|. 99-100 SNV",
        "100|.|ACG|A,TTT|.|.|. 99-102 MIXED",
        "100|.|A|<DEL>|.|.|SVLEN=-50,-900;END=120 99-150 DEL",
        "100|.|A|<DUP:TANDEM>|.|.|END=120 99-120 DUP",
        "100|.|A|<INV>|.|.|. 99-100 INV",
        "100|.|A|<INS>|.|.|SVLEN=50;END=150 99-100 INS",
        "100|.|A|A[chr1:9[|.|.|END=150 99-100 BND",
        "100|.|AC|*|.|.|. 99-101 OVERLAP",
        "100|.|A|<*>|.|.|END=150 99-150 REF_BLOCK",
        "100|.|N|<INV>|.|.|SVLEN=0;END=300 99-300 INV",
        "100|.|N|<TRA>|.|.|CHR2=big;END=250 99-100 TRA",
        "100|.|N|<DEL>|.|.|CHR2=big;END=50 99-100 DEL",
        "100|.|A|T,<*>|.|.|. 99-100 SNV",
        "0|.|N|.[chr1:9[|.|.|. 0-0 BND",
        "5000|.|N|T|.|.|. 4999-5000 SNV",
        "5001|.|N|]chr1:9].|.|.|. 5000-5000 BND"
      })
  void vcfRecordCoversItsReferenceBases(String record, String place, String type)
      throws IOException {
    Region region = only(VCF + "chr1|" + record);

    assertEquals(place + " " + type, region.start() + "-" + region.end() + " " + region.type());
  }

  @Test
  void vcfColumnsBecomeAttributes() throws IOException {
    var attributes = Map.of("REF", "A", "ALT", "T", "FILTER", "PASS", "AF", "0.1", "DB", "true");

    assertEquals(
        new Region("chr1", 0, 1, Strand.NONE, "rs1", 30.0, "SNV", attributes),
        only(VCF + "chr1|1|rs1|A|T|30|PASS|AF=0.1;DB"));
  }

  @Test
  void firstRowsDecideWhatPartsTheColumns() throws IOException {
    Region unnamed = read("chr1|1|2|p|7\nchr1|3|4||9", "").getLast();

    assertEquals(new Region("chr1", 3, 4, Strand.NONE, null, 9.0, null, Map.of()), unnamed);
    assertEquals("n", read("chr1|1|2|n 5 +\nchr1 3 4 m 5 -", "").getFirst().name());
    assertEquals(5.0, read("chr1|1|2|longer|5|+\nchr1|3|4|m||5|-", "").getLast().score());
    assertEquals(2, read("chr1|1|2|p|7\n\ufeffchr1|3|4|q|", "").size());
  }

  @Test
  void columnsAreNamedOnlyForWhatTheyHold() throws IOException {
    String peaks = "chr1|1|9|.|0|.|5.5|3.1|2.2|4|3.3|2.9\nchr1|1|9|.|0|.|5.5|3.1|2.2|4";
    var graph = new Region("chr1", 1, 2, Strand.NONE, null, -0.5, null, Map.of());

    assertEquals("5.5", read(peaks, "").getFirst().attributes().get("column7"));
    assertEquals(graph, only("track type=bedGraph\nchr1|1|2|-0.5"));
    assertEquals(List.of(graph), Inputs.regions(track("a.bdg", "chr1|1|2|-0.5", ""), CONTIGS));
    assertEquals(
        Map.of("column6", "-1"), read("chr1|1|2|a|0|-1", "format=bed5").getFirst().attributes());
  }

  @Test
  void geneIsNamedWhicheverToolWroteIt() throws IOException {
    String rows =
        """
        chr1|AUGUSTUS|gene|1|9|.|+|.|g1
        chr1|AUGUSTUS|CDS|1|9|.|+|0|transcript_id "g1.t1"; gene_id "g1";
        chr1|RefSeq|gene|1|9|.|+|.|gene_id "b1"; transcript_id ""; gene "thrL";
        chr1|.|gene|1|9|.|+|.|gene_id "g2"; gene_name "";
        chr1|.|gene|1|9|.|+|.|Name=45%AC
        """;

    assertEquals(
        List.of("g1", "g1", "thrL", "g2", "45%AC"),
        read(rows, "").stream().map(Region::name).toList());
  }

  @Test
  void vcfValuesKeepWhatTheirVersionMeans() throws IOException {
    String record = "chr1|1|.|A|T|.|.|a=4%3B5%AC;REF=10";

    assertEquals(
        Map.of("REF", "A", "ALT", "T", "a", "4;5%AC", "INFO/REF", "10"),
        only(VCF + record).attributes());
    assertEquals("4%3B5%AC", only("##fileformat=VCFv4.2\n" + record).attributes().get("a"));
  }

  @Test
  void sampleGetsOnlyItsOwnCalls() throws IOException {
    String records =
        """
        chr1|1|.|A|T|.|.|.|GT|0/0|0/1
        chr1|2|.|A|T,<DEL>|.|.|END=9|GT:DP|1/1:3|./2
        chr1|3|.|A|T|.|.|.|GT|./.|0
        """;

    assertEquals(List.of("0-1", "1-9"), places(CALLS + records, "column=T"));
    assertEquals(List.of("1-2"), places(CALLS.replace("|N|", "|S1|") + records, ""));
    assertEquals(List.of("0-1", "1-9", "2-3"), places(CALLS + records, "column=none"));
    assertEquals(List.of(), places(CALLS.replace("|N|T", "|x") + "chr1|1|.|A|T|.|.|.|GT|0/0", ""));
    assertRefused(() -> places(CALLS + "chr1|1|.|A|T|.|.|.|DP|1|2", "column=T"), "no GT");
    assertRefused(() -> places(CALLS + "chr1|1|.|A|T|.|.|.|GT|0/1", "column=N"), "has 1 genotype");
    assertRefused(() -> places("chr1|1|2", "column=T"), "is for VCF");
  }

  @Test
  void promotersAreOfEveryKindOfGeneAndOfNothingElse() throws IOException {
    String genes = "chr1|.|gene|101|200|.|+|.|ID=a\nchr1|.|ncRNA_gene|301|400|.|+|.|ID=b\n";
    String pieces = "chr1|.|CDS|101|200|.|+|0|Parent=t\nchr1|.|CDS|301|400|.|+|0|Parent=t\n";
    String unstranded = "chr1|.|gene|1|9|.|?|.|ID=c\n";

    assertEquals(List.of("90-105", "290-305"), places(genes, "promoters=10:5"));
    assertRefused(() -> places(pieces, "promoters"), "whole genes or transcripts");
    assertRefused(() -> places(pieces, "promoters=1:1&type=CDS"), "x:2: \"t\" has several rows");
    assertEquals(
        new RegionSummary(RegionFormat.GFF3, 3, 2, 1),
        track("x", genes + unstranded, "promoters&unstranded=skip").read(CONTIGS, _ -> {}));
  }

  @Test
  void promoterEndsWhereItsContigDoes() throws IOException {
    String first = "track|.|gene|1|3|.|+|.|.\n";
    String part = "##sequence-region chr1 101 200\nchr1|.|gene|101|200|.|-|.|.";

    assertEquals(List.of("6-10"), places(GFF3 + first + CIRCULAR, "promoters=4:0"));
    assertEquals(List.of("6-10", "0-2"), places(GFF3 + CIRCULAR + first, "promoters=4:2"));
    assertEquals(List.of("190-300"), places(GFF3 + part, "promoters=100:10"));
  }

  @Test
  void overhangIsClippedOnRequest() throws IOException {
    assertEquals(List.of("5-10"), places("track|5|21", "overhang=clip"));
    assertRefused(() -> places("track|5|21", ""), "overhang=clip");
    assertRefused(() -> places("track|11|21", "overhang=clip"), "past the contig's end");
  }

  @Test
  void optionsThatContradictEachOtherAreRefused() {
    assertRefused(() -> RegionOptions.decode("type=a&type=b"), "contradict");
    assertRefused(() -> RegionOptions.decode("alias=1=a&alias=1=b"), "contradict");
  }

  @Test
  void paddingAfterGzipIsNamed() throws IOException {
    byte[] whole = Inputs.gzip("chr1 1 2\n");
    var padded = Inputs.file("x", Arrays.copyOf(whole, whole.length + 512));

    assertRefused(
        () -> new TrackInput(padded, RegionOptions.DEFAULT).read(CONTIGS, _ -> {}), "padding");
  }

  static Stream<Arguments> badFiles() {
    return Stream.of(
        arguments("#\n1|0|5", "x:2: contig \"1\" is not in sample S1. Did you mean \"chr1\"?"),
        arguments("chr1|9|5", "x:1: start 9 is after end 5; \"chr1\" has length 5000"),
        arguments("chr1|-1|5", "start -1 is negative; \"chr1\" has length 5000"),
        arguments("chr1|0|5001", "end 5001 is past the contig's end; \"chr1\" has length 5000"),
        arguments("chr1|1e+03|2e+03", "x:1: start \"1e+03\" is not a position"),
        arguments("chr1|1|1,000", "\"1,000\" is not a position"),
        arguments("chr1|NA|NA", "\"NA\" is not a position"),
        arguments("chr1|1|18446744073709551617", "limit of 15 digits"),
        arguments("chr1|1|2\nchrom|start|end", "x:2:"),
        arguments("chr1|1|2|p|12,5", "score \"12,5\" is ambiguous"),
        arguments("chr1|1|2|a|0|+chr1|3|4|b|0|-\nchr1|5|6|c|0|+", "x:1: strand \"+chr1\""),
        arguments(
            "chr1|1|2|a|0|+\n#\nchr1|5|6|c", "x:3: the row has 4 columns, but the first has 6"),
        arguments("chr1|1|2|a|0|.|1|1|1|1\nchr1|5|6|c|0|.|1", "x:2: the row has 7 columns"),
        arguments("chr1|1|2\n".repeat(300) + "chr1|1|2chr1|1|2", "x:301:"),
        arguments("chr1|1|2|a|0|1\nchr1|1|2|a|0|-1", "x:1: strand \"1\""),
        arguments("chr1|1|2|0.5", "format=bed or format=bedGraph"),
        arguments("chr|start|end|length|abs_summit\nchr1|1|9|5|3", "x:2: the header shows a table"),
        arguments("#chr|start|end|width\nchr1|1|9|9", "counts from 1"),
        arguments("seqnames start end\nchr1 1 9", "counts from 1"),
        arguments("chr|start|end|strand\nchr1|1|9|+", "\"strand\" in column 4"),
        arguments("@HD|VN:1.6\nchr1|1|9|+|t", "Picard interval list"),
        arguments(GFF3 + "chr1|.|gene|1|5|.|+|.|ID=a|x", "by tabs, but this one has 10"),
        arguments(GFF3 + "##FASTA\n>a\nAC\n" + GFF3 + CIRCULAR, "x:6: a feature follows"),
        arguments("##contig=<ID=chr1,length=9>\n" + VCF, "x:1: the header gives \"chr1\" length 9"),
        arguments(CALLS + "chr1|1|.|A|T|.|.|.|GT|0/0|0/1", "x:1: none of the file's 2 genotype"),
        arguments(VCF + "chr1|1|.|A|T|.|.|.|GT|0/0|0/1", "no #CHROM line names"),
        arguments("chr1|1", "needs a contig, a start and an end"),
        arguments(">chr1\nACGT", "looks like FASTA"),
        arguments(GFF3 + "chr1 . gene 1 5 . + . ID=a", "x:2: a GFF3 row has 9 columns"),
        arguments(GFF3 + "chr1|.|gene|<1|5|.|+|.|.", "\"<1\" is not a position"),
        arguments(GFF3 + "chr1|.|gene|0|5|.|+|.|.", "start 0 is before base 1"),
        arguments(GFF3 + "chr1|.|gene|6|5|.|+|.|.", "start 6 is after end 5"),
        arguments(GFF3 + "chr1|.|gene|1|5|.|x|.|.", "strand \"x\""),
        arguments(GFF3 + "track|.|gene|7|11|.|+|.|.\n#\n", "x:2: end 11 is past"),
        arguments(GFF3 + CIRCULAR + "track|.|gene|2|12|.|+|.|.", "x:3: end 12 is past"),
        arguments("##sequence-region chr1 1 9\nchr1|.|a|1|10|.|+|.|.", "has length 9"),
        arguments("chr1|.|exon|1|5|.|+|.|gene_id \"a; b", "never closed"),
        arguments(VCF + "chr1|12a|.|A|T|.|.|.", "x:3: POS \"12a\""),
        arguments(VCF + "chr1|1|.|.|T|.|.|.", "REF is missing"),
        arguments(VCF + "chr1|9|.|A|<DEL>|.|.|END=3", "POS 9 is after END 3"),
        arguments(VCF + "chr1|5002|.|A|T|.|.|.", "has length 5000"),
        arguments(VCF + "chr1|5000|.|AC|T|.|.|.", "has length 5000"));
  }

  @ParameterizedTest
  @MethodSource("badFiles")
  void badRowIsRefusedWithLineAndCause(String text, String message) {
    assertRefused(() -> read(text, ""), message);
  }

  @Test
  void cutInTheSequencesAfterTheFeaturesIsRefused() throws IOException {
    byte[] whole = Inputs.gzip(GFF3 + "##FASTA\n>a\n" + "A".repeat(500_000));
    var cut = Inputs.file("x", Arrays.copyOf(whole, whole.length - 3));

    assertRefused(() -> new TrackInput(cut, RegionOptions.DEFAULT).read(CONTIGS, _ -> {}), "trunc");
  }

  @Test
  void rowsThatWouldFillTheHeapAreRefused() {
    String gff = "chr1|.|gene|1|5|.|+|.|";
    String vcf = "##fileformat=VCFv4.2\nchr1|1|.|A|";

    assertRefused(() -> places("chr1|1|5" + "|1".repeat(20_000), ""), "x:1", "10,000 columns");
    assertRefused(() -> places(gff + "a=1;".repeat(20_000), ""), "10,000 attributes");
    assertRefused(() -> places(gff + "a \"1\";".repeat(20_000), ""), "10,000 attributes");
    assertRefused(() -> places(vcf + "C,".repeat(20_000) + "C|.|.|.", ""), "10,000 alleles");
    assertRefused(() -> places("chr1|1|5|" + "n".repeat(70_000), ""), "characters of name");
    assertRefused(() -> places(gff + "a=" + "v".repeat(5 << 20), ""), "4 MiB of attributes");
  }

  @Test
  void scoreIsNeverMisread() throws IOException {
    assertEquals(0.0, Inputs.regions(track("x", "chr1|1|5|n|-0", ""), CONTIGS).getFirst().score());
    assertRefused(() -> places("chr1|1|5|n|２．５", ""), "ambiguous");
  }

  @Test
  void vcfMayHaveAnyNumberOfSamples() throws IOException {
    String record = "##fileformat=VCFv4.5\nchr1|1|.|A|<*>|.|.|.|GT:LEN" + "|0:2".repeat(50_000);

    assertEquals(List.of("0-7"), places(record + "|0:7|0", "column=none"));
  }

  @Test
  void gzipHeaderThatNeverEndsIsRefused() {
    byte[] bytes = new byte[2 << 20];
    Arrays.fill(bytes, (byte) 'n');
    byte[] withFileName = {0x1f, (byte) 0x8b, 8, 8};
    System.arraycopy(withFileName, 0, bytes, 0, withFileName.length);
    var track = new TrackInput(Inputs.file("x", bytes), RegionOptions.DEFAULT);

    assertRefused(() -> track.read(CONTIGS, _ -> {}), "header never ends");
  }

  @Test
  void absentContigsAreAliasedOrCountedOnRequest() throws IOException {
    var track = track("x", "1|0|5\nchrUn|0|5\nchr1|5|6", "alias=1=chr1&absent=skip");

    assertEquals(new RegionSummary(RegionFormat.BED, 3, 2, 1), track.read(CONTIGS, _ -> {}));
    assertEquals("chr1", Inputs.regions(track, CONTIGS).getFirst().chrom());
  }

  @Test
  void promotersFollowTheStrandAndStopAtTheContigsEnds() throws IOException {
    String genes =
        """
        chr1|.|gene|2501|2600|.|+|.|ID=a
        chr1|.|exon|2501|2600|.|+|.|ID=e
        chr1|.|gene|101|1000|.|-|.|ID=b
        chr1|.|gene|11|50|.|+|.|ID=c
        chr1|.|gene|4001|4900|.|-|.|ID=d
        """;

    assertEquals(List.of("500-2700", "800-3000", "0-210", "4700-5000"), places(genes, "promoters"));
    assertEquals(List.of("2490-2501"), places(genes, "type=exon&promoters=10:1"));
    assertEquals(List.of("19-30"), places("chr1|5|20|g|0|-", "promoters=10:1"));
    assertRefused(() -> places("chr1|5|20", "promoters"), "x:1: the row has no strand");
    assertRefused(() -> places(genes, "type=exons"), "Did you mean \"exon\"?");
  }

  @Test
  void optionsSurviveEncoding() {
    var options =
        new RegionOptions(
            RegionFormat.GTF,
            Map.of("a=&b", "c d#"),
            Set.of(RegionOptions.Allowance.values()),
            "5'+x",
            new RegionOptions.Promoters(3, 4),
            "a&b");

    assertEquals(options, RegionOptions.decode(options.encode()));
    assertEquals("", RegionOptions.DEFAULT.encode());
    assertRefused(() -> RegionOptions.decode("promotors"), "Did you mean \"promoters\"?");
  }
}
