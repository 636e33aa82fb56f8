package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.common.Cancellation;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.shape.Shape;
import org.seqshard.tools.reference.Reference;

/**
 * Queries whose meaning in SQL is not the one that Calcite gives them. See {@link KnownAnswersTest}
 * for the data.
 */
class StandardMeaningTest {
  private static final String WITH_A_VALUE_THAT_FAILS =
      "WITH v AS (SELECT sample, replace(replace(sample, 'A', '5'), 'B', 'NA') AS x FROM samples) ";

  /** Each would fail, or lose rows, if it were also tried on the other side of its join. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT count(*) FROM matches a JOIN matches b ON a.sequence = b.sequence WHERE a.motif = 'CCC' AND b.motif = 'CCC' AND a.pam = 'A' => 19
          SELECT count(*) FROM matches WHERE motif = 'CCC' AND sequence IN (SELECT sequence FROM matches WHERE motif = 'CCC' AND pam5 = 'GG') => 19
          SELECT n.sample FROM (SELECT coalesce(attributes['site'], 'A') AS normal FROM samples) t JOIN samples n ON n.sample = t.normal WHERE tagged(n.sample, 'lung') => A
          SELECT count(*) FROM (SELECT * FROM regions WHERE name IN ('g2', 'g3') AND 20 / chrom_start > 1) a JOIN regions b ON a.chrom_start = b.chrom_start => 1
          SELECT count(*) FROM regions a JOIN samples s ON a.chrom_end = s.bases AND ((20 / (a.chrom_end - 4) > 0 AND s.bases = 10) OR (a.name = 'g3' AND s.bases = 30)) => 2
          SELECT count(*) FROM regions r WHERE chrom_start < 5 AND NOT EXISTS (SELECT 1 FROM samples WHERE r.chrom_start = r.chrom_end) => 3
          SELECT count(*) FROM regions r WHERE chrom_start < 5 AND NOT EXISTS (SELECT 1 FROM samples WHERE contigs = r.chrom_start AND contigs = r.chrom_end) => 3
          SELECT count(*) FROM regions r WHERE NOT EXISTS (SELECT 1 FROM samples WHERE bases = r.chrom_end AND bases > 10) => 3
          SELECT count(*) FROM regions WHERE sample <> 'B' AND 1 / (position(sample IN 'BA') - 1) = 1 => 3
          """)
  void conditionStaysWithItsOwnRows(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  /** The condition fails for g1, which starts at 0, and for sample B, which has no hit. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT name FROM regions JOIN (VALUES 'g2') v(name) USING (name) WHERE 10 / chrom_start > 1 => g2
          SELECT name FROM regions WHERE name IN (SELECT * FROM (VALUES 'g2', 'g3')) AND 10 / chrom_start > 1 => g2
          SELECT name FROM regions r WHERE NOT EXISTS (SELECT 1 FROM regions z WHERE z.chrom_start = 0 AND z.chrom_end = r.chrom_end) AND 10 / chrom_start > 1 => g2
          SELECT a.name, b.name FROM regions a JOIN regions b ON a.chrom_end > b.chrom_end JOIN (VALUES ('g3', 'g2')) v(x, y) ON a.name = x AND b.name = y WHERE 40 / a.chrom_start > 1 AND 10 / b.chrom_start > 1 => g3 g2
          SELECT count(*) FROM matches JOIN samples USING (sample) WHERE motif = 'GAATTC' AND coalesce(20 / (bases - 10), 0) = 1 => 2
          """)
  void joinGuardsACondition(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          SELECT 7 / 2., -7./2, 7/2.e0, 7/2.AS half => 3.5 -3.5 3.5 3.5
          SELECT 100. * count(*) / 8 FROM regions WHERE name = 'g1' => 12.5
          SELECT sample FROM samples ORDER BY 1. LIMIT 1. OFFSET 1. => B
          SELECT count(*) FROM regions WHERE score * 12345678901234567 IN (12345678901234567, 5) => 1
          SELECT count(*) FROM regions WHERE score * 12345678901234567 NOT IN (12345678901234567, 5) => 2
          SELECT count(*) FROM samples WHERE contigs * 12345678901234568 IN (12345678901234567, 5) => 0
          """)
  void numberIsADoubleByItsPointOrBesideOne(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT x.* FROM samples s, LATERAL (SELECT chrom_start / 10 AS bases, count(*) FROM regions r WHERE r.sample = s.sample GROUP BY bases) x => 0 1; 0 2; 2 1
          SELECT x.* FROM samples s, LATERAL (SELECT chrom_start / 10 AS bases, count(*) FROM regions r WHERE r.sample = s.sample AND name = 'g3' GROUP BY ROLLUP(bases)) x WHERE s.sample = 'A' => 2 1; null 1
          SELECT (SELECT count(*) FROM (SELECT chrom_start / 10 AS bases FROM regions GROUP BY bases)) FROM samples => 2; 2
          SELECT x.* FROM samples s, LATERAL (SELECT count(*) AS bases FROM regions r WHERE r.sample = s.sample GROUP BY bases) x => 1; 3
          SELECT x.* FROM samples s, LATERAL (SELECT bases, count(*) FROM regions r WHERE r.sample = s.sample GROUP BY bases) x => 10 1; 30 3
          SELECT x.* FROM samples s, LATERAL (SELECT chrom_end / 100 AS chrom_end FROM regions r WHERE r.sample = s.sample GROUP BY chrom_end) x => 0; 0; 0; 0
          SELECT x.* FROM samples s, LATERAL (SELECT (SELECT max(z.bases) FROM samples z WHERE z.sample = r.who) AS sample, count(*) FROM (SELECT sample AS who FROM regions) r GROUP BY sample) x WHERE s.sample = 'A' => 10 1; 30 3
          SELECT x.* FROM samples s, LATERAL (SELECT count(*), 7 AS bases FROM regions GROUP BY ROLLUP(bases)) x WHERE s.sample = 'A' => 4 7; 4 null
          SELECT count(*) FROM regions a, samples s JOIN regions b ON b.sample = s.sample AND name = 'g2' => 4
          SELECT count(*) FROM regions a, samples s LEFT JOIN regions b ON b.sample = s.sample AND name = 'g2' => 8
          """)
  void nameMeansTheNearestThatHasIt(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @Test
  void nullifHasTheTypeOfItsFirstArgument() {
    KnownAnswersTest.assertBothModesGive(
        "SELECT 15 / nullif(bases, 0.0), 15.0 / nullif(bases, 0) FROM samples WHERE sample = 'B'",
        "1 1.5");
  }

  /** The column is given another type only once its own rows are chosen. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          (SELECT chrom_end AS e FROM regions ORDER BY e DESC LIMIT 2) UNION ALL SELECT 'all' => 10; 30; all
          SELECT 'all', 0 UNION (SELECT chrom_end, count(*) FROM regions GROUP BY 1 ORDER BY 1 NULLS FIRST LIMIT 1) => 4 1; all 0
          (SELECT DISTINCT chrom_end AS e FROM regions ORDER BY e LIMIT 1) UNION SELECT 'all' => 4; all
          (SELECT sum(chrom_end) AS n FROM regions GROUP BY sample ORDER BY n LIMIT 1) UNION SELECT 'all' => 4; all
          (SELECT * FROM (SELECT chrom_end FROM regions) ORDER BY 1 LIMIT 1) UNION SELECT 'all' => 4; all
          (SELECT chrom_end FROM regions UNION SELECT 5 ORDER BY 1 LIMIT 2) UNION SELECT 'all' => 4; 5; all
          (WITH t AS (SELECT * FROM regions) SELECT chrom_end AS e, 7 FROM t ORDER BY 2, e LIMIT 1) UNION SELECT 'a', 'b' => 4 7; a b
          (SELECT (SELECT max(chrom_end) FROM regions r WHERE r.sample = s.sample) AS e FROM samples s ORDER BY e LIMIT 1) UNION SELECT 'all' => 4; all
          (SELECT 3 * rank() OVER (ORDER BY chrom_end) AS r FROM regions ORDER BY r LIMIT 1) UNION SELECT 'all' => 3; all
          (SELECT 7 FROM regions ORDER BY 1 LIMIT 1) UNION ALL SELECT 'all' => 7; all
          (SELECT -chrom_end AS chrom_end FROM regions ORDER BY chrom_end LIMIT 1) UNION SELECT 'all' => -30; all
          (SELECT chrom_end AS e FROM regions ORDER BY e / 10, e DESC LIMIT 1) UNION SELECT 0.5 => 0.5; 9.0
          SELECT 9.0 IN (SELECT chrom_end AS e FROM regions ORDER BY e / 10, e DESC LIMIT 1) => true
          SELECT 9.0 <= ALL (SELECT chrom_end AS e FROM regions ORDER BY e / 10, e DESC LIMIT 1) => true
          """)
  void branchSortsItsOwnValues(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  /** Calcite would work out something untrue about the rows, and drop a step for it. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT a.sample, s.sample FROM samples a JOIN samples b ON a.sample < b.sample LEFT JOIN samples s ON s.sample = a.sample AND s.sample = b.sample => A null
          SELECT count(*) FROM regions g LEFT JOIN regions p ON p.chrom_start = g.chrom_start AND p.chrom_start = g.chrom_end WHERE g.chrom_start < g.chrom_end AND p.name IS NULL => 4
          SELECT count(*) FROM regions g FULL JOIN samples s ON bases = chrom_start AND bases = chrom_end JOIN samples t ON t.sample = g.sample WHERE chrom_start <> chrom_end => 4
          SELECT count(*) FROM samples RIGHT JOIN regions ON bases = chrom_start AND bases = chrom_end WHERE chrom_start < chrom_end => 4
          SELECT DISTINCT max(z) FILTER (WHERE k > 2) FROM (VALUES ('a', 1), ('b', 2), ('c', 3)) t(z, k) GROUP BY k => c; null
          SELECT count(DISTINCT m), count(*) FROM (SELECT DISTINCT min(sample) FILTER (WHERE bases > 99) AS m FROM (SELECT sample, max(bases) AS bases FROM samples GROUP BY sample) GROUP BY bases) => 0 1
          """)
  void noStepIsDroppedOnAGuess(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT string_agg(sample, NULL ORDER BY sample) FROM samples => AB
          SELECT string_agg(sample, name ORDER BY chrom_end DESC) FROM regions => Ag1Ag2AB
          SELECT string_agg(DISTINCT chrom, NULL::text) FROM regions => c
          """)
  void missingSeparatorDropsNoText(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  /** In v, x is '5' for sample A and 'NA' for B, which has no hit and no named region. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT chrom_start FROM regions GROUP BY chrom_start HAVING count(*) = 1 AND 10 / chrom_start > 1 => 1
          SELECT x FROM (SELECT x FROM v JOIN regions USING (sample) GROUP BY x HAVING count(*) > 1) WHERE x::int > 1 => 5
          SELECT x FROM (SELECT x FROM v EXCEPT SELECT 'NA') WHERE x::int > 1 => 5
          SELECT x FROM (SELECT x FROM v INTERSECT SELECT '5') WHERE x::int > 1 => 5
          SELECT x FROM (SELECT * FROM v UNION ALL SELECT 'C', 'NA') u JOIN regions USING (sample) WHERE name = 'g1' AND x::int > 1 => 5
          SELECT x FROM (SELECT DISTINCT * FROM v) u JOIN regions USING (sample) WHERE name = 'g1' AND x::int > 1 => 5
          SELECT name, x FROM regions r LEFT JOIN v ON v.sample = r.sample AND x::int > 1 WHERE name = 'g1' => g1 5
          SELECT k, r.name FROM regions r RIGHT JOIN (VALUES 'g2', 'g3') n(k) ON name = k AND 10 / chrom_start > 1 => g2 g2; g3 null
          SELECT x FROM v JOIN samples s USING (sample), UNNEST(s.tags) t(tag) WHERE tag <> 'lung' AND x::int > 1 => 5
          SELECT sample FROM samples, UNNEST(tags) t(tag) WHERE tag <> 'lung' AND 20 / (bases - 10) > 0 => A
          SELECT count(*) FROM samples s CROSS JOIN UNNEST(tags) t(tag) JOIN matches m ON m.sample = s.sample WHERE motif = 'GAATTC' AND 20 / (bases - 10) > 0 => 4
          SELECT name FROM regions JOIN (VALUES 'g2') n(name) USING (name) WHERE 1 / (position(sample IN 'BA') - 1) = 1 => g2
          SELECT count(*) FROM regions r JOIN matches m ON inside(m.locus, r.locus) WHERE motif = 'GAATTC' AND 1 / (position(r.sample IN 'BA') - 1) = 1 => 4
          SELECT name FROM regions JOIN samples USING (sample) JOIN (VALUES 'g2') n(name) USING (name) WHERE bases / chrom_start > 1 => g2
          SELECT name FROM regions JOIN samples USING (sample) WHERE score::int - 1 <> 0 AND 2 / (score::int - 1) > 1 => g2
          SELECT (SELECT count(*) FROM v WHERE v.sample = r.sample AND x::int > 1) FROM regions r WHERE name = 'g1' => 1
          SELECT name FROM regions r WHERE name = 'g1' AND EXISTS (SELECT 1 FROM v WHERE v.sample = r.sample AND x::int > 1) => g1
          SELECT name FROM regions r WHERE name = 'g1' AND NOT EXISTS (SELECT 1 FROM v WHERE v.sample = r.sample AND x::int > 9) => g1
          SELECT name FROM regions r WHERE name > '' AND 5 IN (SELECT x::int FROM v WHERE v.sample = r.sample) AND score = 1 => g1
          SELECT CASE WHEN bases > 10 THEN (SELECT max(x::int) FROM v WHERE v.sample = s.sample) END FROM samples s => 5; null
          SELECT count(*) FROM (SELECT (SELECT max(x::int) FROM v WHERE v.sample = s.sample) FROM samples s) => 2
          SELECT (SELECT max(n) FROM (SELECT x::int AS m, 1 / length(x) AS n FROM v WHERE v.sample = s.sample)) FROM samples s => 0; 1
          SELECT count(*) FROM regions r WHERE EXISTS (SELECT 1 FROM v WHERE v.sample = r.sample AND x::int > 1 AND v.sample NOT IN (SELECT 'B')) => 3
          SELECT count(*) FROM regions r WHERE EXISTS (SELECT 1 FROM v WHERE v.sample = r.sample AND x::int > 1 AND EXISTS (SELECT 1 FROM regions g WHERE g.sample = v.sample AND g.name = 'g1')) => 3
          SELECT (SELECT max(x::int) FROM v JOIN regions g ON g.sample = v.sample AND x::int > 1 WHERE v.sample = r.sample) FROM regions r WHERE name = 'g1' => 5
          SELECT count(l.x) FROM regions r LEFT JOIN LATERAL (SELECT x, x::int AS n FROM v WHERE v.sample = r.sample) l ON true => 4
          SELECT n FROM regions r, LATERAL (SELECT x::int AS n FROM v WHERE v.sample = r.sample ORDER BY 1 LIMIT 1) WHERE name = 'g1' => 5
          SELECT name FROM regions r WHERE name = 'g1' AND EXISTS (SELECT count(*) FROM v WHERE v.sample = r.sample AND x::int > 1 HAVING count(*) > 0) => g1
          """)
  void rowThatIsDroppedDoesNotFail(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(WITH_A_VALUE_THAT_FAILS + query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT count(*) FROM regions WHERE score::int = 1 OR 2 / (score::int - 1) > 1 => 2
          SELECT count(*) FROM regions WHERE NOT (score::int <> 1 AND 2 / (score::int - 1) > 1) => 2
          SELECT count(*) FILTER (WHERE score::int <> 1 AND 2 / (score::int - 1) > 1) FROM regions => 1
          SELECT sum(CASE WHEN score::int <> 1 AND 2 / (score::int - 1) > 0 THEN 1 END) FROM regions => 2
          SELECT count(*) FROM regions r JOIN samples s ON s.sample = r.sample AND (score::int = contigs OR bases / (score::int - 1) > 20) => 2
          """)
  void partThatCanFailGuardsTheNext(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(WITH_A_VALUE_THAT_FAILS + query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT CASE WHEN x <> 'NA' THEN sequence_at(locus, x::int, 0) END FROM regions JOIN v USING (sample) WHERE chrom_end <= 9 => CCGAATTCC; null
          SELECT count(*) FROM regions WHERE chrom_start = 0 OR sequence_at(locus, 20 / chrom_start, 0) LIKE 'CCG%' => 3
          SELECT name FROM regions JOIN (VALUES 'g2') n(name) USING (name) WHERE sequence_at(locus, 1 / chrom_start, 0) = 'CCGAATTCC' => g2
          """)
  void flankFailsOnlyForARowThatCounts(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(WITH_A_VALUE_THAT_FAILS + query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT CASE WHEN bases < 0 THEN (SELECT max(name::int) FROM regions) END FROM samples => null; null
          SELECT CASE WHEN bases > 0 THEN 1 ELSE (SELECT count(*) FROM v WHERE x::int > 1) END FROM samples => 1; 1
          SELECT CASE WHEN (SELECT count(*) FROM v) = 1 THEN (SELECT x FROM v) ELSE 'several' END => several
          SELECT CASE WHEN bases > 0 THEN 1 WHEN EXISTS (SELECT 1 FROM v WHERE x::int > 9) THEN 2 END FROM samples => 1; 1
          SELECT coalesce(bases, (SELECT 1 / (count(*) - 2) FROM v)), coalesce(score, (SELECT max(x::int) FROM v WHERE x <> 'NA')) FROM samples JOIN regions USING (sample) WHERE sample = 'B' => 10 5.0
          """)
  void caseGuardsASubQuery(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(WITH_A_VALUE_THAT_FAILS + query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT count(*) FROM regions r RIGHT JOIN (SELECT * FROM (VALUES 'g2', 'Z') t(a) INTERSECT SELECT name FROM regions) w ON w.a = r.name => 1
          SELECT a, name FROM regions r RIGHT JOIN (SELECT * FROM (VALUES 'g2', 'Z') t(a) EXCEPT SELECT name FROM regions) w ON w.a = r.name => Z null
          SELECT count(*), count(a) FROM regions LEFT JOIN (SELECT * FROM (VALUES 'g2', 'Z') t(a) INTERSECT SELECT * FROM (VALUES 'g2', 'Y') t(a)) w ON '' IN ('D') => 4 0
          """)
  void joinToASetOperationIsPlanned(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample FROM samples s WHERE (SELECT tag FROM UNNEST(s.tags) t(tag) ORDER BY tag LIMIT 1) NOT IN (SELECT 'lung') => A
          SELECT sample FROM samples WHERE (SELECT count(*) FROM regions WHERE name = 'none' GROUP BY ROLLUP(sample)) < ALL (SELECT contigs FROM samples) => A; B
          SELECT sample FROM samples s WHERE (SELECT count(*) FROM regions r WHERE r.sample = s.sample) >= ALL (SELECT count(*) FROM regions GROUP BY sample) => A
          SELECT sample, (SELECT max(score) FROM regions r WHERE r.sample = s.sample) + 17 IN (SELECT chrom_start FROM regions) FROM samples s => A true; B null
          """)
  void valueBeforeInMayHoldASubQuery(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample, n FROM samples s JOIN LATERAL (SELECT count(*) AS n FROM regions r WHERE r.sample = s.sample) x ON n > (SELECT count(*) FROM regions p WHERE p.sample = s.sample AND p.chrom_start = 0) => A 3
          SELECT sample, n FROM samples s LEFT JOIN LATERAL (SELECT count(*) AS n FROM regions r WHERE r.sample = s.sample) x ON EXISTS (SELECT 1 FROM regions WHERE score > n AND chrom_end <= bases) => A null; B 1
          SELECT sample, tag FROM samples s JOIN UNNEST(tags) t(tag) ON EXISTS (SELECT 1 FROM regions r WHERE r.sample = s.sample AND chrom_end = length(tag)) => B lung
          """)
  void subQueryInTheOnOfALateralReadsBothSides(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT count(*) FROM samples a JOIN samples b USING (sample) WHERE EXISTS (SELECT 1 FROM (VALUES 'A') v(x) WHERE x = sample) => 1
          SELECT sample, (SELECT count(*) FROM (VALUES 'A', 'C') a(x) WHERE x = sample) FROM samples a FULL JOIN (VALUES 'C') b(sample) USING (sample) => A 1; B 0; C 1
          SELECT n FROM samples a RIGHT JOIN (VALUES 'C') b(sample) USING (sample), LATERAL (SELECT lower(sample) AS n) l => c
          SELECT (SELECT x AS sample FROM (VALUES 'A', 'B') v(x) WHERE x >= sample GROUP BY sample ORDER BY sample DESC LIMIT 1) FROM samples a JOIN samples b USING (sample) => B; B
          SELECT sample, (SELECT count(*) FROM samples z, (VALUES 'A') v(x) JOIN (VALUES 1) u(m) ON x = sample) FROM samples a JOIN samples b USING (sample) => A 2; B 0
          SELECT (SELECT count(*) FROM matches WHERE motif = 'ACGTA' AND mismatches <= 1 AND pam = 'AGG') FROM (VALUES 'AGG') g(pam) JOIN (VALUES 'AGG') h(pam) USING (pam) => 1
          SELECT (SELECT count(*) FROM (VALUES 1) v(n) WHERE pam = 'NGG') FROM (VALUES 'NGG', 'NAG') g(pam) JOIN (VALUES 'NGG', 'NAG') h(pam) USING (pam) => 0; 1
          SELECT (SELECT lower(pam)) FROM (VALUES ('ACGT', 'NGG')) g(sequence, pam) JOIN (VALUES 'NGG') h(pam) USING (pam) => ngg
          """)
  void subQueryReadsAColumnOfItsOuterUsing(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT (SELECT count(*) FROM matches WHERE motif = 'ACGTA' AND mismatches <= 1 AND pam = right(sequence, 3)) FROM (VALUES 'GTG') g(pam) => 1
          SELECT (SELECT count(*) FROM matches WHERE motif = 'ACGTA' AND pam = 3) FROM (VALUES 3, 4) g(pam) => 0; 1
          SELECT count(*) FROM (VALUES ('ACGTA', 'GTG')) g(motif, pam) JOIN matches m ON m.motif = g.motif AND mismatches <= 1 AND pam = right(sequence, 3) => 1
          SELECT (SELECT count(*) FROM matches WHERE motif = 'ACGTA' AND pam = true) FROM (VALUES true, false) g(pam) => 0; 1
          SELECT (SELECT count(*) FROM matches WHERE motif = 'ACGTA' AND pam = 1 + 1) FROM (VALUES 2, 3) g(pam) => 0; 1
          """)
  void whatCannotBeAPamTestsTheColumn(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample FROM samples t WHERE EXISTS (SELECT 1 FROM samples s CROSS JOIN UNNEST(tags) u(x) JOIN regions r ON r.sample = s.sample WHERE s.sample = t.sample AND x <> 'lung') => A
          SELECT tags, attributes, count(*), max(tags) FROM samples GROUP BY tags, sample, bases, contigs, version, tracks, attributes => [lung, it's] {site=Oslo} 1 [lung, it's]; [lung] {} 1 [lung]
          SELECT tags, grouping(tags), count(*) FROM samples WHERE sample = 'B' GROUP BY ROLLUP(sample, bases, contigs, tags) => [lung] 0 1; null 1 1; null 1 1; null 1 1; null 1 1
          """)
  void longKeyMayHoldAList(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample, rank() OVER (ORDER BY count(*) FILTER (WHERE score IN (-1, 2))) FROM regions GROUP BY sample => A 2; B 1
          SELECT sum(sum(CASE WHEN score NOT IN (0.5, 2, chrom_start) THEN 1 ELSE 0 END)) OVER () FROM regions GROUP BY sample => 2; 2
          SELECT position(',' || name IN ',g3,g1'), position(chrom_start::text IN '210') FROM regions WHERE sample = 'A' => 0 2; 1 0; 4 3
          SELECT position(attributes['site'] IN 'in Oslo'), position(CASE WHEN bases IN (30, -1) THEN 'a' END || 'b' IN 'cab') FROM samples => 4 2; null null
          SELECT sample FROM samples s ORDER BY (WITH w AS (SELECT s.bases AS n) SELECT max(n) FROM w) LIMIT 1 => B
          """)
  void formThatCalciteOverlooksIsAnswered(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample, count(*)::int AS n FROM regions GROUP BY sample HAVING coalesce(n, 0) > 1 => A 3
          SELECT DISTINCT CAST(count(*) AS INTEGER) AS n FROM regions GROUP BY sample HAVING n IS NOT NULL ORDER BY n => 1; 3
          SELECT x::int AS n FROM (VALUES '1', '2') v(x) GROUP BY 1 HAVING n IS NOT NULL => 1; 2
          SELECT x::int AS n FROM (VALUES '1', '2') v(x) GROUP BY ROLLUP(n) HAVING n IS NULL => null
          SELECT x::int AS n FROM (VALUES '1', '2') v(x) GROUP BY n HAVING n IS NOT NULL UNION SELECT 3 => 1; 2; 3
          SELECT (SELECT max(chrom_end) FROM regions)::int AS n FROM (VALUES '1', '2') v(x) GROUP BY x HAVING n IS NOT NULL => 30; 30
          SELECT lag(n, 1, 0) OVER (ORDER BY n) FROM (SELECT x::int AS n FROM (VALUES '1', '2') v(x) QUALIFY n IS NOT NULL AND count(*) OVER () > 0) z => 0; 1
          SELECT (count(*) OVER ())::int AS n FROM (VALUES '1', '2') v(x) QUALIFY n IS NOT NULL => 2; 2
          SELECT lag(n, 1, 0) OVER (ORDER BY n) FROM (SELECT x::int AS n FROM (VALUES '1', '2') v(x) GROUP BY n, n IS NULL) z => 0; 1
          SELECT lag(n, 1, 0) OVER (ORDER BY n) FROM (SELECT DISTINCT x::int AS n FROM (VALUES '1', '2') v(x) ORDER BY n IS NULL, 1 LIMIT 2) z => 0; 1
          SELECT x::int AS n, count(x::int) OVER w, count(DISTINCT x::int) FROM (VALUES '1', '2') v(x) GROUP BY x WINDOW w AS (ORDER BY x::int) ORDER BY coalesce(n, 0) => 1 1 1; 2 2 1
          """)
  void nullTestOfAnAliasLeavesItsCastAlone(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample FROM regions r GROUP BY sample HAVING (SELECT count(*) FROM regions x WHERE x.sample = r.sample) >= ALL (SELECT count(*) FROM regions GROUP BY sample) => A
          SELECT name FROM regions r GROUP BY name HAVING EXISTS (SELECT 1 FROM samples) AND NOT EXISTS (SELECT 1 FROM regions x WHERE x.name = r.name) => null
          SELECT strand, sample FROM regions r GROUP BY strand, sample HAVING (SELECT count(*) FROM regions x WHERE x.sample = r.sample AND x.strand = r.strand) IN (SELECT 2) => + A
          SELECT DISTINCT sample, count(*) AS n FROM regions r GROUP BY sample HAVING count(*) > (SELECT 0) AND (SELECT bases FROM samples s WHERE s.sample = r.sample) < 20 ORDER BY n => B 1
          """)
  void laterSubQueryOfHavingReadsAKey(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT 1 FROM regions HAVING EXISTS (SELECT 1 FROM samples) => 1
          SELECT 1 FROM regions WHERE chrom_start > 99 HAVING 1 = 1 => 1
          SELECT count(*) FROM (SELECT 1 FROM regions HAVING NOT EXISTS (SELECT 1 FROM samples)) t => 0
          """)
  void havingNeedsNoKeyOrAggregate(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT DISTINCT count(*) FILTER (WHERE score > 1) FROM regions GROUP BY name ORDER BY count(*) FILTER (WHERE score > 1) DESC LIMIT 1 => 1
          SELECT DISTINCT rank() OVER (ORDER BY score > 1) FROM regions ORDER BY rank() OVER (ORDER BY score > 1) DESC LIMIT 2 => 2; 4
          SELECT DISTINCT count(*) OVER (PARTITION BY score > 1) FROM regions ORDER BY count(*) OVER (PARTITION BY score > 1) LIMIT 1 => 1
          """)
  void distinctIsOrderedByAnItemWithAnUnwrittenCast(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT (SELECT max(n) FROM samples g, (samples t CROSS JOIN LATERAL (SELECT chrom_end AS n) x)) FROM regions WHERE name = 'g2' => 9
          SELECT (SELECT max(n) FROM regions g, (samples t CROSS JOIN LATERAL (SELECT r.chrom_end AS n) x)) FROM regions r WHERE name = 'g2' => 9
          SELECT (SELECT max(n) FROM samples r, (samples t CROSS JOIN LATERAL (SELECT chrom_end AS n) x)) FROM regions r WHERE name = 'g2' => 9
          """)
  void lateralInParenthesesReadsAnOuterColumnThatNoEarlierTableHas(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @Test
  @ExpectedToFail
  void lateralInParenthesesReadsAnEarlierTable() {
    KnownAnswersTest.assertBothModesGive(
        "SELECT n FROM samples s JOIN (samples t CROSS JOIN LATERAL (SELECT s.bases AS n) x) ON t.sample = s.sample",
        "10; 30");
  }

  @Test
  @ExpectedToFail
  void lateralInParenthesesReadsItsOwnJoin() {
    KnownAnswersTest.assertBothModesGive(
        "SELECT n FROM (SELECT sample FROM samples) s JOIN (samples t CROSS JOIN LATERAL (SELECT t.bases AS n) x) ON t.sample = s.sample",
        "10; 30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(samples t CROSS JOIN LATERAL (SELECT t.bases AS n) x) JOIN samples s",
        "samples s JOIN (samples t CROSS JOIN LATERAL (SELECT t.bases AS n) x)",
        "samples s LEFT JOIN (samples t JOIN samples u USING (bases) CROSS JOIN LATERAL (SELECT u.bases AS n) x)",
        "samples s JOIN (SELECT * FROM samples u CROSS JOIN LATERAL (SELECT u.bases AS n) x) t"
      })
  void lateralReadsItsOwnJoinWhereCalciteFindsTheColumn(String tables) {
    KnownAnswersTest.assertBothModesGive(
        "SELECT n FROM " + tables + " ON t.sample = s.sample", "10; 30");
  }

  @Test
  void lateralWithoutParenthesesReadsAnEarlierTable() {
    KnownAnswersTest.assertBothModesGive(
        "SELECT n FROM samples s JOIN samples t ON t.sample = s.sample CROSS JOIN LATERAL (SELECT s.bases AS n) x",
        "10; 30");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT grouping(sample IN (SELECT 'A')), count(*) FROM regions GROUP BY ROLLUP(sample IN (SELECT 'A')) => 0 1; 0 3; 1 4
          SELECT count(*) FROM regions GROUP BY ROLLUP(chrom_start > (SELECT 5)) HAVING grouping(chrom_start > (SELECT 5)) = 0 => 1; 3
          SELECT count(*) FROM regions r GROUP BY ROLLUP(EXISTS (SELECT 1 FROM samples s WHERE s.bases = r.chrom_end)) ORDER BY grouping(EXISTS (SELECT 1 FROM samples s WHERE s.bases = r.chrom_end)) DESC LIMIT 1 => 4
          SELECT g, n FROM samples s, LATERAL (SELECT grouping(chrom_end < s.bases) AS g, count(*) AS n FROM regions GROUP BY ROLLUP(chrom_end < s.bases)) t WHERE s.sample = 'A' => 0 1; 0 3; 1 4
          SELECT grouping(k::int), count(*) FROM (VALUES '1', '2', '2') v(k) GROUP BY ROLLUP(v.k::int) => 0 1; 0 2; 1 3
          SELECT grouping(+bases) FROM samples WHERE sample = 'A' GROUP BY ROLLUP(bases, +bases) => 0; 1; 1
          """)
  void groupingFindsItsKey(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @Test
  void subQueryBeforeAllReadsAKeyOfGroupsInAWith() {
    KnownAnswersTest.assertBothModesGive(
        "WITH r AS (SELECT sample FROM regions GROUP BY sample) SELECT sample FROM r WHERE (SELECT count(*) FROM regions x WHERE x.sample = r.sample) >= ALL (SELECT count(*) FROM regions GROUP BY sample)",
        "A");
  }

  @Test
  void subQueryGuardsACastAcrossAJoin() {
    KnownAnswersTest.assertBothModesGive(
        "SELECT count(*) FROM regions r JOIN samples s ON r.sample = s.sample WHERE (SELECT count(*) FROM regions z WHERE z.sample = s.sample AND z.strand = '+') > 0 AND 20 / (s.bases - 10) > 0",
        "3");
  }

  @Test
  @ExpectedToFail
  void laterInGuardsTheKeyOfAnEarlierOne() {
    KnownAnswersTest.assertBothModesGive(
        WITH_A_VALUE_THAT_FAILS
            + "SELECT sample FROM v WHERE x::int IN (SELECT contigs + 4 FROM samples) AND sample IN (SELECT sample FROM regions WHERE strand = '+')",
        "A");
  }

  @Test
  @ExpectedToFail
  void havingTakesVeryManyCorrelatedSubQueries() {
    KnownAnswersTest.assertBothModesGive(
        """
        SELECT o.sample, z.* FROM samples o LEFT JOIN LATERAL (
          SELECT r.score FROM samples s JOIN regions r ON s.sample = r.sample GROUP BY r.score
          HAVING NOT (
            coalesce(
              (SELECT count(*) FROM regions x WHERE x.score IS NOT DISTINCT FROM r.score),
              (SELECT count(*) FROM regions x WHERE x.score = r.score AND x.chrom_start > 5)) > 3
            OR (SELECT max(x.chrom_start) FROM regions x WHERE x.score < r.score AND x.sample = o.sample)
              IN (1, 4, (SELECT count(*) FROM regions x WHERE x.score IS NOT DISTINCT FROM r.score AND x.sample = o.sample)))
          ORDER BY 1 DESC LIMIT 3) z ON true
        """,
        "A 2.0; B null");
  }

  @Test
  @ExpectedToFail
  void joinGuardsItsOwnKey() {
    KnownAnswersTest.assertBothModesGive(
        WITH_A_VALUE_THAT_FAILS
            + "SELECT name FROM regions r JOIN v ON v.sample = r.sample AND x::int = r.chrom_start + 4 WHERE name = 'g2'",
        "g2");
  }

  @Test
  @ExpectedToFail
  void caseGuardsASubQueryThatIsGivenOuterValues() {
    KnownAnswersTest.assertBothModesGive(
        "SELECT CASE WHEN bases < 0 THEN (SELECT max(name::int) FROM regions WHERE chrom_end < bases) END FROM samples",
        "null; null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN regions b USING (locus) %s",
        "JOIN regions b ON overlapping(a.locus, b.locus) IS TRUE %s",
        "JOIN regions b ON distance(a.locus, b.locus) < 100 %s",
        "JOIN regions b ON distance(b.locus, a.locus) BETWEEN 5 AND 100 %s",
        "JOIN regions b ON 100 > distance(a.locus, b.locus) + 1 %s",
        "JOIN regions b ON distance(a.locus, b.locus) IN (0, 1) %s",
        "JOIN regions b ON overlap_length(a.locus, b.locus) > 0 %s",
        "JOIN regions b ON inside(a.locus, b.locus) OR inside(b.locus, a.locus) %s",
        "JOIN regions b ON b.locus = nearest(a.locus, 'gene') %s",
        "JOIN regions b ON (a.sample, a.name) = (b.sample, b.name) %s",
        "JOIN regions b ON a.sample IS NOT DISTINCT FROM b.sample AND a.name = b.name %s",
        "JOIN regions b ON a.name = b.name %s WHERE a.sample = b.sample",
        "CROSS JOIN regions b %s WHERE near(a.locus, b.locus, 5)"
      })
  void usingFollowsAJoinThatMakesTheSamplesEqual(String joins) {
    String query = "SELECT count(*), sum(s.version) FROM regions a " + joins;
    var reference = new Reference(new TinyCohort(1).samples());

    assertEquals(
        Answers.lines(
            Answers.UNPUSHED, query.formatted("JOIN samples s ON s.sample = b.sample"), reference),
        Answers.lines(
            Answers.UNPUSHED, query.formatted("JOIN samples s USING (sample)"), reference));
  }

  @ParameterizedTest
  @ValueSource(strings = {"class", "sample id", "a.b", "x; int y", "a\\u0022b", "1st", "größe"})
  void nameIsNoPartOfGeneratedCode(String name) {
    String query =
        ("SELECT (SELECT name FROM regions WHERE sample = \"%1$s\" ORDER BY abs(chrom_start - n) LIMIT 1),"
                + " length('%1$s') FROM (VALUES ('A', 19), ('A', 0)) t(\"%1$s\", n)")
            .formatted(name);

    KnownAnswersTest.assertBothModesGive(query, "g1 %1$d; g3 %1$d".formatted(name.length()));
  }

  /** In t, a is text that was made of a number in some rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(a) FROM (SELECT coalesce(attributes['age'], 0) AS a FROM samples)",
        "SELECT * FROM t ORDER BY a",
        "SELECT a AS b FROM (SELECT * FROM t) u(s, a) ORDER BY 1 DESC",
        "SELECT DISTINCT a FROM t ORDER BY a",
        "SELECT a, count(*) FROM t GROUP BY a ORDER BY a",
        "SELECT rank() OVER (ORDER BY a) FROM t",
        "SELECT rank() OVER w FROM t WINDOW w AS (ORDER BY a DESC)",
        "SELECT rank() OVER (ORDER BY coalesce(attributes['age'], 0)) FROM samples",
        "SELECT min(a) OVER () FROM t",
        "SELECT string_agg(sample, ',' ORDER BY a) FROM t",
        "SELECT greatest(a, '5') FROM t",
        "SELECT 1 FROM t x, t y WHERE x.a < y.a",
        "SELECT 1 FROM t WHERE a >= ALL (SELECT a FROM t)",
        "SELECT max(nullif(a, '')) FROM t",
        "SELECT lag(a) OVER (ORDER BY sample) AS b FROM t ORDER BY b",
        "SELECT (SELECT a FROM t WHERE t.sample = s.sample) AS b FROM samples s ORDER BY b",
        "SELECT (SELECT sample FROM samples ORDER BY t.a LIMIT 1) FROM t",
        "SELECT max(b) FROM t, LATERAL (SELECT a AS b) l",
        "SELECT * FROM t JOIN t u USING (a) ORDER BY a",
        "SELECT a FROM t UNION SELECT sample FROM samples ORDER BY 1",
        "SELECT bases FROM samples UNION ALL SELECT 'all' ORDER BY 1",
        "SELECT max(x) FROM (SELECT 'NA' AS x UNION SELECT * FROM (VALUES 9, 10))",
        "SELECT max(x) FROM (SELECT 9 AS x UNION SELECT 10 UNION SELECT 'NA')",
        "SELECT max(x) FROM (SELECT 'NA' AS x UNION VALUES 9, 10)",
        "SELECT 1 FROM samples ORDER BY coalesce(attributes['age'], 0)"
      })
  void mixedValuesAreNotSorted(String query) {
    Shape shape =
        Shape.of(
            "WITH t AS (SELECT sample, coalesce(attributes['age'], 0) AS a FROM samples) " + query);

    String refusal =
        assertThrows(SeqshardException.class, () -> Answers.PUSHED.plan(shape, new Cancellation()))
            .getMessage();

    assertTrue(refusal.contains("would sort as text"), refusal);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT a FROM t ORDER BY name LIMIT 1 => 10
          SELECT max(a::text), max(try_cast(a AS int)), max(a || 'x') FROM t => NA 30 NAx
          SELECT a FROM t WHERE a <> 'NA' ORDER BY a::int LIMIT 1 => 9
          SELECT DISTINCT count(*) OVER (PARTITION BY a) FROM t => 1
          SELECT (SELECT a FROM t WHERE name = 'g2'), count(DISTINCT a) FROM t => 9 4
          SELECT max(name) FROM (SELECT * FROM t UNION SELECT 'all', 4) => g3
          SELECT bases::text FROM samples UNION ALL SELECT 'all' ORDER BY 1 LIMIT 1 => 10
          SELECT bases FROM samples UNION ALL SELECT 2.5 UNION SELECT NULL ORDER BY 1 LIMIT 1 => 2.5
          """)
  void mixedValuesAreListedAndCast(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(
        "WITH t AS (SELECT name, CASE WHEN score > 0 THEN chrom_end ELSE 'NA' END AS a FROM regions) "
            + query,
        rows);
  }

  /** In v, x is '5' for sample A and 'NA' for B. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT x FROM v WHERE x NOT IN ('NA', '') AND x::int > 1 => 5
          SELECT n FROM (SELECT x::int AS n FROM v WHERE x NOT LIKE 'N%') WHERE n BETWEEN 1.5 AND 9.5 => 5
          SELECT x <> 'NA' AND x::int > 1, x = 'NA' OR x::int > 9 FROM v => false true; true false
          SELECT count(*) FROM v LEFT JOIN regions ON x NOT LIKE 'N%' AND x::int > chrom_start => 4
          SELECT sum(x::int) FILTER (WHERE x <> 'NA'), count(x::int) FILTER (WHERE x = '') FROM v => 5 0
          SELECT (SELECT count(*) FROM regions WHERE chrom_start < t.n) FROM (SELECT sum(x::int) FILTER (WHERE x <> 'NA') AS n, string_agg(x, '') FROM v) t => 3
          SELECT (SELECT x::int FROM v WHERE v.sample = r.sample) FROM regions r WHERE name = 'g1' => 5
          """)
  void guardComesFirst(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(WITH_A_VALUE_THAT_FAILS + query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT * FROM (SELECT chrom_end FROM regions ORDER BY chrom_end LIMIT 3) OFFSET 2 => 10
          WITH t AS (SELECT chrom_end FROM regions ORDER BY chrom_end LIMIT 3) SELECT count(*) FROM (SELECT * FROM t OFFSET 3) => 0
          (SELECT chrom_end FROM regions ORDER BY chrom_end LIMIT 3) OFFSET 2 => 10
          WITH t AS (SELECT name FROM regions ORDER BY chrom_end DESC) SELECT * FROM t WHERE name > 'a' LIMIT 2 => g1; g3
          SELECT string_agg(name, ',') FROM (SELECT name FROM regions ORDER BY chrom_end DESC) => g3,g1,g2
          SELECT (SELECT string_agg(name, ',') FROM (SELECT name FROM regions r WHERE r.sample = s.sample ORDER BY chrom_end DESC)) FROM samples s => g3,g1,g2; null
          SELECT name, row_number() OVER () FROM (SELECT name FROM regions ORDER BY chrom_end DESC) => g1 2; g2 3; g3 1; null 4
          """)
  void innerOrderAndLimitHold(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT coalesce(sample, 'all') AS sample, count(*) FROM regions GROUP BY ROLLUP(sample) HAVING sample IS NULL => all 4
          SELECT sample, max(score) AS score FROM regions GROUP BY sample HAVING count(*) FILTER (WHERE score > 1) > 1 AND score = 3 => A 3.0
          SELECT chrom_end AS score FROM regions GROUP BY chrom_end HAVING count(*) FILTER (WHERE score < 2) > 0 => 10
          SELECT coalesce(track, 'all') AS track FROM regions GROUP BY ROLLUP(track) HAVING grouping(track) = 1 => all
          SELECT chrom_start / 10 AS chrom_start FROM regions GROUP BY chrom_start / 10 HAVING chrom_start / 10 > 1 => 2
          SELECT sum(score) AS score FROM regions GROUP BY sample QUALIFY rank() OVER (ORDER BY sum(score)) = 1 => 6.0
          SELECT -chrom_end AS chrom_end FROM regions QUALIFY row_number() OVER (ORDER BY chrom_end) = 1 => -4
          SELECT -chrom_end AS chrom_end FROM regions ORDER BY row_number() OVER (ORDER BY chrom_end) LIMIT 1 => -4
          WITH g(motif, pam) AS (VALUES ('ACGTA', 'AGG')) SELECT (SELECT count(*) FROM matches m WHERE m.motif = g.motif AND mismatches <= 1 AND pam = 'AGG') FROM g => 1
          SELECT 'x' AS pam FROM matches m WHERE motif = 'ACGTA' AND mismatches <= 1 AND m.pam = 'AGG' => x
          """)
  void aliasHidesNoColumn(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT name, sum(chrom_end) OVER (w ROWS 1 PRECEDING) FROM regions WINDOW w AS (ORDER BY name) => g1 10; g2 19; g3 39; null 34
          SELECT name, sum(chrom_end) OVER v FROM regions WINDOW w AS (PARTITION BY sample), v AS (w ORDER BY name ROWS 1 PRECEDING) => g1 10; g2 19; g3 39; null 4
          SELECT name FROM regions WINDOW w AS (ORDER BY name) ORDER BY sum(chrom_end) OVER (w ROWS 1 PRECEDING) DESC LIMIT 1 => g3
          SELECT count(*) OVER (ORDER BY sample ROWS BETWEEN 2147483647 PRECEDING AND 2147483647 FOLLOWING) FROM samples => 2; 2
          SELECT name, lead(name, 4294967297) OVER (ORDER BY name), lag(name, chrom_start) OVER (ORDER BY name) FROM regions => g1 null g1; g2 null g1; g3 null null; null null null
          """)
  void windowKeepsItsFrame(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT v, sample, x FROM (VALUES 1, 2) v(v), samples FULL JOIN (VALUES 'A', 'Z') h(x) ON x = sample => 1 A A; 1 B null; 1 null Z; 2 A A; 2 B null; 2 null Z
          SELECT v, x FROM (VALUES 1, 2) v(v), samples a JOIN samples b ON a.sample = b.sample RIGHT JOIN (VALUES 'Z') h(x) ON x = a.sample => 1 Z; 2 Z
          SELECT count(*) FROM (VALUES 'B') v(sample), samples NATURAL JOIN (VALUES 'A') h(sample) => 1
          SELECT 'a' || ':' || 1 + 2, 2 * 3 || 'x', 1 + 2 || 'x' || 3 * 4 - 1 => a:3 6x 3x11
          SELECT 'x' || 10 - (2 - 1) || (1 + 2) * 3 || 2 * ((1) + 1) || 2 * (1::bigint + 1) || 2 * ((SELECT 1) + 1) || 8 / (4 / 2) || -(1 + 2) * 2 => x994444-6
          """)
  void operatorsBindAsInPostgres(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  /** All that follows the comma is joined anew for each row before it. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample, tag, x FROM samples s, UNNEST(s.tags) t(tag) RIGHT JOIN (VALUES 'it''s') v(x) ON x = tag => A it's it's; B null it's
          SELECT sample, tag, x FROM samples, UNNEST(tags) t(tag) FULL JOIN (VALUES 'z') v(x) ON x = tag => A it's null; A lung null; A null z; B lung null; B null z
          SELECT sample FROM samples s, UNNEST(s.tags) t(tag) NATURAL JOIN (VALUES 'it''s') v(tag) => A
          SELECT k, n, x FROM (VALUES 1, 20) a(k), LATERAL (SELECT count(*) AS n FROM regions WHERE chrom_start < k) c RIGHT JOIN (VALUES 2, 3) v(x) ON n = x => 1 2 2; 1 null 3; 20 3 3; 20 null 2
          SELECT k, tag FROM (VALUES 1, 2) a(k), samples s CROSS JOIN UNNEST(s.tags) t(tag) RIGHT JOIN (VALUES 'B', 'Z') v(x) ON sample = x => 1 lung; 1 null; 2 lung; 2 null
          SELECT sample, tag, x, y FROM samples s, UNNEST(s.tags) t(tag) RIGHT JOIN (VALUES 'z') v(x) ON x = tag FULL JOIN (VALUES 'y') w(y) ON x = y => A null null y; A null z null; B null null y; B null z null
          SELECT sample, x FROM samples s, (VALUES 1) a(k) RIGHT JOIN (VALUES 'A', 'Z') v(x) ON s.sample = x => A A; null Z
          SELECT sample, tag FROM samples s, UNNEST(s.tags) t(tag) RIGHT JOIN (VALUES 'B', 'Z') v(sample) USING (sample) => B lung; Z null
          SELECT tag, x FROM samples s, UNNEST(s.tags) t(tag) RIGHT JOIN (VALUES 'b', 'z') v(x) ON lower(sample) = x => lung b; null z
          """)
  void commaHidesNoTable(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT r.chrom_end FROM samples n, samples t JOIN regions r USING (sample) WHERE n.sample = 'A' AND t.sample = 'B' => 4
          SELECT * FROM (VALUES 'x') g(name), (VALUES 'a', 'b') a(name) LEFT JOIN (VALUES ('b', 1)) b(name, n) USING (name) => x a null; x b 1
          SELECT count(*) FROM samples s, (VALUES 1) v(k) JOIN regions USING (sample) => 4
          SELECT count(*) FROM matches m JOIN regions g ON inside(m.locus, g.locus) JOIN samples USING (sample) WHERE motif = 'GAATTC' => 4
          SELECT count(*) FROM samples a LEFT JOIN regions b ON a.sample = b.sample AND score > 2 JOIN samples c USING (sample) => 2
          SELECT length(sample) AS sample, count(*) FROM samples JOIN regions USING (sample) GROUP BY length(sample) HAVING count(DISTINCT sample) > 1 => 1 4
          SELECT b.sample FROM samples a LEFT JOIN (SELECT * FROM regions WHERE score > 9) b USING (sample) QUALIFY row_number() OVER (PARTITION BY sample ORDER BY bases) = 1 => null; null
          SELECT count(DISTINCT sample) AS sample FROM samples FULL JOIN regions USING (sample) HAVING count(DISTINCT sample) > 1 => 2
          SELECT score FROM (VALUES 1, 7) v(score) FULL JOIN regions USING (score) => 1.0; 2.0; 3.0; 7.0; null
          SELECT score, count(*) FROM (VALUES 1, 7) v(score) FULL JOIN regions USING (score) GROUP BY score HAVING score > 2 ORDER BY score => 3.0 1; 7.0 1
          SELECT * FROM (VALUES 'a', 'B') v(x) JOIN (VALUES 'a', 'B') w(x) USING (x) ORDER BY upper(x) LIMIT 1 => a
          """)
  void usingTakesTheRightColumn(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  /** Each lies beside a mistake that {@link RefusalTest} has. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT coalesce(attributes['site'], 0) FROM samples => 0; Oslo
          SELECT count(*) FROM (SELECT * FROM matches WHERE motif = 'GAATTC' EXCEPT SELECT * FROM matches WHERE motif = 'GAATTC' AND strand = '+') => 1
          SELECT count(*) FROM matches m WHERE motif = 'GAATTC' AND EXISTS (SELECT 1 FROM regions WHERE name = 'g1' AND inside(m.locus, locus, 'same')) => 1
          SELECT DISTINCT (SELECT count(*) FROM samples b WHERE b.sample = g.sample AND b.sample <> p.sample) FROM regions g JOIN regions p ON near(g.locus, p.locus, 5) => 0
          SELECT sum((SELECT count(*) FROM samples WHERE a.sample < b.sample)) FROM regions a JOIN regions b ON overlapping(a.locus, b.locus) => 0
          SELECT count(*) FROM regions a JOIN regions b ON a.locus = b.locus WHERE NOT EXISTS (SELECT count(*) FROM samples WHERE a.sample <> b.sample HAVING count(*) > 0) => 4
          SELECT sum((SELECT count(*) FROM samples WHERE a.sample = 'A' AND b.sample = 'B')) FROM regions a JOIN regions b ON inside(a.locus, b.locus) => 0
          SELECT count(*) FROM samples WHERE bases NOT IN (SELECT (SELECT max(n) FROM (SELECT DISTINCT chrom_start AS n FROM regions WHERE a.sample < b.sample)) FROM regions a JOIN regions b ON near(a.locus, b.locus, 2)) => 0
          """)
  void harmlessQueryIsNotRefused(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  /** The search is exact, and no LIMIT is a test of its mismatches. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT (SELECT locus FROM matches m WHERE m.sample = s.sample AND motif = 'ACGTA' ORDER BY mismatches LIMIT 1) FROM samples s => c:13-17; null
          SELECT coalesce((SELECT mismatches FROM matches m WHERE m.sample = s.sample AND motif = 'ACGTA' LIMIT 1), -1) FROM samples s => -1; 0
          SELECT s.sample, b.strand FROM samples s, LATERAL (SELECT * FROM matches m WHERE m.sample = s.sample AND motif = 'GAATTC' ORDER BY mismatches, strand LIMIT 1 OFFSET 1) b => A -
          SELECT strand FROM matches WHERE motif = 'GAATTC' QUALIFY row_number() OVER (PARTITION BY sample ORDER BY mismatches, strand) = 1 => +
          """)
  void subQueryTakesTheBestHit(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT name FROM regions QUALIFY rank() OVER (ORDER BY chrom_end) IN (2, 4) => g2; g3
          SELECT sample, lag(sample) OVER (ORDER BY sample) NOT IN ('x', 'y') FROM samples => A null; B true
          SELECT sum(CASE WHEN name IN ('g1', 'g3') THEN 1 END) OVER () IN (2, 5) FROM regions WHERE sample = 'A' => true; true; true
          SELECT CASE WHEN r IN (1, 3) THEN 'top' END FROM (SELECT rank() OVER (ORDER BY sample) AS r FROM samples) => null; top
          """)
  void windowIsSoughtInAList(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  /** NaN is above Infinity, and equals itself. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT min(score / 0), max(-score / 0), min((score - 1) / 0), max((score - 1) / 0), count(DISTINCT score) FROM regions => Infinity -Infinity Infinity NaN 3
          SELECT (SELECT chrom_end / 0.0 FROM regions WHERE name = 'g1') => Infinity
          SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY -1 / (score - 1)) FROM regions => -Infinity
          SELECT round(x, 2), x::decimal(5, 2), x % 2 FROM (SELECT score / 0 AS x FROM regions WHERE name = 'g1') => Infinity Infinity NaN
          SELECT x > 5, NOT (x > 5), x = x + 1, x BETWEEN 1.5 AND 9.5, greatest(x, 1), greatest(1, x), least(x, 1) FROM (SELECT (score - 1) / 0 AS x FROM regions WHERE name = 'g1') => true false true false NaN NaN 1.0
          SELECT name, rank() OVER (ORDER BY (score - 1) / 0) FROM regions => g1 3; g2 1; g3 1; null 4
          SELECT name FROM regions ORDER BY (score - 1) / 0 OFFSET 2 => g1; null
          SELECT name FROM regions ORDER BY (score - 1) / 0 DESC NULLS LAST LIMIT 1 => g1
          SELECT string_agg(name, '' ORDER BY 1 / (2 - score)) FROM regions => g3g1g2
          """)
  void doublesHaveOneOrder(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT length('a🧬b'), left('🧬b', 1), right('a🧬', 1), substring('🧬b' FROM 2), position('b' IN '🧬b'), '🧬b'::varchar(1) => 3 🧬 🧬 b 2 🧬
          SELECT left(sample, bases), substr('abc', 0, 2), split_part('a,b', ',', contigs), trim('ab' FROM 'abcab') FROM samples => A a a c; B a a c
          SELECT 7.5 % 2, 0.3 % 0.1, mod(-7, 3), NULL % 2, abs(NULL), round(1.5, 100000000), round(25, -1) => 1.5 0.0 -1 null null 1.5 30
          SELECT position('G' IN ('ACGT')), position('[' IN ('ACGT')) => 3 0
          SELECT (SELECT max(r.score) FROM samples WHERE sample = 'A') FROM regions r => 3.0
          SELECT DISTINCT coalesce(a.n, b.n) FROM (SELECT count(*) AS n FROM samples) a FULL JOIN (SELECT count(*) AS n FROM samples) b ON a.n < b.n => 2
          SELECT log10(bases * 100) = 3, -log10(0.01) = 2, floor(log10(1000000)) FROM samples WHERE sample = 'B' => true true 6.0
          SELECT log2(536870912) = 29, log2(0.125) = -3, log2(bases - 10) FROM samples WHERE sample = 'B' => true true null
          """)
  void functionsHoldAtTheEdges(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample FROM regions r GROUP BY sample HAVING count(*) > (SELECT count(*) FROM matches m WHERE m.sample = r.sample AND motif = 'GAATTC') AND count(*) > (SELECT contigs FROM samples s WHERE s.sample = r.sample) => A
          SELECT nullif((SELECT count(*) FROM regions r WHERE r.sample = s.sample AND EXISTS (SELECT 1 FROM regions q WHERE q.sample = s.sample AND q.name = r.name)), 0) FROM samples s => 3; null
          SELECT DISTINCT x FROM (SELECT 'A' AS x FROM samples WHERE contigs IN (SELECT 1) INTERSECT SELECT sample FROM samples WHERE EXISTS (SELECT 1 FROM regions)) => A
          SELECT count(*) FROM samples a NATURAL JOIN samples b => 2
          SELECT count(*), count(b.track) FROM regions a NATURAL LEFT JOIN regions b => 4 0
          SELECT count(*) FROM samples WHERE (sample, tags, tracks, contigs, bases, version, attributes) IN (SELECT sample, tracks, tracks, contigs, bases, version, attributes FROM samples) => 0
          SELECT count(*) FROM regions GROUP BY score > 1 HAVING score > 1 => 2
          SELECT l.r FROM samples s LEFT JOIN LATERAL (SELECT mismatches, revcomp(sequence) AS r FROM matches m WHERE m.sample = s.sample AND motif = 'ACGTA') l ON true WHERE mismatches <= 1 => CACGT; TACGT
          SELECT (SELECT avg(ln(1 + mismatches)) FROM matches m WHERE m.sample = s.sample AND motif = 'GAATTC') FROM samples s => 0.0; null
          SELECT count(*) FROM matches m WHERE EXISTS (SELECT 1 FROM (VALUES 'TACGT') v(q) WHERE m.motif = revcomp(q)) => 1
          SELECT contigs FROM (VALUES 1, NULL) t(y) JOIN samples ON y = contigs WHERE greatest(2, contigs) > 1.5 => 1; 1
          SELECT count(*) FILTER (WHERE NOT (v >= 0.5 OR v >= v) OR NOT (v = 0.5 AND v IS NOT NULL)) FROM (SELECT score AS v FROM regions LIMIT 5) => 4
          SELECT rank() OVER (ORDER BY 1), count(*) FROM samples => 1 2
          SELECT row_number() OVER (ORDER BY (SELECT NULL)) FROM samples => 1; 2
          SELECT max(k) OVER () FROM (SELECT NULL::text AS k FROM samples) => null; null
          SELECT k, count(*), max(k) FROM (SELECT NULL AS k FROM samples) GROUP BY k ORDER BY k => null 2 null
          SELECT sample, min(sample) OVER (PARTITION BY sample) FROM samples GROUP BY ROLLUP(sample) => A A; B B; null null
          SELECT DISTINCT rank() OVER (ORDER BY contigs) FROM samples ORDER BY 1 => 1
          SELECT DISTINCT max(score) OVER (PARTITION BY sample) AS best FROM regions ORDER BY best LIMIT 1 => 3.0
          SELECT DISTINCT count(*) FILTER (WHERE strand = '+') AS n FROM regions GROUP BY sample ORDER BY n DESC LIMIT 1 => 2
          SELECT count(*) FROM (SELECT DISTINCT chrom FROM regions WHERE '+' IS NOT DISTINCT FROM nullif(strand, strand)) => 0
          SELECT sample FROM regions GROUP BY sample HAVING sample IN (SELECT sample FROM (SELECT sample, rank() OVER (ORDER BY sample) AS r FROM samples) WHERE r < 2) => A
          SELECT sample FROM regions r GROUP BY sample HAVING EXISTS (SELECT 1 FROM samples s WHERE s.contigs * 2 < count(r.chrom)) => A
          SELECT sample FROM samples ORDER BY tags, sample LIMIT 1 => B
          SELECT count(*) FROM regions r WHERE score < ANY (SELECT r.score FROM matches a FULL JOIN matches b ON a.chrom_start = b.mismatches WHERE a.motif = 'ACGT' AND b.motif = 'ACGT' AND b.mismatches <= 1 AND r.chrom IS NULL) => 0
          SELECT sample FROM samples s WHERE EXISTS (SELECT 1 FROM regions r GROUP BY r.sample HAVING r.sample = s.sample AND count(*) > contigs) => A
          SELECT (SELECT bases + count(*) FROM regions r WHERE r.sample = s.sample) FROM samples s => 11; 33
          SELECT count(*) FROM matches m, samples s, regions r WHERE m.sample = s.sample AND r.name = 'g1' AND ((motif = 'ACGTA' AND bases = 30) OR (motif = 'GAATTC' AND r.score = 1)) => 3
          SELECT sum(score) AS score FROM regions GROUP BY sample QUALIFY rank() OVER (ORDER BY score) = 1 => 6.0
          WITH h AS (SELECT motif, string_agg(strand, '' ORDER BY strand) AS s FROM matches GROUP BY motif) SELECT s FROM h WHERE motif = 'GAATTC' UNION ALL SELECT s FROM h WHERE motif = 'ACGTA' => +; +-
          SELECT (SELECT count(*) FROM regions r JOIN matches m ON r.score = m.mismatches::float WHERE motif = 'ACGTA' AND mismatches <= 1 AND m.chrom_start < s.bases) FROM (SELECT * FROM samples LIMIT 2) s => 0; 1
          SELECT tags[contigs], round('3.55', 1) FROM samples WHERE sample = 'A' => lung 3.6
          SELECT sum(NULL), avg(k), stddev(k) FROM (SELECT NULL AS k FROM samples) => null null null
          SELECT lag(coalesce(sample, 'all'), 1, 'x') OVER (ORDER BY sample DESC), lag(count(sample), 1, 0) OVER (ORDER BY sample DESC) FROM samples GROUP BY ROLLUP(sample) => B 1; all 2; x 0
          SELECT string_agg(name, '' ORDER BY chrom_end || name), count(DISTINCT sample) FROM regions => g1g3g2 2
          SELECT count(*) FROM regions WHERE chrom_start / nullif(5, 0) = chrom_start / nullif(5, 0) => 4
          SELECT count(*) FROM regions WHERE -nullif(5, 0) * chrom_end >= -nullif(5, 0) * chrom_end => 4
          SELECT var_pop(DISTINCT chrom_start), stddev_pop(DISTINCT chrom_end) FROM regions WHERE sample = 'B' GROUP BY sample, ROLLUP(track) => 0.0 0.0; 0.0 0.0
          SELECT sample, sample || 'x' FROM samples GROUP BY sample || 'x', ROLLUP(sample) ORDER BY 2, 1 LIMIT 2 => A Ax; null Ax
          SELECT sum((score > 1)::int), count(CAST(score > 1 AS BIGINT)), true::int FROM regions => 2 3 1
          SELECT count(*) FILTER (WHERE NOT ((CASE WHEN concat(name, 'a') = nullif('x', 'x') THEN chrom END >= nullif('A', 'x') OR score > 1) AND chrom_end > 4)) FROM regions => 1
          SELECT lead(length(sample), 1, nullif(bases, 0)) OVER (ORDER BY sample), lag(bases::float, 1, nullif(length(sample), 0)) OVER (ORDER BY sample) FROM samples => 1 1.0; 10 30.0
          SELECT covered_bases(CASE WHEN name = 'g1' THEN locus END), count(nullif(locus, locus)), count(coalesce(locus, NULL)), count(CASE WHEN score > 1 THEN NULL ELSE nearest(locus, 'gene') END) FROM regions => 10 0 4 2
          """)
  void validQueryIsPlanned(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT pi FROM (SELECT bases AS pi FROM samples) WHERE pi > 10 => 30
          SELECT -bases AS pi FROM samples ORDER BY pi DESC LIMIT 1 => -10
          SELECT count(unknown), sum(Unknown) FROM (SELECT bases AS unknown FROM samples) => 2 40
          SELECT NOT unknown, unknown IS UNKNOWN, unknown IS NOT UNKNOWN FROM (VALUES true) t(unknown) => false false true
          """)
  void columnIsNotTakenForAConstant(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT * FROM ((SELECT sample FROM samples) UNION (SELECT 'a') ORDER BY 1 DESC LIMIT 2) t => B; a
          SELECT * FROM ((SELECT bases FROM samples ORDER BY 1) LIMIT 1) => 10
          SELECT * FROM ((SELECT ')' AS x) UNION ALL SELECT '(' ORDER BY x OFFSET 1) a, (((VALUES 1) UNION (VALUES 2)) ORDER BY 1 LIMIT 1) b => ) 1
          SELECT n FROM samples s, LATERAL ((SELECT s.bases AS n) UNION (SELECT 20) ORDER BY n LIMIT 1) WHERE contigs = 1 => 10; 20
          SELECT DISTINCT g.name FROM regions p, LATERAL ((SELECT name FROM regions WHERE sample = p.sample) ORDER BY chrom_start DESC LIMIT 1) g => g3; null
          SELECT * FROM ((( SELECT sample FROM samples)) ORDER BY bases LIMIT 1) => B
          """)
  void queryThatStartsWithAParenthesisTakesOrderAndLimit(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample FROM samples t WHERE EXISTS (SELECT 1 FROM regions t WHERE chrom_end >= bases * 1 AND t.sample = 'A' AND chrom_end < 11) => B
          SELECT t.sample, (SELECT t.name FROM regions t WHERE t.chrom_end <= bases ORDER BY t.chrom_end DESC LIMIT 1) FROM samples t => A g3; B g1
          SELECT (SELECT count(*) FROM regions t JOIN samples s ON s.sample = t.sample AND t.chrom_end < n) FROM (VALUES 5, 10) t(n) => 1; 2
          SELECT (SELECT max(bases + n) FROM samples) FROM (VALUES 1) samples(n) => 31
          SELECT (SELECT (SELECT t.c + b + a FROM (VALUES 100) t(c)) + t.b FROM (VALUES 10) t(b)) + t.a FROM (VALUES 1) t(a) => 122
          SELECT m FROM (VALUES 1) t(n), LATERAL (SELECT n + t.bases AS m FROM samples t) => 11; 31
          SELECT (WITH w AS (SELECT t.bases AS b) SELECT t.bases + n FROM samples t, w ORDER BY t.bases DESC LIMIT 1) FROM (VALUES (1, 0)) t(n, bases) => 31
          SELECT (SELECT t.x + y + n FROM (SELECT t.x * 2 AS x) t, LATERAL (SELECT t.x * 100 AS y) u) FROM (VALUES (1, 7)) t(n, x) => 1415
          SELECT (SELECT y + n FROM (VALUES 9) t(x), (SELECT t.x AS y) u) FROM (VALUES (1, 7)) t(n, x) => 8
          SELECT (SELECT count(*) + n FROM samples t, UNNEST(t.tags) u) FROM (SELECT 10 AS n, tags FROM samples) t => 13; 13
          SELECT (SELECT count(y) FROM (VALUES 9) u(y) JOIN regions t ON y <= chrom_end) FROM (VALUES 99) t(y) => 3
          """)
  void innerTableHidesNoOuterColumn(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT *, bases FROM (SELECT sample, bases FROM samples) ORDER BY bases LIMIT 1 => B 10 10
          SELECT bases, s.bases FROM samples s ORDER BY bases DESC LIMIT 1 => 30 30
          SELECT DISTINCT bases, bases FROM samples ORDER BY bases LIMIT 1 => 10 10
          SELECT bases, bases FROM samples ORDER BY -bases LIMIT 1 => 30 30
          SELECT count(*) AS n, count(*) AS n FROM regions GROUP BY sample HAVING n > 0 ORDER BY n LIMIT 1 => 1 1
          SELECT *, k FROM (VALUES 1) a(k) FULL JOIN (VALUES 2) b(k) USING (k) ORDER BY k DESC LIMIT 1 => 2 2
          """)
  void nameThatIsRepeatedForOneValueIsNotAmbiguous(String query, String rows) {
    KnownAnswersTest.assertBothModesGive(query, rows);
  }
}
