package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.Cancellation;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.Result;
import org.seqshard.formats.regions.RegionOptions;
import org.seqshard.formats.regions.TrackInput;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.formats.text.InputFile;
import org.seqshard.query.sql.shape.Shape;
import org.seqshard.tools.reference.Reference;

/**
 * Answers worked out from the definitions. Both modes share the parser, the operators and some
 * rewrites, so comparing them with each other cannot find a fault there.
 */
class KnownAnswersTest {
  /** In A, GAATTC is at 2 on both strands, and ACGTA at 12 on + and, with one mismatch, 11 on -. */
  private static final Reference TWO_SAMPLES =
      new Reference(
          List.of(
              new SampleInput(
                  "A",
                  List.of("lung", "it's"),
                  Map.of("site", "Oslo"),
                  InputFile.ofText("a.fa", ">c\nCCGAATTCCCCCACGTAAGGCCCCCCCCCC\n"),
                  Map.of(
                      "gene", bed("c\t0\t10\tg1\t1\t+\nc\t1\t9\tg2\t2\t-\nc\t20\t30\tg3\t3\t+\n"))),
              new SampleInput(
                  "B",
                  List.of("lung"),
                  Map.of(),
                  InputFile.ofText("b.fa", ">c\nCCCCCCCCCC\n"),
                  Map.of("gene", bed("c\t0\t4\n")))));

  private static TrackInput bed(String text) {
    return new TrackInput(InputFile.ofText("gene.bed", text), RegionOptions.DEFAULT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT strand, locus FROM matches WHERE motif = 'GAATTC' => + c:3-8; - c:3-8
          SELECT count(*), count(DISTINCT locus) FROM matches WHERE motif = 'gaattc' => 2 1
          SELECT count(*) FROM matches WHERE motif = 'ACGTA' => 1
          SELECT chrom_start, sequence FROM matches WHERE motif = 'ACGTA' AND mismatches = 1 => 11 ACGTG
          SELECT count(*), sum(chrom_end - chrom_start) FROM matches WHERE motif = 'ACGTA' AND mismatches < 0 => 0 null
          SELECT strand FROM matches WHERE motif = 'ACGTA' AND mismatches <= 1 AND pam = 'AGG' => +
          SELECT strand FROM matches WHERE motif = 'ACGTA' AND mismatches <= 1 AND pam5 = 'TT' => -
          SELECT count(*) FROM matches WHERE motif = 'GAATTC' AND inside(locus, 'gene') => 2
          SELECT m.strand, name FROM matches m, regions g WHERE motif = 'GAATTC' AND inside(m.locus, g.locus, 'same') => + g1; - g2
          SELECT near(locus, 'gene', 1), near(locus, 'gene', 2), near(locus, 'gene', 2, 'opposite') FROM matches WHERE motif = 'ACGTA' => false true false
          SELECT nearest(locus, 'gene'), nearest_name(locus, 'gene', 'opposite'), distance(locus, 'gene') FROM matches WHERE motif = 'ACGTA' => c:1-10 g2 2
          SELECT overlap_length(a.locus, b.locus), distance(a.locus, b.locus) FROM regions a, regions b WHERE a.name = 'g1' AND (b.name <> 'g1' OR b.sample = 'B') => 0 10; 0 null; 8 0
          SELECT sample, covered_bases(locus), sum(chrom_end - chrom_start) FROM regions WHERE track = 'gene' GROUP BY 1 => A 20 28; B 4 4
          SELECT name FROM regions WHERE NOT name IN ('g1', 'g2') => g3
          SELECT s.sample, count(m.motif), count(*) FROM samples s LEFT JOIN matches m ON m.sample = s.sample AND motif = 'GAATTC' GROUP BY 1 => A 2 2; B 0 1
          SELECT sample FROM samples s WHERE NOT EXISTS (SELECT 1 FROM matches m WHERE m.sample = s.sample AND motif = 'GAATTC') => B
          SELECT sample FROM samples s WHERE EXISTS (SELECT 1 FROM matches m WHERE m.sample = s.sample AND motif = 'GAATTC') => A
          SELECT sample, (SELECT count(*) FROM matches m WHERE m.sample = s.sample AND motif = 'GAATTC') FROM samples s => A 2; B 0
          SELECT g.name, count(m.motif) FROM regions g LEFT JOIN matches m ON motif = 'GAATTC' AND inside(m.locus, g.locus) GROUP BY 1 => g1 2; g2 2; g3 0; null 0
          SELECT name, count(sample) FROM motifs g LEFT JOIN matches m ON m.motif = g.motif GROUP BY 1 => again 1; none 0; one 1; two 2
          SELECT count(*) FROM regions WHERE sample IN (SELECT sample FROM samples WHERE attributes['site'] = 'Oslo') => 3
          SELECT * FROM samples WHERE tagged(sample, 'lung', 'it''s') => A [lung, it's] [gene] 1 30 1 {site=Oslo}
          SELECT sample FROM samples WHERE bases <> 10 AND 20 / (bases - 10) = 1 => A
          SELECT avg(n), sum(2000000000), 7 / 2, 7.0 / 2, 'α' FROM (VALUES 1, 2) AS t(n) => 1.5 4000000000 3 3.5 α
          SELECT CASE WHEN bases > 10 THEN 'x' ELSE 'yyy' END || '.' FROM samples => x.; yyy.
          SELECT x FROM (VALUES 'a_b', 'axb', 'a_bb', 'a_', 'ca_b') AS t(x) WHERE x LIKE 'a!_%b' ESCAPE '!' => a_b; a_bb
          SELECT 'abab' LIKE '%a_', 'ab' LIKE 'a%b%b', 'a.c' NOT LIKE '_._', '' LIKE '%', 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa' LIKE '%a%a%a%a%a%a%a%a%a%a%a%a%a%a%a%b' => true false false true false
          SELECT string_agg(DISTINCT strand, '' ORDER BY strand DESC), count(DISTINCT sample) FROM regions => .-+ 2
          SELECT sample, string_agg(DISTINCT name, '/' ORDER BY name DESC) FROM regions, (VALUES 1, 2) GROUP BY 1 => A g3/g2/g1; B null
          SELECT name, (SELECT count(*) FROM matches m WHERE m.motif = g.motif) FROM motifs g => again 1; none 0; one 1; two 2
          SELECT g.name FROM motifs g JOIN regions r ON r.name = 'g3' JOIN matches m ON m.motif = g.motif AND near(m.locus, r.locus, 0) AND pam = 'CC' => two
          SELECT pam FROM (SELECT sequence, right(sequence, 2) AS pam FROM matches WHERE motif = 'ACGTN') WHERE pam = 'TG' => TG
          SELECT coalesce(nearest(locus, 'gene', 'same'), locus) FROM regions WHERE sample = 'B' => c:1-4
          SELECT x, ntile(4) OVER (ORDER BY x), ntile(9) OVER (ORDER BY x DESC) FROM (VALUES 1, 2, 3, 4, 5, 6) AS t(x) => 1 1 6; 2 1 5; 3 2 4; 4 2 3; 5 3 2; 6 4 1
          SELECT stddev(x), var_pop(DISTINCT x / 2 * 2) FROM (VALUES 3000000001, 3000000002, 3000000003) AS t(x) => 1.0 1.0
          SELECT sample, variance(score), variance(chrom_end), stddev_pop(chrom_start) FILTER (WHERE name <> 'g3') FROM regions GROUP BY 1 => A 1.0 140.33333 0.5; B null null null
          SELECT sum(x), sum(DISTINCT x), sum(x) FILTER (WHERE x = 0), count(DISTINCT x) FROM (VALUES 9223372036854775805, 1, 1, NULL) AS t(x) => 9223372036854775807 9223372036854775806 null 2
          SELECT x, sum(x) OVER (ORDER BY x ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING), sum(x) OVER (ORDER BY x), avg(x) OVER () FROM (VALUES 1, 2, 6, NULL) AS t(x) => 1 null 1 3.0; 2 1 3 3.0; 6 3 9 3.0; null 8 9 3.0
          SELECT name, lead(coalesce(score, -1), 1, 0) OVER (ORDER BY name), lead(score) OVER (ORDER BY name) FROM regions => g1 2.0 2.0; g2 3.0 3.0; g3 -1.0 null; null 0.0 null
          SELECT (score - 2) * 0, count(*) FROM regions GROUP BY 1 => 0.0 3; null 1
          SELECT count(DISTINCT ceil((score - 2) / 2 * (3 - score) / 2)) FROM regions => 1
          SELECT CAST(NULL AS DOUBLE), 1.5, sum(CAST(NULL AS INTEGER)), avg(bases), max(bases / 4.0) FROM samples => null 1.5 null 20.0 7.5
          SELECT sample, sum(bases), sum(DISTINCT contigs), CAST(NULL AS DOUBLE) FROM samples GROUP BY ROLLUP(sample) => A 30 1 null; B 10 1 null; null 40 1 null
          SELECT sample, strand, count(*), sum(chrom_end), min(chrom), avg(chrom_end), covered_bases(locus), grouping(sample, strand) FROM regions WHERE name = 'x' GROUP BY ROLLUP(sample, strand) => null null 0 null null null 0 3
          SELECT strand, count(*), count(DISTINCT sample), grouping(strand) FROM regions GROUP BY ROLLUP(strand) => + 2 1 0; - 1 1 0; . 1 1 0; null 4 2 1
          SELECT count(*) FROM (SELECT strand FROM matches WHERE motif = 'TTTTT' GROUP BY ROLLUP(strand)) => 1
          SELECT count(*) FROM (SELECT strand FROM matches WHERE motif = 'TTTTT' GROUP BY sample, ROLLUP(strand)) => 0
          SELECT strand, count(*) FROM regions GROUP BY ROLLUP(strand) HAVING strand = '-' => - 1
          SELECT s.sample, t.* FROM samples s, LATERAL (SELECT strand, count(*) FROM regions r WHERE r.sample = s.sample AND name = 'g1' GROUP BY ROLLUP(strand)) t => A + 1; A null 1; B null 0
          SELECT name FROM regions WHERE name ILIKE 'G%' ORDER BY score DESC LIMIT 1 OFFSET 1 => g2
          SELECT bases / 4::float, -bases::text::bigint, 1 + 7 / 2 :: double precision FROM samples WHERE bases = '30'::bigint => 7.5 -30 4.5
          SELECT CAST(score / 4 AS DECIMAL), CAST(score / 3 AS DECIMAL(5, 2)), CAST(score - 2 AS TEXT), CAST(score / 1.1 AS INTEGER) FROM regions WHERE name = 'g2' => 0.5 0.67 0.0 1
          SELECT count(*) FROM regions WHERE CAST(name AS VARCHAR(1)) = 'g' => 3
          SELECT * FROM (VALUES 1, 2.5) AS t(x) => 1.0; 2.5
          SELECT sample, sum(chrom_end) AS chrom_end FROM regions GROUP BY sample ORDER BY sum(chrom_end) LIMIT 1 => B 4
          SELECT sample, avg(count(*)) OVER (ORDER BY sample ROWS BETWEEN 1 PRECEDING AND 1 PRECEDING) FROM regions GROUP BY sample => A null; B 3.0
          SELECT name FROM regions WHERE (sample, chrom_start) IN (('A', 1), ('B', 1)) OR (name, score) = ('g3', 3) => g2; g3
          SELECT sample, strand, (SELECT max(chrom_end) FROM regions b WHERE b.strand = a.strand AND b.sample = a.sample) FROM regions a GROUP BY strand, sample => A + 30; A - 9; B . 4
          SELECT strand FROM regions a GROUP BY strand, sample HAVING EXISTS (SELECT 1 FROM regions b WHERE b.strand <> a.strand AND b.sample = a.sample) => +; -
          SELECT name, score NOT IN (SELECT max(b.score) FROM regions b WHERE b.name < a.name) FROM regions a => g1 null; g2 true; g3 true; null null
          SELECT name, 2 IN (SELECT score FROM regions b WHERE b.chrom_start <= a.chrom_start), 1 < ALL (SELECT score FROM regions b WHERE b.chrom_start > a.chrom_start), score <> ANY (SELECT score FROM regions b WHERE b.strand = a.strand) FROM regions a => g1 null true true; g2 true true false; g3 true true true; null null true null
          SELECT count(*) FROM (SELECT DISTINCT 1 FROM regions a WHERE EXISTS (SELECT DISTINCT 1 FROM regions b WHERE b.name < a.name AND b.score > 9)) => 0
          SELECT name FROM regions a WHERE NOT EXISTS (SELECT 1 FROM regions b WHERE b.score = a.score AND b.score IN (SELECT contigs FROM samples)) => g2; g3; null
          SELECT name, (SELECT b.chrom_end FROM regions b WHERE b.strand = a.strand) FROM regions a WHERE name = 'g2' => g2 9
          SELECT sample, (WITH own AS (SELECT * FROM regions r WHERE r.sample = s.sample) SELECT count(*) FROM own a JOIN own b ON a.strand = b.strand) FROM samples s => A 5; B 1
          SELECT s.sample, t.name FROM samples s LEFT JOIN LATERAL (SELECT name FROM regions r WHERE r.chrom_end < s.bases - 6 ORDER BY chrom_end DESC LIMIT 2) t ON TRUE => A g1; A g2; B null
          SELECT s.sample, t.* FROM samples s, LATERAL (SELECT name, rank() OVER (ORDER BY chrom_end) FROM regions r WHERE r.sample = s.sample EXCEPT SELECT 'g1', s.contigs + 1) t => A g2 1; A g3 3; B null 1
          SELECT sample, (SELECT count(*) FROM (SELECT name FROM regions r WHERE r.sample = s.sample) a FULL JOIN (VALUES 'g1', 'x') b(name) ON a.name = b.name) FROM samples s => A 4; B 3
          SELECT name, (SELECT count(*) FROM matches m WHERE motif = 'GAATTC' AND inside(m.locus, g.locus)) FROM (SELECT * FROM regions ORDER BY name LIMIT 3) g => g1 2; g2 2; g3 0
          SELECT sample, (SELECT count(*) FROM samples o WHERE o.attributes['site'] = s.attributes['site']), (SELECT tags FROM samples o WHERE o.sample <> s.sample), EXISTS (SELECT 1 FROM UNNEST(s.tags) AS t(tag) WHERE tag <> 'lung') FROM samples s => A 1 [lung] true; B 0 [lung, it's] false
          SELECT s.sample, r.name FROM samples s LEFT JOIN regions r ON r.sample = s.sample AND r.score = (SELECT max(score) FROM regions o WHERE o.strand = r.strand) AND s.bases IN (SELECT chrom_end FROM regions) => A g2; A g3; B null
          SELECT mismatches, count(*) FROM matches WHERE motif = 'ACGTA' GROUP BY 1 HAVING count(mismatches) > 0 => 0 1
          SELECT count(*) FILTER (WHERE mismatches = 1), count(*) FROM matches WHERE motif = 'ACGTA' AND mismatches <= 1 => 1 2
          WITH h AS (SELECT * FROM matches WHERE motif = 'ACGTA') SELECT count(*) FROM h WHERE mismatches = 0 UNION ALL SELECT count(*) FROM h WHERE mismatches <= 1 => 1; 2
          SELECT count(*) FROM matches WHERE motif = 'ACGTA' UNION ALL SELECT count(*) FROM matches WHERE motif = 'ACGTA' AND mismatches <= 1 => 1; 2
          SELECT count(*) FROM regions a JOIN regions b ON overlapping(a.locus, b.locus) WHERE a.sample = 'B' AND tagged(b.sample, 'lung') => 1
          SELECT sample, count(*) FROM samples JOIN regions USING (sample) WHERE sample > '' GROUP BY ROLLUP(sample) HAVING sample <> 'A' ORDER BY lower(sample) => B 1
          SELECT sample, count(motif) FROM (SELECT * FROM matches WHERE motif = 'GAATTC') RIGHT JOIN samples USING (sample) WHERE tagged(sample, 'lung') GROUP BY sample => A 2; B 0
          SELECT sample FROM samples FULL JOIN (VALUES 'B', 'C') t(sample) USING (sample) WHERE sample <> 'A' GROUP BY 1 ORDER BY sample DESC LIMIT 1 => C
          SELECT name FROM motifs JOIN matches USING (motif) JOIN samples USING (sample) JOIN (VALUES 'A') t(x) ON x = sample WHERE motif = 'GGNCC' GROUP BY name, sample ORDER BY sample => two
          SELECT count(*) FROM samples s JOIN matches m ON m.sample = s.sample AND m.motif = 'ACG' AND m.chrom IS NULL => 0
          SELECT count(*) FROM matches m RIGHT JOIN samples s ON m.sample = s.sample WHERE m.motif = 'ACG' AND FALSE => 0
          SELECT median(x), median(DISTINCT x), percentile_cont(0.75) WITHIN GROUP (ORDER BY x), percentile_cont(1) WITHIN GROUP (ORDER BY x DESC), median(x) FILTER (WHERE x > 9) FROM (VALUES 1, 1, 2, 8, NULL) t(x) => 1.5 2.0 3.5 1.0 null
          SELECT corr(x, 3000000000 - 2 * x), corr(x, x * x), corr(x, 1) FROM (VALUES -1, 0, 1, NULL) t(x) => -1.0 0.0 null
          SELECT try_cast(x AS BIGINT), try_cast(x AS INTEGER), try_cast(x AS DECIMAL(5, 1)), try_cast(x AS BOOLEAN) FROM (VALUES ' +7', '2.25', '3000000000', '3d', 'True', NULL) t(x) => 3000000000 null 3.0E9 null; 7 7 7.0 null; null null 2.3 null; null null null null; null null null null; null null null true
          SELECT try_cast(bases * 1e18 AS BIGINT), try_cast(bases AS TEXT) FROM samples => null 10; null 30
          SELECT x FROM (VALUES '5', 'n/a') t(x) WHERE x <> 'n/a' AND CAST(x AS INTEGER) > 1 => 5
          SELECT revcomp('AACGUryKMbdhvNSW'), count(*) FROM matches WHERE motif = revcomp('TACGT') => WSNbdhvKMryACGTT 1
          SELECT string_agg(chrom, '/' ORDER BY chrom) IS NULL, string_agg(DISTINCT chrom, '/') IS NULL FROM regions WHERE chrom_start > 99 => true true
          SELECT sample, string_agg(strand, '' ORDER BY strand) FROM regions GROUP BY ROLLUP(sample) => A ++-; B .; null ++-.
          SELECT count(*) FILTER (WHERE mismatches = 1) FROM matches WHERE motif = 'ACG' AND mismatches <= 1 AND chrom IS NULL => 0
          SELECT sequence_at(locus), sequence_at(locus, 9, 1), sequence_at(locus, -1, -2), sequence_at(locus, -9, 0) = '' FROM matches WHERE motif = 'GAATTC' AND strand = '-' => GAATTC CCGAATTCC AAT true
          SELECT sequence_at(locus, 0, 99), sequence_at(nearest(locus, 'gene', 'same')) FROM regions WHERE sample = 'B' => CCCCCCCCCC null
          SELECT x, y FROM (VALUES 'a', NULL, 'Ab') AS a(x) LEFT JOIN (SELECT 'Ab' AS y FROM samples) ON x = y => Ab Ab; Ab Ab; a null; null null
          """)
  void bothModesGiveTheKnownAnswer(String query, String rows) {
    assertBothModesGive(query, rows);
  }

  /** The rows are sorted as text, with "; " between them. */
  static void assertBothModesGive(String query, String rows) {
    List<String> expected = List.of(rows.split("; "));
    assertEquals(expected, Answers.sorted(Answers.UNPUSHED, query, TWO_SAMPLES));
    assertEquals(expected, Answers.sorted(Answers.PUSHED, query, new ScanInterpreter(TWO_SAMPLES)));
  }

  @Test
  void nameThatTheQueryGivesKeepsItsColumn() {
    String query = "SELECT 1 AS a, 2 AS a, 3 AS a_2, count(*), 5 AS \"count\"";

    assertEquals(
        List.of("a", "a_3", "a_2", "count_2", "count"),
        Answers.PUSHED.plan(Shape.of(query), new Cancellation()).headings().stream()
            .map(Heading::name)
            .toList());
  }

  @Test
  void columnsHaveDistinctNames() {
    String query =
        "SELECT sample, sample, count(*), count(name), 1.5 * 2, min(locus) AS \"First\" FROM regions GROUP BY 1";

    Result result = Answers.UNPUSHED.run(Query.of(query), TWO_SAMPLES, new Cancellation());
    result.rows().close();

    assertEquals(
        List.of(
            new Heading("sample", ColumnType.TEXT),
            new Heading("sample_2", ColumnType.TEXT),
            new Heading("count", ColumnType.INTEGER),
            new Heading("count_2", ColumnType.INTEGER),
            new Heading("column5", ColumnType.REAL),
            new Heading("First", ColumnType.LOCUS)),
        result.headings());
  }
}
