package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.tools.reference.Reference;

/** The order in which a file lists a region's attributes plays no part in comparing them. */
class EqualAttributesTest {
  private static final Reference GENES =
      new Reference(
          List.of(sample("A", "ID=g1;b=x"), sample("B", "b=x;ID=g1"), sample("C", "ID=g1;b=y")));

  private static SampleInput sample(String name, String attributes) {
    String gff = "##gff-version 3\nc\t.\tgene\t1\t5\t.\t+\t.\t" + attributes + "\n";
    return new SampleInput(
        name,
        List.of(),
        Map.of(),
        InputFile.ofText("a.fa", ">c\nCCCCCCCCCC\n"),
        Map.of("gene", new TrackInput(InputFile.ofText("a.gff3", gff), RegionOptions.DEFAULT)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT y.sample FROM regions x, regions y WHERE x.sample = 'A' AND x.attributes <> y.attributes => C
          SELECT y.sample, x.attributes = y.attributes, x.attributes < y.attributes FROM regions x, regions y WHERE x.sample = 'A' => A true false; B true false; C false true
          SELECT y.sample FROM regions x JOIN regions y USING (attributes, chrom, chrom_start, chrom_end, strand, track, type) WHERE x.sample = 'A' => A; B
          SELECT min(attributes)['b'], max(attributes)['b'] FROM regions => x y
          SELECT sample, attributes = ALL (SELECT attributes FROM regions), attributes = ALL (SELECT attributes FROM regions WHERE sample <> 'C') FROM regions => A false true; B false true; C false false
          SELECT count(*) FROM regions GROUP BY attributes, chrom, chrom_start, chrom_end, strand, track, type => 1; 2
          """)
  void orderOfEntriesPlaysNoPart(String query, String rows) {
    List<String> expected = List.of(rows.split("; "));

    assertEquals(expected, Answers.sorted(Answers.UNPUSHED, query, GENES));
    assertEquals(expected, Answers.sorted(Answers.PUSHED, query, new ScanInterpreter(GENES)));
  }
}
