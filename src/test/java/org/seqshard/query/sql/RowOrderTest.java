package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Cancellation;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.tools.reference.Reference;

/** Ranges reply in any order. That changes no answer, and a query sees one choice among ties. */
class RowOrderTest {
  private static final Reference REFERENCE = new Reference(new TinyCohort(1).samples());
  private static final int ORDERS = 8;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(chrom_start / 7.0), avg(chrom_end * 0.1), sum(DISTINCT chrom_end / 3.0) FROM regions",
        "SELECT sum(exp(chrom_start / 3.0) * (chrom_end % 2 - 0.5)) FROM regions",
        "SELECT DISTINCT sum(chrom_start / 7.0) OVER () FROM regions",
        "SELECT sum(bases / 70001.0 + length(motif) / 3.0), avg(mismatches / 7.0) FROM samples JOIN matches USING (sample) WHERE motif = 'ACGT' AND mismatches <= 2",
        "SELECT sum(CASE strand WHEN '+' THEN 1 ELSE -1 END * (9223372036854775807 - chrom_start * 0)) FROM (SELECT chrom_start, strand FROM regions, (VALUES '+', '-') v(s) WHERE strand = s UNION ALL SELECT chrom_start, CASE strand WHEN '+' THEN '-' ELSE '+' END FROM regions WHERE strand <> '.')"
      })
  void sumsEqualTheReferenceToTheLastDigit(String query) {
    List<List<Object>> expected = rows(Answers.UNPUSHED, query, REFERENCE);
    for (int seed = 0; seed < ORDERS; seed++) {
      assertEquals(
          expected, rows(Answers.PUSHED, query, new ScanInterpreter(REFERENCE).shuffling(seed)));
    }
  }

  @Test
  void sumIsRoundedOnce() {
    String query =
        "SELECT sum(x) FROM (VALUES 1e308, 1e308, 1e-300, 0.1, 1e150, -1e308, -1e150, -0.1, -1e308) t(x)";

    assertEquals(
        List.of(List.of(1e-300)), rows(Answers.PUSHED, query, new ScanInterpreter(REFERENCE)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          WITH t AS (SELECT sample, sum(chrom_start / 7.0) AS total FROM regions GROUP BY sample) SELECT count(*) FROM t WHERE total = (SELECT max(total) FROM t) => 1
          WITH t AS (SELECT sample FROM regions ORDER BY strand LIMIT 20) SELECT (SELECT count(*) FROM t WHERE sample = 'S0') + (SELECT count(*) FROM t WHERE sample <> 'S0') => 20
          WITH t AS (SELECT locus FROM regions LIMIT 9) SELECT count(*) FROM (SELECT * FROM t EXCEPT SELECT * FROM t) => 0
          WITH t AS (SELECT sample FROM regions LIMIT 1) SELECT count(*) FROM t WHERE sample IN (SELECT sample FROM t) => 1
          WITH t AS (SELECT * FROM matches WHERE motif = 'ACGT' LIMIT 1) SELECT count(*) FROM t a JOIN t b USING (locus, strand) JOIN matches m ON m.motif = a.motif AND m.locus = a.locus AND m.strand = a.strand => 1
          WITH t AS (SELECT name FROM regions UNION ALL SELECT chrom FROM regions LIMIT 9) SELECT count(*) FROM (SELECT * FROM t EXCEPT SELECT * FROM t) => 0
          WITH t AS (SELECT locus, row_number() OVER (ORDER BY strand) AS i FROM regions) SELECT count(*) FROM t a JOIN t b USING (i) WHERE a.locus <> b.locus => 0
          WITH t AS (SELECT string_agg(name, '') AS s FROM regions) SELECT a.s = b.s FROM t a, t b => true
          WITH c AS (SELECT track, string_agg(sample, '/') AS n FROM (SELECT track, sample, first_value(score) OVER (ORDER BY score) FROM regions) GROUP BY track) SELECT count(*) FROM (SELECT * FROM c EXCEPT SELECT * FROM c) => 0
          WITH t AS (SELECT chrom_start FROM regions LIMIT 1) SELECT count(DISTINCT n) FROM (SELECT (SELECT max(chrom_start) FROM t WHERE chrom_start > -r.chrom_end) AS n FROM (SELECT * FROM regions LIMIT 9) r) => 1
          SELECT count(*) FROM samples WHERE coalesce((SELECT name FROM regions WHERE track = 'peak' LIMIT 1), 'x') || '' IS NULL OR nullif((SELECT strand FROM regions LIMIT 1), '+') = '+' => 0
          SELECT count(*) FROM samples s WHERE nullif((SELECT strand FROM regions r WHERE r.sample = s.sample ORDER BY chrom LIMIT 1), '+') = '+' => 0
          SELECT count(*) FROM samples s WHERE EXISTS (WITH t AS (SELECT locus, row_number() OVER (ORDER BY strand) AS i FROM regions r WHERE r.sample = s.sample) SELECT 1 FROM t a JOIN t b USING (i) WHERE a.locus <> b.locus) => 0
          SELECT count(*) FROM samples s WHERE EXISTS (WITH t AS (SELECT locus, last_value(locus) OVER (ORDER BY strand) AS l FROM regions r WHERE r.sample = s.sample) SELECT * FROM t EXCEPT SELECT * FROM t) => 0
          SELECT count(*) FROM samples s WHERE EXISTS (WITH t AS (SELECT string_agg(name, '') FILTER (WHERE score > 1) AS n, count(DISTINCT chrom) AS c FROM regions r WHERE r.sample = s.sample) SELECT * FROM t EXCEPT SELECT * FROM t) => 0
          SELECT count(*) FROM samples s WHERE nullif((SELECT strand FROM regions r WHERE r.sample = s.sample LIMIT 1), '+') = '+' => 0
          SELECT count(*) FROM samples s WHERE coalesce((SELECT chrom_end FROM (SELECT * FROM regions r WHERE r.sample = s.sample ORDER BY chrom_end DESC) LIMIT 1), 0) = (SELECT max(chrom_end) FROM regions r WHERE r.sample = s.sample) => 5
          """)
  void allReadersSeeTheSameRows(String query, String answer) {
    for (int seed = 0; seed < ORDERS; seed++) {
      assertEquals(
          List.of(answer),
          Answers.lines(Answers.PUSHED, query, new ScanInterpreter(REFERENCE).shuffling(seed)));
    }
  }

  private static List<List<Object>> rows(Sql sql, String query, LocusEngine engine) {
    return Answers.rows(sql.run(Query.of(query), engine, new Cancellation()).rows());
  }
}
