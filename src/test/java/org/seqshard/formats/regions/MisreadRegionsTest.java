package org.seqshard.formats.regions;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.seqshard.formats.Inputs.assertRefused;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Region;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.Inputs;
import org.seqshard.formats.text.InputFile;

/** Files that invite a wrong reading give the right one, or are refused. A bar stands for a tab. */
class MisreadRegionsTest {
  private static final ContigLengths CONTIGS =
      ContigLengths.of("S1", Map.of("chr1", 9000L, "1", 9000L, "2", 9000L, "#1", 9L));
  private static final String GENE = "chr1|.|gene|1|9|.|+|.|";
  private static final String CIRCLE = "chr1|.|region|1|9000|.|+|.|ID=c;Is_circular=true\n";
  private static final String COLUMNS = "#CHROM|POS|ID|REF|ALT|QUAL|FILTER|INFO";

  /** The file's name may have options, as in a sheet. */
  private static List<Region> read(String file, String text) throws IOException {
    String[] sides = (file + "?").split("\\?", -1);
    var input = InputFile.ofText(sides[0], text.replace('|', '\t'));
    return Inputs.regions(new TrackInput(input, RegionOptions.decode(sides[1])), CONTIGS);
  }

  private static String places(String file, String text) throws IOException {
    return read(file, text).stream()
        .map(region -> region.start() + "-" + region.end())
        .collect(Collectors.joining(" "));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void gtfWrapsAPromoterOverACircularContig(boolean saysSoFirst) throws IOException {
    String circle = "chr1|.|region|1|9000|.|+|.|gene_id \"c\"; Is_circular \"true\";\n";
    String gene = "chr1|.|gene|50|90|.|+|.|gene_id \"g\";\n";

    assertEquals(
        "8849-9000 0-99",
        places("a.gtf?promoters=200:50", saysSoFirst ? circle + gene : gene + circle));
    assertEquals("0-99", places("a.gtf?promoters=200:50", gene));
  }

  @ParameterizedTest
  @ValueSource(strings = {"chr1|1|9|*|0|.", "chr1|1|9|a|*|*", "chr1|1|9|*|*|+"})
  void starIsAPlaceholderIfTheStrandIsInItsPlace(String row) throws IOException {
    assertEquals("1-9", places("a.bed", row));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      quoteCharacter = '`',
      value = {
        "gene_id \"g\"; tag \"A\",\"B\"; -> {gene_id=g, tag=A,B}",
        "tag \"A\" , B; tag \"C\" \"D\" -> {tag=A,B,C,D}",
        "gene_id \"g\" gene_name \"a\"; level 2 tag \"x\" -> {gene_id=g, gene_name=a, level=2, tag=x}",
        "gene_id g gene_name a -> {gene_id=g, gene_name=a}",
        "gene_id \"g\" pseudo; a b -> {gene_id=g, pseudo=, a=b}",
        "gene_id g; product hypothetical protein; -> {gene_id=g, product=hypothetical protein}",
        "gene_id g; class_code =; -> {gene_id=g, class_code==}",
        "gene_id \"g\"; Name=a b -> {gene_id=g, Name=a b}",
        "ID=g; gene_name \"a;b\"; my key = 5\" end -> {ID=g, gene_name=a;b, my key= 5\" end}",
        "pseudo;ID=g -> {pseudo=, ID=g}",
        "Target \"t\" 1 9 + # c -> {Target=t,1 9 +}"
      })
  void gffAttributesAreReadOneByOne(String column, String attributes) throws IOException {
    assertEquals(attributes, read("a", GENE + column).getFirst().attributes().toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!"})
  void rowWhoseContigIsASpreadsheetsErrorIsNoComment(String error) throws IOException {
    String bed = "chr1|1|5\n%s|6|9\n".formatted(error);

    var refusal = assertThrows(SeqshardException.class, () -> read("a.bed", bed));

    assertTrue(refusal.getMessage().startsWith("a.bed:2: "), refusal::getMessage);
    assertTrue(refusal.getMessage().contains(error), refusal::getMessage);
    assertEquals("1-5", places("a.bed", "chr1|1|5\n%s marks a gap\n#chr1|6|9\n".formatted(error)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      value = {
        "a -> chr1|1|2|-|-~chr1|3|4|-|.",
        "a -> chr1|1|2|+~chr1|3|4|gene",
        "a -> chr1|1|2|+|+|+~chr1|3|4|-|-|-",
        "a?format=bed -> chr1|1|2|+~chr1|3|4|-",
        "a?format=bed4 -> chr1|1|2|a|+~chr1|3|4|b|-"
      })
  void signsThatLoseNoStrandUnaskedAreRead(String file, String rows) throws IOException {
    assertEquals("1-2 3-4", places(file, rows.replace('~', '\n')));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#chrom|start|end|name|score|strand|Gene start (bp)|chromosome_name",
        "#chromosome_name|chromStart|chromEnd|name|score|strand|a|b"
      })
  void titleOfBioMartSpeaksOnlyForThePositions(String header) throws IOException {
    assertEquals("0-5", places("a", header + "\n1|0|5|p|0|+|7|1"));
  }

  @Test
  void gffAttributeDoesNotHideTheColumnOfItsName() throws IOException {
    assertEquals(
        Map.of("source", "lab", "column9/source", "liver"),
        read("a", "chr1|lab|gene|1|9|.|+|.|source=liver").getFirst().attributes());
  }

  @ParameterizedTest
  @ValueSource(strings = {"lifted_from_v1|regulatory_region", "start|stop_codon", "V2|V3"})
  void firstGffRowIsNoHeader(String sourceAndType) throws IOException {
    assertEquals("0-9", places("a.gff3", "chr1|" + sourceAndType + "|1|9|.|+|.|ID=a"));
  }

  static Stream<Arguments> savedAndClean() {
    String deletion = "chr1|100|d|A|<DEL>|5|PASS|%sEND=150;CIPOS=-5,5%<s";
    String calls = COLUMNS + "|FORMAT|T\nchr1|3|v|A|%sC,T%<s|5|PASS|.|GT:AD|%<s1/2:0,4%<s";
    String gff3 = GENE + "%sID=g;Name=a;Alias=b,c%<s";
    String gtf = GENE + "gene_id \"g\"; no \"\";";
    String bed = "chr1|1|2|peak 1|5|+\nchr1|3|4|p|6|-";
    return Stream.of(
        arguments("a.vcf", deletion.formatted("\""), deletion.formatted("")),
        arguments("a.vcf", deletion.formatted("").replace(";", "; "), deletion.formatted("")),
        arguments("a", calls.formatted("\""), calls.formatted("")),
        arguments("a", calls.formatted("").replaceAll("[^|\n]+", "\"$0\""), calls.formatted("")),
        arguments(
            "a", "\"##INFO=<ID=A,B=\"\"c\"\">\"||\n" + calls.formatted(""), calls.formatted("")),
        arguments("a", gff3.formatted("\""), gff3.formatted("")),
        arguments("a", GENE + "\"gene_id \"\"g\"\"; no \"\"\"\";\"", gtf),
        arguments("a", GENE + "\"gene_id \\\"g\\\"; no \\\"\\\";\"", gtf),
        arguments("a", "\"chr1\" 1 2 \"peak 1\" 5 \"+\"\n\"chr1\" 3 4 \"p\" 6 \"-\"", bed),
        arguments("a.vcf", "chr1|1|.|A|C|.|PASS|", "chr1|1|.|A|C|.|PASS|."),
        arguments("a.txt", "chr1|1|rs1|A|C|.|PASS|DP=1", COLUMNS + "\nchr1|1|rs1|A|C|.|PASS|DP=1"),
        arguments("a", bed.replace("chr1|3|4|p|6|-", "chr1 3 4 p 6 -"), bed),
        arguments("a", bed.replace("1|2|", "1 2|"), bed),
        arguments(
            "a",
            "chr1|1|2|a b\nchr1|1|2|c\nchr1 3 4 d e",
            "chr1|1|2|a b\nchr1|1|2|c\nchr1|3|4|d e"),
        arguments("a", "Chromosome|Start position|End position\nchr1|1|2", "chr1|1|2"),
        arguments("a", gtf.replace(' ', '\u00a0'), gtf),
        arguments("a", "track type=\"bedGraph\"\nchr1|1|2|3", "track type=bedGraph\nchr1|1|2|3"),
        arguments("a", "c|start|end|a|b|dir|strand\nchr1|1|2|a|0|+|-", "chr1|1|2|a|0|+|-"),
        arguments("a", "c|start|end|name|score|strand\nchr1|1|2|a|0|NA", "chr1|1|2|a|0|NA"),
        arguments("a", "V1|V2|V3\nchr1|1|2", "chr1|1|2"),
        arguments("a", "chr|fromPos|toPos\nchr1|1|2", "chr1|1|2"),
        arguments("a", "target|alifrom|alito\nchr1|1|2", "chr1|1|2"),
        arguments("a.bed", "chr|start|end|101|102\nchr1|1|2|7|8", "chr1|1|2|7|8"),
        arguments("a", "chr start end\nchr1|1|2\nchr start end\nchr1|3|4", "chr1|1|2\nchr1|3|4"),
        arguments("a", "# converted from tool output, which was 1-based\nchr1|1|2", "chr1|1|2"),
        arguments("a.bed", "chr|start|end\n1|100|200|500", "1|100|200|500"));
  }

  @ParameterizedTest
  @MethodSource("savedAndClean")
  void fileReadsAsItsCleanForm(String file, String saved, String clean) throws IOException {
    assertEquals(read(file, clean), read(file, saved));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.0", "1.0 0.5", "0.0 0.5 -1.0", "1.0 2.5 -1.0"})
  void measureInColumnSixIsKept(String values) throws IOException {
    List<String> cells = List.of(values.split(" ", -1));
    String row = "chr1|1|2|a|0|%s\n";
    String text =
        row.formatted(cells.getFirst()).repeat(300)
            + cells.stream().map(row::formatted).collect(Collectors.joining());

    assertEquals(cells.getLast(), read("a", text).getLast().attributes().get("column6"));
  }

  @Test
  void quotedContigIsNoComment() throws IOException {
    assertEquals("#1", read("a", "\"#1\"|1|2").getFirst().chrom());
  }

  static Stream<Arguments> unclearFiles() {
    String graph = "format=bed or format=bedGraph";
    return Stream.of(
        arguments(
            "a", "chr1|1|2|peak 1\nchr1|3|4|peak 2\nchr1 5 6 peak 3", "a:3: the row has spaces"),
        arguments("a", "chr1|1|2|peak 1\nchr1|5 6|peak 3", "a:2: the row has spaces"),
        arguments("a", "chr1|1|2||7\nchr1 5 6||4", "a:2: the row has spaces"),
        arguments("a", "chr1|1|2||7\nchr1||5|6||4", "a:2: the row has spaces or several tabs"),
        arguments("a.bed", "chr1|1|2|3\n".repeat(300) + "chr1|1|2|2.5", "a.bed:301: column 4"),
        arguments("a.bed", "# bedGraph of depth\nchr1|1|2|3", graph),
        arguments("a.bed", "chr|start|end|coverage\nchr1|1|2|3", graph),
        arguments("a.bed", "chr1|1|2|NA\nchr1|1|2|0.5", graph),
        arguments("depth.txt", "chr1|1|2|3", graph),
        arguments(
            "a", "chr1|1|2|p\ntrack type=bedGraph\nchr1|1|2|3", "a:2: this line starts a bedGraph"),
        arguments("a", "\"chr\"|\"start\"|\"end\"\n\"1\"|2|100|400", "row.names=FALSE"),
        arguments("a", "|chr|start|end|name\n1|2|100|400|p", "index=False"),
        arguments(
            "a?absent=skip", "|chr|start|end|id\n0|1|100|200|a\n1|22|700|800|b", "index=False"),
        arguments(
            "a?absent=skip",
            "chr|start|end|id\n1|22|30|40|a\n2|22|50|60|b\n3|22|70|80|c",
            "row.names=FALSE"),
        arguments("a.bed", "chr1|1|2|+\nchr1|3|4|-", "a.bed:1: column 4 holds strands"),
        arguments("a", "chr1|1|2|a|-\nchr1|3|4|b|.\nchr1|5|6|c|+", "a:3: column 5 holds strands"),
        arguments("a", "chr1 1 2 + gene 7\nchr1 3 4 - other 8", "a:1: column 4 holds strands"),
        arguments("a", "chr1|101|200|100|*\nchr1|301|350|50|*", "a:1: column 5 holds strands"),
        arguments("a", "chr1|101|200|*|0.5|peak", "a:1: column 4 holds strands"),
        arguments("a", "V1|V2|V3|V4|V5\nchr1|1|2|a|+", "a:2: column 5 holds strands"),
        arguments("a", "chr1|1|2|a|-\n".repeat(300) + "chr1|1|2|b|+", "a:301: column 5 holds"),
        arguments("a", "chr1|1|2|a|0|-1\nchr1|1|2|b|0|0", "a:1: strand \"-1\""),
        arguments("a", "chr1|1|2|a|0|NA\nchr1|1|2|b|0|F", "a:2: strand \"F\""),
        arguments("a", "chr1|1|2|a|0|0\n".repeat(300) + "chr1|1|2|b|0|-1.0", "a:301: strand"),
        arguments("a", "chr1|1|2|a|0|1.0\nchr1|1|2|b|0|-1.0", "strand \""),
        arguments("a", "chr1|1|2|a|0|1.0\n".repeat(300) + "chr1|1|2|b|0|-1.0", "strand \""),
        arguments("a", "chr1|1|2|a|0|pos\nchr1|1|2|b|0|neg", "a:1: strand"),
        arguments("a", "c|start|end|name|score|strand\nchr1|1|2|a|0|W", "a:2: strand"),
        arguments("a", "chr|start|end|id|gene|kind|strand\nchr1|1|2|a|b|c|+", "in column 7"),
        arguments("a", "seqnames|start|end\n# chrom start end\nchr1|1|2", "counts from 1"),
        arguments(
            "a", "Chromosome/scaffold name|Gene start (bp)|Gene end (bp)\n1|1|2", "counts from 1"),
        arguments("a", "Chromosome/scaffold name|TSS start|TSS end\n1|1|2", "counts from 1"),
        arguments(
            "a",
            "\"Chromosome Name\"|\"Exon Chr Start (bp)\"|\"Exon Chr End (bp)\"\n1|1|2",
            "counts from 1"),
        arguments(
            "a", "Chromosome.scaffold.name|Gene.start..bp.|Gene.end..bp.\n1|1|2", "counts from 1"),
        arguments("a", "chromosome_name|exon_chrom_start|exon_chrom_end\n1|1|2", "counts from 1"),
        arguments("a", "CONTIG|START|END|NUM_POINTS_COPY_RATIO|MEAN\n1|1|2|3|0.5", "counts from 1"),
        arguments("a", "chr|pos|depth\nchr1|100|250", "a:1: start \"pos\""),
        arguments("a.vcf.kept", "chr1|100|5001|A|C|50|PASS|DP=9", "format=bed or format=vcf"),
        arguments("a.vcf", "chr1|1|.|A|DEL|.|.|END=9", "ALT \"DEL\" is neither"),
        arguments("a", COLUMNS + "|FORMAT|S1|S1", "a:1: several genotype columns are named \"S1\""),
        arguments("a?column=T", COLUMNS + "|FORMAT|T|N|T", "several genotype columns"),
        arguments("a", GENE + "note \"the \"big\" one\";", "text follows a closing quote"),
        arguments("a?promoters", GENE + "ID=g\nchr1|.|gene|20|29|.|-|.|ID=g", "on both strands"),
        arguments(
            "a?promoters",
            CIRCLE + "chr1|.|gene|8001|9000|.|+|.|ID=g\n" + GENE + "ID=g",
            "origin"));
  }

  @ParameterizedTest
  @MethodSource("unclearFiles")
  void unclearFileIsRefused(String file, String text, String message) {
    assertRefused(() -> read(file, text), message);
  }

  @Test
  void whatAFileIsCalledSettlesColumnsThatCouldBeAnotherFormats() throws IOException {
    assertEquals("3", read("ids.bed.gz", "chr1|1|2|3").getFirst().name());
    assertEquals("3", read("ids", "chr|start|end|name\nchr1|1|2|3").getFirst().name());
    assertEquals("99-100", places("a.bed", "chr1|99|100|A|C|50|PASS|DP=9"));
    assertEquals("98-99", places("a.vcf", "chr1|99|100|A|C|50|PASS|DP=9"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "4.2 <DUP:TANDEM> END=140;SVLEN=80 1 99-140",
        "4.1 <DEL> END=199;SVLEN=-100 1 99-199",
        "4.3 <DEL> END=150;SVLEN=NA 1 99-150",
        "4.4 <DEL> END=150;SVLEN=NA 1 99-150",
        "4.4 <DUP> END=140;SVLEN=80 1 99-180",
        "4.2 <DUP> SVLEN=+50 1 99-150",
        "4.2 <DEL> SVLEN=-50.0 1 99-150",
        "4.2 <DEL>,<DEL> END=300;SVLEN=-50,-200 1 99-150",
        "4.2 <DEL>,<DEL> END=300;SVLEN=-50,-201 2 99-300",
        "4.2 <DEL>,<DUP> END=300;SVLEN=-200,400 2 99-300",
        "4.2 <DEL>,<DUP> END=300;SVLEN=-50,200 1 99-150",
        "4.2 <DEL>,<DUP> END=300;SVLEN=-200,50 2 99-150",
        "4.2 <DEL>,<INV> END=300;SVLEN=-50,0 1 99-150",
        "4.2 <DEL>,<INV> END=300;SVLEN=-50,0 2 99-300",
        "4.2 <DEL>,<NON_REF> END=300;SVLEN=-199 1 99-300"
      })
  void vcfVersionDecidesBetweenEndAndLength(
      String version, String alt, String info, String call, String place) throws IOException {
    String text =
        "##fileformat=VCFv%s\n%s|FORMAT|T\nchr1|100|.|N|%s|.|.|%s|GT|%s"
            .formatted(version, COLUMNS, alt, info, call);

    assertEquals(place, places("a", text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-", "T<ctg1>", "<ctg1>T"})
  void dashOrInsertedContigIsAnIndel(String alt) throws IOException {
    assertEquals("INDEL", read("a.vcf", "chr1|1|.|T|" + alt + "|.|.|.").getFirst().type());
  }

  @ParameterizedTest
  @CsvSource({
    "., a.vcf, 99-600",
    "NC_01, a.vcf, 99-600",
    "1, a.vcf?alias=1=chr1, 99-600",
    "2, a.vcf, 99-100"
  })
  void endIsIgnoredOnlyBesideAnotherContig(String other, String file, String place)
      throws IOException {
    assertEquals(place, places(file, "chr1|100|.|N|<DEL>|.|.|END=600;CHR2=" + other));
  }

  @Test
  void rowWithoutANameJoinsOnlyOneOfTwoNamedGenes() throws IOException {
    String row = "chr1|.|gene|%d|900|.|+|.|ID=g%s\n";
    String rows =
        row.formatted(101, "") + row.formatted(201, ";Name=a") + row.formatted(301, ";Name=b");

    assertEquals("90-105 290-305", places("a?promoters=10:5", rows));
  }

  @Test
  void repeatedPartMovesNoPromoter() throws IOException {
    String second = "chr1|.|gene|101|200|.|+|.|ID=g;part=2\n";
    String first = "chr1|.|gene|301|400|.|+|.|ID=g;part=1\n";

    assertEquals("290-305", places("a?promoters=10:5", second + second + first));
    assertEquals("290-305", places("a?promoters=10:5", first + first + second));
  }

  @Test
  void clippedGeneHasThePromoterOfWhatIsLeft() throws IOException {
    assertEquals(
        "8995-9000", places("a?promoters=10:5&overhang=clip", "chr1|.|gene|8001|9500|.|-|.|ID=g"));
  }

  @Test
  void typeThatOnlyOthersCarryGivesNoRegions() throws IOException {
    String calls = COLUMNS + "|FORMAT|T\nchr1|1|.|N|<DEL>|.|.|.|GT|0\nchr1|1|.|N|<DUP>|.|.|.|GT|1";

    assertEquals("", places("a?type=DEL", calls));
    assertRefused(() -> read("a?type=DELL", calls), "no row has type");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "+|.|ID=g +|.|ID=g 90-105",
        "-|.|ID=g -|.|ID=g 395-410",
        "+|.|ID=g;part=2/2 -|.|ID=g;part=1/2 395-410",
        "+|.|ID=a;Name=g +|.|ID=b;Name=g 90-105,290-305",
        "+|.|ID=. +|.|ID=. 90-105,290-305",
        "+|.|ID=g;Name=a -|.|ID=g;Name=b 90-105,395-410",
        "+|.|ID=g;Name=a +|.|ID=g 90-105",
        "+|.|ID=g;locus_tag=a +|.|ID=g;locus_tag=b 90-105,290-305",
        "+|.|ID=g;Name=n;gene_id=a -|.|ID=g;Name=n;gene_id=b 90-105,395-410",
        "+|.|ID=g;Name=n;locus_tag=a +|.|ID=g;locus_tag=a;gene_id=b 90-105",
        "+|.|ID=g;Name=g +|.|ID=g;Name=b 90-105,290-305",
        "+|.|ID=g;Name=a +|.|ID=g;Name=b;part=1 90-105,290-305",
        "+|.|ID=g;Name=a;part=1 +|.|ID=g;Name=b;part=1 90-105,290-305",
        "+|.|ID=g;Name=a;part=1 +|.|ID=g;Name=b;part=2 90-105"
      })
  void geneInPartsHasOnePromoter(String low, String high, String promoters) throws IOException {
    String first = "chr1|.|gene|101|200|.|" + low + "\n";
    String second = "chr1|.|gene|301|400|.|" + high + "\n";
    List<String> expected = List.of(promoters.split(",", -1));

    assertEquals(expected.stream().sorted().toList(), sortedPromoters(List.of(first, second)));
    assertEquals(expected.stream().sorted().toList(), sortedPromoters(List.of(second, first)));
  }

  private List<String> sortedPromoters(List<String> rows) throws IOException {
    return Stream.of(places("a?promoters=10:5", String.join("", rows)).split(" "))
        .sorted()
        .toList();
  }

  @Test
  void promotersOfOneIdNeverDependOnTheOrderOfItsRows() throws IOException {
    List<String> labels =
        List.of(
            "Name=A;locus_tag=TA", "Name=B", "locus_tag=TB", "Name=B;locus_tag=TB", "gene_id=C");
    for (Set<String> four : Sets.combinations(ImmutableSet.copyOf(labels), 4)) {
      List<String> rows =
          four.stream()
              .map(
                  some ->
                      "chr1|.|gene|%d01|%<d50|.|+|.|ID=g;%s\n"
                          .formatted(labels.indexOf(some) + 1, some))
              .toList();
      for (List<String> order : Collections2.permutations(rows)) {
        assertEquals(sortedPromoters(rows), sortedPromoters(order), order.toString());
      }
    }
  }

  @Test
  void genesThatShareAnIdHaveOnePromoterEachInAnyOrder() throws IOException {
    List<String> rows =
        List.of(
            "chr1|.|gene|101|200|.|+|.|ID=g;Name=x;locus_tag=A\n",
            "chr1|.|gene|301|400|.|+|.|ID=g;Name=y;locus_tag=B\n",
            "chr1|.|gene|501|600|.|+|.|ID=g;locus_tag=B\n");

    for (List<String> order : Collections2.permutations(rows)) {
      assertEquals(List.of("290-305", "90-105"), sortedPromoters(order));
    }
  }

  @Test
  void partsTooFarApartToJoinAreRefused() {
    String note = ";Note=" + "n".repeat(1 << 20) + "\n";
    String genes =
        IntStream.rangeClosed(0, 20)
            .mapToObj(gene -> GENE + "ID=g" + gene % 20 + note)
            .collect(Collectors.joining());

    assertRefused(() -> read("a?promoters=0:1", genes), "a:21: \"g0\" has another row");
  }
}
