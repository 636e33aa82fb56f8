package org.seqshard.formats.sheet;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.seqshard.formats.Inputs.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Region;
import org.seqshard.formats.Inputs;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.RegionOptions;

/** A bar in these files stands for a tab. */
class SampleSheetTest {
  @TempDir Path folder;

  @BeforeEach
  void writeFiles() throws IOException {
    write("a.fa", ">chr1\nACGT\n");
    write("a.bed", "chr1|0|2\n");
    Files.write(
        folder.resolve("pan.fa"),
        Inputs.gzip(">x#1#c\nAAAA\n>y#c note\nCC\n>x#2#c\nGG\nG\n>x#1#d\nT\n"));
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text.replace('|', '\t'));
  }

  private List<SampleInput> read(String text) throws IOException {
    return SampleSheet.read(write("sheet", text)).samples();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sample|fasta|tags|track:p|age\n007|a.fa|lung,treated|a.bed|NA\nNA|a.fa|||\n",
        "\ufeffSample,FASTA,tags,track:p,age,\r\n,,,,,\r\n 007 , a.fa, \"lung, treated\",a.bed,NA,\r\n"
            + "\r\nNA,a.fa,,,,",
        "# Exported, today\nsample|fasta|tags|track:p|age\n007\u00a0|a.fa|lung\u200b,treated|a.bed|NA\nNA|a.fa|||\n",
        "sep=,\nsample,fasta,tags,track:p,age\n007,a.fa,\"lung,treated\",a.bed,NA\nNA,a.fa,,,\n",
        "sample;fasta;tags;track:p;age\n007;a.fa;lung,,treated,lung;a.bed;NA\nNA;a.fa;;;\n",
        "sample|fasta|tags|track:p|age\n007|a.fa|\"lung, treated\"|a.bed|NA|\nNA|a.fa|||\n"
      })
  void untidySheetReadsAsItsCleanForm(String text) throws IOException {
    List<SampleInput> samples = read(text);

    assertEquals(List.of("007", "NA"), samples.stream().map(SampleInput::name).toList());
    SampleInput first = samples.getFirst();
    assertEquals(List.of("lung", "treated"), first.tags());
    assertEquals(Map.of("age", "NA"), first.attributes());
    assertEquals(Map.of("chr1", "ACGT"), Inputs.fasta(first.fasta()));
    assertEquals(Set.of("p"), first.tracks().keySet());
    assertEquals(Map.of(), samples.getLast().tracks());
  }

  @Test
  void everyProblemIsListedAtOnce() {
    String sheet =
        """
        sample|fasta|track:p|age|age
        a|a.fa|||
        a|a.fa|||
        b|a.fa
        c|gone.fa|gone.bed||
        |a.fa|a.bed?typ=gene||
        d||||
        """;

    assertRefused(
        () -> read(sheet),
        "sheet:1: column \"age\" is repeated",
        "sheet:3: sample \"a\" repeats the name on line 2",
        "sheet:4: the row has 2 cells, but the header has 5",
        "gone.fa\" does not exist",
        "gone.bed\" does not exist",
        "sheet:6: a sample has no name",
        "sheet:6: \"typ\" is not a track option. Did you mean \"type\"?",
        "sheet:7: the fasta cell is empty");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      value = {
        "''@sheet:1: the header has no \"sample\" or \"fasta\" column",
        "sample|fasta@no samples",
        "'sample|fasta\na|a.fa\n#b|a.fa'@sheet:3: the row starts with #",
        "'sample|fasta|site\na|a.fa|\"\nb|a.fa|\"'@sheet:2: a quote opens a cell",
        "'>chr1\nACGT'@looks like FASTA",
        "'sample,fasta\na,a.fa\n\"b,a.fa\n'@sheet:3: a quoted cell is not closed",
        "'sample,fasta\n\"a\nb\",a.fa'@control character",
        "'sample|fasta\nx|pan.fa?split=sample'@needs a *",
        "'sample|fasta\n*|a.fa?split=sample'@a.fa:1: \"chr1\" is not a PanSN name",
        "'sample|fasta|track:p\n*|pan.fa?split=sample|a.bed'@a.bed:1: contig \"chr1\" is not in"
      })
  void badSheetIsRefused(String text, String message) {
    assertRefused(() -> read(text), message);
  }

  @Test
  void cellOptionsAddToThoseOfTheColumn() throws IOException {
    write("names.tsv", "#from|to\n1|chr1\n");
    SampleInput sample =
        read("sample|fasta|track:p?type=CDS&absent=skip\na|a.fa|a.bed?aliases=names.tsv&type=gene")
            .getFirst();

    assertEquals(
        new RegionOptions(
            null,
            Map.of("1", "chr1"),
            Set.of(RegionOptions.Allowance.SKIP_ABSENT),
            "gene",
            null,
            null),
        sample.tracks().get("p").options());
  }

  @ParameterizedTest
  @CsvSource({
    "haplotype,p-x#1 p-y p-x#2",
    "sample,p-x p-y",
    "contig,p-x#1#c p-y#c p-x#2#c p-x#1#d"
  })
  void oneFastaSplitsIntoSamples(String by, String names) throws IOException {
    List<SampleInput> samples = read("sample|fasta\np-*|pan.fa?split=" + by);

    assertEquals(List.of(names.split(" ")), samples.stream().map(SampleInput::name).toList());
  }

  @Test
  void eachPartGetsItsOwnRecordsAndRows() throws IOException {
    write(
        "all.gff",
        "x#1#d|.|gene|1|1|.|+|.|ID=d\ny#c|.|gene|1|2|.|+|.|ID=y\nx#1#c|.|gene|2|3|.|+|.|ID=c");
    for (String part : List.of("x#1", "x#2", "y")) {
      write(part + ".bed", part + "#c|0|1|" + part);
    }

    List<SampleInput> samples =
        read("sample|fasta|track:gene|track:own\n*|pan.fa?split=haplotype|all.gff|*.bed");

    assertEquals(Map.of("x#1#c", "AAAA", "x#1#d", "T"), Inputs.fasta(samples.get(0).fasta()));
    assertEquals(Map.of("y#c note", "CC"), Inputs.fasta(samples.get(1).fasta()));
    assertEquals(List.of("d", "c"), names(samples.get(0), "gene"));
    assertEquals(List.of(), names(samples.get(2), "gene"));
    assertEquals(List.of("x#2"), names(samples.get(2), "own"));
  }

  private static List<String> names(SampleInput sample, String track) throws IOException {
    var contigs = ContigLengths.of(sample.name(), sample.readFasta(FastaSink.NOWHERE));
    return Inputs.regions(sample.tracks().get(track), contigs).stream().map(Region::name).toList();
  }

  @Test
  void commentsAndCommasDoNotMislead() throws IOException {
    assertEquals(
        Map.of("weight, kg", "1,5"),
        read("sample;fasta;weight, kg\na;a.fa;1,5").getFirst().attributes());
    assertEquals("#1", read("sample|fasta\n# controls\n\"#1\"|a.fa").getFirst().name());
  }

  @Test
  void aliasesThatContradictEachOtherAreRefused() throws IOException {
    write("names.tsv", "1|chr1\n1|chr2\n");

    assertRefused(
        () -> read("sample|fasta|track:p\na|a.fa|a.bed?aliases=names.tsv"),
        "names.tsv:2: \"1\" has another alias on line 1");
  }

  @Test
  void partOfASharedFileMayLackTheTypeAndHasItsOwnCalls() throws IOException {
    write("v.fa", ">v\nACGT\n>w\nACGT\n");
    write("v.gff", "v|.|gene|1|2|.|+|.|ID=g\nw|.|region|1|4|.|+|.|ID=r\n");
    write(
        "v.vcf",
        """
        #CHROM|POS|ID|REF|ALT|QUAL|FILTER|INFO|FORMAT|w|v
        v|1|own|A|T|.|.|.|GT|0|1
        v|2|other|C|T|.|.|.|GT|1|0
        """);

    var samples = read("sample|fasta|track:g?type=gene|track:v\n*|v.fa?split=contig|v.gff|v.vcf");

    assertEquals(List.of("g"), names(samples.getFirst(), "g"));
    assertEquals(List.of(), names(samples.getLast(), "g"));
    assertEquals(List.of("own"), names(samples.getFirst(), "v"));
  }

  @Test
  void nameWithASpaceIsExplained() throws IOException {
    write("v.fa", ">Hong Kong/A\nAC\n>Hong Kong/B\nAC\n");

    assertRefused(() -> read("sample|fasta\n*|v.fa?split=contig"), "stops at the first space");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,sgRNA\n#1,ACGTAC",
        "id,sequence,gene\n#1,ACGTAC,A",
        "sgRNA|Gene|Seq\n# old|ACGTAA\n#1|A|ACGTAC",
        "#name,gRNA\n#1,ACGTAC"
      })
  void motifListsHeaderIsNoMotifAndItsNamesAreKept(String text) throws IOException {
    assertEquals(List.of(new MotifFile.Entry("#1", "ACGTAC")), MotifFile.read(write("m", text)));
  }

  @Test
  void ambiguousMotifListIsRefused() {
    assertRefused(() -> MotifFile.read(write("m", "a,ACGT\n#b,ACGT")), "m:2: \"#b\" may be a name");
    assertRefused(() -> MotifFile.read(write("m", "x,mRNA\na,ACGTACGTAC")), "m:1: \"mRNA\" may be");
  }

  @Test
  void amendmentLeavesTagsAloneUnlessItHasTheColumn() throws IOException {
    assertEquals(
        List.of(new Amendment("a", null, Map.of("age", "3"), Map.of())),
        SampleSheet.readAmendments(write("sheet", "sample|age\na|3")));
    assertEquals(
        List.of(new Amendment("a", List.of(), Map.of(), Map.of())),
        SampleSheet.readAmendments(write("sheet", "sample|tags\na|")));
    assertRefused(
        () -> SampleSheet.readAmendments(write("sheet", "sample|fasta\na|a.fa")),
        "no fasta column");
  }

  @Test
  void motifListsReadInEitherForm() throws IOException {
    var motifs = List.of(new MotifFile.Entry("g1", "ACGTn"), new MotifFile.Entry("TT", "TT"));

    assertEquals(motifs, MotifFile.read(write("m", "name|motif\ng1|ACGTn\n\n# no\n|TT\n")));
    assertEquals(motifs, MotifFile.read(write("m", "Sequence;gc;Name\n\"ACGTn\";5;g1\n;;\nTT;0;")));
    assertEquals(motifs, MotifFile.read(write("m", "g1, ACGTn\r\nTT")));
    assertEquals(motifs, MotifFile.read(write("m", ">g1 guide\nACG\nTn\n>\nTT\n")));
    assertRefused(
        () -> MotifFile.read(write("m", "ACGT\nACGT|g1\n")), "m:2: \"g1\" is not a motif");
    assertRefused(() -> MotifFile.read(write("m", "g1,ACGT,AT")), "m:1: a list of more than two");
    assertRefused(() -> MotifFile.read(write("m", ">a\n>b\nAC")), "\"a\" has no letters");
    assertRefused(() -> MotifFile.read(write("m", "\n")), "no motifs");
  }
}
