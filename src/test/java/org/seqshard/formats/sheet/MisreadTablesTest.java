package org.seqshard.formats.sheet;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.seqshard.formats.Inputs.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.formats.Inputs;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;

/** Tables that invite a wrong reading. A bar stands for a tab, and a tilde for a line's end. */
class MisreadTablesTest {
  @TempDir Path folder;

  @BeforeEach
  void writeFiles() throws IOException {
    write("a.fa", "\ufeff>v~ACGTACGT~\ufeff>w~ACGTACGT~");
    write("a.bed", "1|0|2");
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text.replace('|', '\t').replace('~', '\n'));
  }

  private List<SampleInput> read(String text) throws IOException {
    return SampleSheet.read(write("sheet", text)).samples();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,guide,pam_seq~g1,GAATTCGA,TGG",
        "name,PAM sequence,guide_seq~g1,TGG,GAATTCGA",
        "motif,sequence~g1,GAATTCGA",
        "name,flank_seq,motif~g1,ACGTACGTACGT,GAATTCGA",
        "name,seq,guide~g1,GAATTCGA,GAATTCGA",
        "name,motif~name,motif~g1,GAATTCGA,",
        "id,sgRNA,gene~g1,GAATTCGA,ACADS",
        "id,sgRNA,target~g1,GAATTCGA,KRAS",
        "name,sequence,species~g1,GAATTCGA,human",
        "name,motif,site~g1,GAATTCGA,TTGAATTCGATT",
        "g1 GAATTCGA",
        "# cut sites~name motif~g1  GAATTCGA",
        "# cut sites~>g1~GAAT TCGA~; checked"
      })
  void motifListGivesTheLettersThatItMeans(String text) throws IOException {
    assertEquals(List.of(new MotifFile.Entry("g1", "GAATTCGA")), MotifFile.read(write("m", text)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CpG,CG",
        "PAM,NGG",
        "sgKRAS,GAATTC",
        "mutant,GAATTC",
        "start,ATG",
        "ID,GAATTC",
        "low,gaattc",
        "ebox,CAnnTG"
      })
  void plainRowIsNeitherAHeaderNorTwoMotifs(String row) throws IOException {
    MotifFile.Entry first = MotifFile.read(write("m", row + "~g1,GAATTCGA")).getFirst();

    assertEquals(row, first.name() + "," + first.letters());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Target Sequence", "guide seq", "# guides~\"sgRNA target sequence\""})
  void onlyColumnMayHaveSpacesInItsName(String header) throws IOException {
    assertEquals(
        List.of(new MotifFile.Entry("GAATTCGA", "GAATTCGA")),
        MotifFile.read(write("m", header + "~GAATTCGA")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      value = {
        "name|amplicon_seq|guide_seq~g|ACGTACGTAA|GTACG -> m:1: columns \"amplicon_seq\" and",
        "name,forward_seq,reverse_seq~p,ACGTAC,GGTTAA -> both hold letters",
        "name,primer,reverse~p,ACGTAC,GGTTAA -> both hold letters",
        "name,target,pam_seq~p,ACGTAC,TGG -> both hold letters",
        "motif,sequence~GATA,AGATAAGA~MYB,CAACTGCC -> both hold letters",
        "motif,iupac~GATA,WGATAR~MYC,CACGTG -> both hold letters",
        "id,motif,iupac~1,GATA,WGATAR~2,MYC,CACGTG -> both hold letters",
        "name,motif,motif~p,ACGTAC,GGTTAA -> both hold letters",
        "name,motif,sequence~p,ACGTOC,GGTTAA -> m:2: \"ACGTOC\" is not a motif",
        "name,sequence,target~g,ACGTACGTAA,GTACGTAC -> both hold letters",
        "GTGYCAGCMGCC,GGACTACNVGGG -> may be a name or letters",
        "GATAR,MYC -> may be a name or letters",
        "ID,BC~g,ACGTTACGTAC -> m:1: \"BC\" may be a motif or a column",
        "id,gene~ACGTTACGTAC,KRAS -> m:1: \"gene\" is not a motif",
        "ID,TAG~g,ACGTTACGTAC -> m:1: \"TAG\" may be a motif or a column",
        "ids,TAG~g,ACGTTACGTAC -> m:1: \"TAG\" may be a motif or a column",
        "Sample Names,TAG~g,ACGTTA -> m:1: \"TAG\" may be a motif or a column",
        "SampleID,TAG~g,ACGTTA -> m:1: \"TAG\" may be a motif or a column",
        "well,TAG~A1,ACGTTACGTAC -> m:1: \"TAG\" may be a motif or a column",
        "name,match~b,GAGTCCGA -> m:1: \"match\" may be a motif or a column",
        "sample_id,BC~b,GAGT -> m:1: \"BC\" may be a motif or a column",
        "well,Tag~A1,GAGTCC -> m:1: \"Tag\" may be a motif or a column",
        "wgatar,GATA -> may be a name or letters",
        "BC~ACGTTACGTAC -> m:1: \"BC\" may be a motif or a column",
        "ACGTAC,GGTTAA -> m:1: \"ACGTAC\" may be a name or letters",
        "'#515F|GTGYCAGCMGCC~806R|GGACTACH' -> m:1: \"#515F\" may be a name",
        "mRNA~ACGTWACGTAC -> m:1: \"mRNA\" may be a motif or a column",
        "name,motif~g1,GAATTC~g2,NA -> m:3: NA may be a missing value",
        "GAA TTC -> may be a name or letters",
        "name,motif~site 2, b,GGATCCTA -> m:2: the row has 3 cells",
        "name,motif,note~site 2, b,GGATCCTA, -> m:2: the row has 4 cells",
        "name|motif~two|GGATCCTA|AAGCTTCG -> m:2: the row has 3 cells"
      })
  void unclearMotifListIsRefused(String text, String message) {
    assertRefused(() -> MotifFile.read(write("m", text)), message);
  }

  @Test
  void commaWithoutQuotesDoesNotShiftASheetsCells() throws IOException {
    assertRefused(
        () -> read("sample,fasta,tags,site~a,a.fa,lung,treated,"), "sheet:2: the row has 5 cells");
    assertEquals(List.of("lung"), read("sample,fasta,tags~a,a.fa,lung,").getFirst().tags());
  }

  @ParameterizedTest
  @ValueSource(strings = {"1 v~", "1|v|~1|v", "1,v,"})
  void aliasesMayBePartedAsPeopleDo(String text) throws IOException {
    write("names", text);
    var sample = read("sample|fasta|track:p~a|a.fa|a.bed?aliases=names").getFirst();

    assertEquals(Map.of("1", "v"), sample.tracks().get("p").options().aliases());
  }

  @Test
  void fastaFilesJoinedByCatMayEachHaveAByteOrderMark() throws IOException {
    assertEquals(
        Map.of("v", "ACGTACGT", "w", "ACGTACGT"),
        Inputs.fasta(read("sample|fasta~a|a.fa").getFirst().fasta()));
  }

  @Test
  void partOfASharedBedIsCutAsTheWholeFileIs() throws IOException {
    write("plain.fa", ">v~ACGT~>w~ACGT");
    write("v.bed", "v|1|2|n 5 +~w 1 2 m 5 -");
    var first = read("sample|fasta|track:t~*|plain.fa?split=contig|v.bed").getFirst();

    assertEquals("n", Inputs.regions(first.tracks().get("t"), ContigLengths.ANY).getFirst().name());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " -> ",
      value = {
        "v|1|a|N|<DEL>|.|.|.|GT|1|0~w|1|b|N|<DEL>,<DUP>|.|.|.|GT|0|1 -> [v a, w b]",
        "v|1|a|N|<DUP>,<DEL>|.|.|.|GT|2|0~w|1|b|N|<DUP>,<DEL>|.|.|.|GT|0|1 -> [v a]",
        "v|1|a|N|<DEL>|.|.|.|GT|1|0~w|1|b|N|<DEL>|.|.|.|GT|0|0~w|2|c|N|<DUP>|.|.|.|GT|0|1 -> [v a]",
        "v|1|a|N|<DEL>|.|.|.|GT|1|0~w|2|c|N|<DUP>|.|.|.|GT|0|1 -> [v a]"
      })
  void eachPartOfASplitFastaGetsItsOwnCallsOfAType(String records, String calls)
      throws IOException {
    write("plain.fa", ">v~ACGT~>w~ACGT");
    write("v.vcf", "#CHROM|POS|ID|REF|ALT|QUAL|FILTER|INFO|FORMAT|v|w~" + records);
    List<String> found = new ArrayList<>();
    for (var sample : read("sample|fasta|track:t~*|plain.fa?split=contig|v.vcf?type=DEL")) {
      var contigs = ContigLengths.of(sample.name(), sample.readFasta(FastaSink.NOWHERE));
      Inputs.regions(sample.tracks().get("t"), contigs)
          .forEach(region -> found.add(sample.name() + " " + region.name()));
    }

    assertEquals(calls, found.toString());
  }
}
