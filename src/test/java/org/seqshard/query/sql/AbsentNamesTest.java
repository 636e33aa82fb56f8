package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.query.gateway.Search;
import org.seqshard.server.TestCluster;
import org.seqshard.tools.reference.Reference;

/** A track that a sample lacks, and a chrom that every sample lacks, never pass for "none". */
class AbsentNamesTest {
  /** Each has ACGTA at 2 and 12 of chr1. Only LACKS has chrY. */
  private static final List<SampleInput> SAMPLES =
      List.of(
          sample("HAS", "", Map.of("gene", bed("chr1\t0\t10\n"))),
          sample("EMPTY", "", Map.of("gene", bed(""))),
          sample("LACKS", ">chrY\nCCCC\n", Map.of()));

  private static final Reference REFERENCE = new Reference(SAMPLES);
  private static TestCluster cluster;

  private static SampleInput sample(String name, String more, Map<String, TrackInput> tracks) {
    var fasta = InputFile.ofText(name + ".fa", ">chr1\nCCACGTACCCCCACGTACCC\n" + more);
    return new SampleInput(name, List.of(), Map.of(), fasta, tracks);
  }

  private static TrackInput bed(String text) {
    return new TrackInput(InputFile.ofText("gene.bed", text), RegionOptions.DEFAULT);
  }

  @BeforeAll
  static void load(@TempDir Path folder) {
    cluster = new TestCluster(folder, 2);
    cluster.load(SAMPLES);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample, count(*) FROM m WHERE NOT inside(locus, 'gene') GROUP BY 1 => EMPTY 2; HAS 1
          SELECT sample, count(*) FROM m WHERE NOT near(locus, 'gene', 1) OR chrom_start = 2 GROUP BY 1 => EMPTY 2; HAS 2; LACKS 1
          SELECT sample, count(*) FROM m WHERE overlapping(locus, 'gene') IS NOT TRUE GROUP BY 1 => EMPTY 2; HAS 1; LACKS 2
          SELECT sample, count(*) FROM m WHERE inside(locus, 'gene') IS FALSE GROUP BY 1 => EMPTY 2; HAS 1
          SELECT DISTINCT sample FROM m WHERE inside(locus, 'gene') IS NULL => LACKS
          SELECT count(*) FROM m WHERE inside(locus, 'gene') OR NOT inside(locus, 'gene') => 4
          SELECT inside(locus, 'gene'), count(*) FROM m GROUP BY 1 => false 3; null 2; true 1
          SELECT count(inside(locus, 'gene')), count(*) FILTER (WHERE NOT inside(locus, 'gene')) FROM m => 4 3
          SELECT sample, inside(locus, 'gene') FROM (SELECT * FROM m ORDER BY chrom_start LIMIT 3) => EMPTY false; HAS true; LACKS null
          SELECT DISTINCT sample, near(locus, t, 9) FROM m, (VALUES 'gene', 'gene') AS v(t) => EMPTY false; HAS true; LACKS null
          SELECT s.sample, count(motif) FROM samples s LEFT JOIN m ON m.sample = s.sample WHERE NOT inside(locus, 'gene') GROUP BY 1 => EMPTY 2; HAS 1
          SELECT count(*) FROM m WHERE chrom = 'chrY' AND sample = 'HAS' => 0
          SELECT count(*) FROM m WHERE chrom IN ('chr1', 'chrY') => 6
          """)
  void answerIsAsDefined(String select, String rows) throws IOException {
    String query = "WITH m AS (SELECT * FROM matches WHERE motif = 'ACGTA') " + select;
    List<String> expected = List.of(rows.split("; "));
    assertEquals(expected, Answers.sorted(Answers.UNPUSHED, query, REFERENCE));
    assertEquals(expected, Answers.sorted(Answers.PUSHED, query, new ScanInterpreter(REFERENCE)));
    assertEquals(Answers.tsv(query, REFERENCE), Answers.tsv(query, cluster, Search.AUTO));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM matches WHERE motif = 'ACGTA' AND chrom = '1'",
        "SELECT count(*) FROM regions WHERE chrom = '1'",
        "SELECT * FROM matches WHERE motif = 'ACGTA' AND chrom IN ('chr1', '1')",
        "SELECT * FROM regions WHERE chrom <> '1'",
        "SELECT count(*) FILTER (WHERE chrom = '1') FROM regions",
        "SELECT chrom FROM regions WHERE chrom = 'chr1' UNION ALL SELECT chrom FROM regions WHERE chrom = '1'",
        "EXPLAIN SELECT * FROM regions WHERE chrom = '1'"
      })
  void unknownChromIsRefusedWithTheNearest(String query) {
    List<Executable> runs =
        List.of(
            () -> Answers.tsv(query, REFERENCE), () -> Answers.tsv(query, cluster, Search.AUTO));
    for (Executable run : runs) {
      SeqshardException error = assertThrows(SeqshardException.class, run);
      assertEquals(ErrorCode.UNKNOWN_NAME, error.code());
      assertTrue(
          error.getMessage().contains("no chrom \"1\". Did you mean \"chr1\"?"),
          error.getMessage());
    }
  }

  @Test
  void rowsOnAChromSpareTheLookUp() {
    var engine = new ScanInterpreter(REFERENCE);
    String query = "SELECT count(*) FROM regions WHERE chrom = 'chr1'";

    assertEquals(List.of("1"), Answers.lines(Answers.PUSHED, query, engine));
    assertEquals(0, engine.chromLookups);
  }
}
