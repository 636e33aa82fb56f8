package org.seqshard.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Region;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.MotifFile;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.sheet.SampleSheet;

/**
 * Whatever happens to a file, it reads soundly or is refused with a line; nothing else is thrown.
 */
class ReaderFuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 1000);
  private static final List<String> PIECES =
      List.of(
          "\t",
          "\n",
          "\r",
          " ",
          ";",
          "=",
          "\"",
          "%",
          "%ff",
          "\\",
          ",",
          ".",
          "-",
          "<",
          ">",
          "#",
          "0",
          "101",
          "99999999999999999999",
          "\0",
          "\u00ff",
          "*",
          "?",
          "&",
          ":",
          "$1",
          "\n##FASTA\n");
  private static final List<String> REGION_FILES =
      List.of(
          "track name=x\nc\t0\t10\tn\t1\t+\t0\t10\t0\t1\t10,\t0,\nc 5 100\n",
          "##gff-version 3\n##sequence-region c 1 100\nc\t.\tregion\t1\t100\t.\t+\t.\tIs_circular=true"
              + "\nc\ts\tgene\t95\t110\t1e3\t-\t0\tID=a%3B;Name=b,c\n",
          "c\ts\tgene\t5\t50\t.\t+\t.\tgene_id \"a;b\"; level 2; tag \"x\\\"\";\n",
"""
##fileformat=VCFv4.5
c\t5\t.\tA\t<DEL>,<*>\t3\t.\tSVLEN=-9,.;END=20\tGT:LEN\t0:4
c\t0\t.\tN\t<DUP>\t.\t.\tEND=1
""");

  @TempDir Path folder;

  private static byte[] mutate(String original, SplittableRandom random) {
    var text = new StringBuilder(original);
    for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
      int from = random.nextInt(text.length() + 1);
      int to = Math.min(text.length(), from + random.nextInt(4));
      text.replace(from, to, random.nextBoolean() ? "" : PIECES.get(random.nextInt(PIECES.size())));
    }
    return text.toString().getBytes(ISO_8859_1);
  }

  private static void assertNamesALine(SeqshardException refusal) {
    assertTrue(refusal.getMessage().matches("(?s).*:[1-9]\\d*: .*"), refusal::getMessage);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void regionsStayOnTheirContig(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    var contigs = ContigLengths.of("s", Map.of("c", 100L));
    for (int round = 0; round < 4 * ROUNDS; round++) {
      byte[] bytes = mutate(REGION_FILES.get(round % REGION_FILES.size()), random);
      var options = RegionOptions.decode(random.nextInt(4) == 0 ? "promoters=20:5" : "");
      try {
        for (Region region :
            Inputs.regions(new TrackInput(Inputs.file("x", bytes), options), contigs)) {
          assertTrue(region.chrom().equals("c") && region.end() <= 100, region::toString);
        }
      } catch (SeqshardException refusal) {
        assertNamesALine(refusal);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void acceptedFastaLosesNoLetter(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bytes = mutate(">a one\nACGTN\r\nacgu\n>b\n\n>c\nRYK\n", random);
      try {
        Map<String, String> contigs = Inputs.fasta(Inputs.file("x", bytes));
        assertEquals(lineByLine(new String(bytes, ISO_8859_1)), contigs);
      } catch (SeqshardException refusal) {
        assertNamesALine(refusal);
      }
    }
  }

  private static Map<String, String> lineByLine(String fasta) {
    Map<String, String> contigs = new LinkedHashMap<>();
    String header = "";
    for (String line : fasta.lines().filter(line -> !line.isBlank()).toList()) {
      if (line.stripLeading().startsWith(">")) {
        header = line.stripLeading().substring(1);
        contigs.put(header, "");
      } else {
        contigs.merge(header, line.replaceAll("\\s", ""), String::concat);
      }
    }
    return contigs;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void damagedGzipNeverReadsAsOtherText(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    String whole = new String(Inputs.gzip(">a\nACGTTGCAAC\n>b\nGGCCTA\n"), ISO_8859_1);
    for (int round = 0; round < ROUNDS; round++) {
      try {
        Map<String, String> contigs = Inputs.fasta(Inputs.file("x", mutate(whole, random)));
        assertEquals(Map.of("a", "ACGTTGCAAC", "b", "GGCCTA"), contigs);
      } catch (SeqshardException refusal) {
        assertNamesALine(refusal);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {">g1 first\nACGT\nNN\n>g2\nuu\n", "name,motif\ng1,\"ACGT\"\n", "g1\tAC\nGT\n"})
  void acceptedMotifsAreLetters(String list) throws IOException {
    var random = new SplittableRandom(1);
    for (int round = 0; round < ROUNDS / 4; round++) {
      try {
        for (MotifFile.Entry motif :
            MotifFile.read(Files.write(folder.resolve("m"), mutate(list, random)))) {
          assertTrue(motif.letters().matches("(?i)[ACGTURYSWKMBDHVN]+"), motif::toString);
        }
      } catch (SeqshardException refusal) {
        assertNamesALine(refusal);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void acceptedSheetNamesEachSampleOnce(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    Files.writeString(folder.resolve("a"), ">x#1#c\nACGT\n");
    Files.writeString(folder.resolve("b"), "x#1#c\t0\t1\n");
    String sheet =
"""
sample,fasta,tags,track:p?absent=skip,age
s,a,"x, y",b?promoters=1:2&alias=1=2,3
*,a?split=sample,,b,
""";
    for (int round = 0; round < ROUNDS / 4; round++) {
      try {
        var samples =
            SampleSheet.read(Files.write(folder.resolve("s"), mutate(sheet, random))).samples();
        assertEquals(
            samples.size(),
            samples.stream().map(SampleInput::name).filter(n -> !n.isBlank()).distinct().count());
      } catch (SeqshardException refusal) {
        assertNamesALine(refusal);
      }
    }
  }
}
