package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.tools.reference.Reference;

/** A mistake is an error that says what and where, and never an empty answer. */
class RefusalTest {
  private static final Reference REFERENCE = new Reference(new TinyCohort(1).samples());

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT smple FROM samples => column 8: There is no column "smple". Did you mean "sample"?
          SELECT * FROM matchs => Did you mean "matches"?
          SELECT insid(locus, 'gene') FROM regions => Did you mean "inside"?
          SELECT * FROM matches WHERE motif = "ACGT" => Text takes single quotes
          SELECT FROM samples => column 8: The syntax goes wrong at "FROM"
          SELECT 'open => column 8: This quote is never closed
          SELECT near(locus, 'gene') FROM regions => Write near(locus, 'track', bases)
          SELECT inside(locus, 'gene', 'both') FROM regions => Only 'same' or 'opposite'
          SELECT upper(locus) FROM regions => does not take a locus
          SELECT * FROM samples WHERE sample = 1 => compares text with a number
          SELECT * FROM samples WHERE bases IN ('1') => not of its column's type
          SELECT * FROM matches => must name its motifs
          SELECT * FROM matches WHERE motif = 'ACGT' OR strand = '+' => must name its motifs
          SELECT * FROM matches WHERE motif = 'ACXT' => has "X" as letter 3
          SELECT * FROM matches WHERE motif = '' => has 0 letters
          SELECT * FROM matches WHERE motif = 'A' AND mismatches <= 11 => must bound them at 10
          SELECT * FROM matches WHERE motif = 'A' AND mismatches <> 1 => must bound them at 10
          SELECT * FROM (SELECT * FROM matches WHERE motif = 'A' LIMIT 5) WHERE mismatches <= 2 => must bound them at 10
          SELECT count(*) FILTER (WHERE mismatches <= 2) FROM matches WHERE motif = 'ACGT' => beside the motif, in its WHERE or ON
          SELECT CASE mismatches WHEN 0 THEN 'exact' END FROM matches WHERE motif = 'ACGT' => beside the motif
          SELECT 5 - mismatches IN (4, 5) FROM matches WHERE motif = 'ACGT' => beside the motif
          SELECT sample FROM matches WHERE motif = 'ACGT' GROUP BY sample HAVING min(mismatches) > 0 => beside the motif
          SELECT * FROM (SELECT max(mismatches) OVER () AS worst FROM matches WHERE motif = 'ACGT') WHERE worst BETWEEN 1 AND 2 => beside the motif
          SELECT contigs IN (SELECT mismatches FROM matches WHERE motif = 'ACGT') FROM samples => beside the motif
          WITH h AS (SELECT * FROM matches WHERE motif = 'ACGT') SELECT count(*) FROM h UNION ALL SELECT count(*) FROM h WHERE mismatches <= 1 => in the WITH, beside the motif
          WITH h AS (SELECT * FROM matches WHERE motif = 'ACGT') SELECT count(*) FROM h WHERE sample IN (SELECT sample FROM h WHERE mismatches = 1) => in the WITH
          WITH h AS (SELECT * FROM matches WHERE motif = 'ACGT') SELECT count(*) FROM h a JOIN h b ON near(a.locus, b.locus, 9) AND b.mismatches <= 1 => in the WITH
          SELECT 1 FROM regions t JOIN regions n ON overlapping(t.locus, n.locus) WHERE t.sample = 'S1' AND n.sample = 'S2' => A locus belongs to its sample
          SELECT 1 FROM regions t WHERE sample = 'S1' AND NOT EXISTS (SELECT 1 FROM regions n WHERE n.sample LIKE '%2' AND near(t.locus, n.locus, 5)) => different samples
          SELECT 1 FROM regions t, regions n WHERE tagged(t.sample, 'lung') AND NOT tagged(n.sample, 'lung') AND n.locus = nearest(t.locus, 'gene') => different samples
          SELECT distance(t.locus, n.locus) FROM regions t JOIN samples s USING (sample), regions n WHERE s.attributes['site'] = 'Oslo' AND n.sample = 'S0' => different samples
          SELECT 1 FROM regions WHERE sample = 'S1' AND locus NOT IN (SELECT locus FROM regions WHERE sample = 'S2') => different samples
          SELECT locus FROM regions WHERE sample = 'S1' EXCEPT SELECT locus FROM regions WHERE sample = 'S2' => different samples
          SELECT 1 FROM regions a JOIN regions b ON a.sample < b.sample AND inside(a.locus, b.locus) => different samples
          SELECT 1 FROM regions a JOIN regions b ON inside(a.locus, b.locus) WHERE a.chrom = 'chr1' AND b.chrom = 'chr2' => different chroms
          SELECT sample FROM regions GROUP BY ROLLUP(sample, sample) => repeats a key
          SELECT sample FROM regions r GROUP BY ROLLUP((r.sample, strand), 1) => repeats a key
          SELECT sample FROM regions JOIN samples a USING (sample), samples b => Put its table's name
          SELECT 1 FROM regions JOIN samples USING (sample) WHERE sample = 's1' => Did you mean "S1"?
          SELECT * FROM matches WHERE motif = 'A' AND (pam = 'NGG' OR pam = 'NAG') => takes one pam
          SELECT * FROM samples WHERE 1 = 0 AND tagged(sample, 'lng') => column 54: Version 1 has no tag "lng". Did you mean "lung"?
          SELECT 1 FROM (SELECT sample, inside(locus, 'pek') FROM regions) LIMIT 0 => Did you mean "peak"?
          SELECT 1 FROM (SELECT sample AS s FROM regions) WHERE s NOT IN ('S1', 's2') => Did you mean "S2"?
          SELECT 1 FROM samples WHERE EXISTS (SELECT 1 FROM regions WHERE CASE track WHEN 'genes' THEN TRUE END) => Did you mean "gene"?
          SELECT 1 FROM samples WHERE EXISTS (SELECT inside(locus, 'pek') FROM regions) => Did you mean "peak"?
          SELECT 1 FROM samples s WHERE NOT EXISTS (SELECT 1 FROM regions WHERE s.sample = 's2') => Did you mean "S2"?
          SELECT system_user => There is no column "system_user"
          SELECT rand() => There is no function "rand"
          DELETE FROM samples => Only SELECT
          SELECT 1; SELECT 2 => one statement at a time
          SELECT * FROM samples WHERE sample = ? => takes no parameters
          SELECT locus FROM regions UNION SELECT sample FROM samples => mixes loci with other values
          SELECT ln(bases - bases) FROM samples => logarithm of zero
          SELECT count(DISTINCT name) OVER () FROM regions => DISTINCT does not work with OVER
          SELECT count(*) OVER (ORDER BY chrom_start DESC RANGE 20 PRECEDING) FROM regions => needs an ascending key
          SELECT count(*) OVER (ORDER BY score RANGE 1 PRECEDING) FROM regions => cannot be NULL
          SELECT count(*) OVER (ORDER BY strand RANGE UNBOUNDED PRECEDING EXCLUDE TIES) FROM regions => EXCLUDE is not supported
          SELECT 1 FROM regions WHERE (name, strand) NOT IN (SELECT name, strand FROM regions) => Use EXISTS or NOT EXISTS
          SELECT first_value(name) OVER (ORDER BY score ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING) FROM regions => Use lag or lead
          SELECT stddev(chrom_start) OVER () FROM regions => does not work with OVER
          SELECT var_pop(score) OVER (PARTITION BY sample) FROM regions => does not work with OVER
          SELECT lead(score, 1, 0) OVER (ORDER BY chrom_start) FROM regions => take no default
          SELECT lag(name, 1, '') OVER (ORDER BY chrom_start) IS NULL FROM regions => take no default
          SELECT 1 / 0 => divides by zero
          SELECT bases * 9223372036854775807 FROM samples => too large for its type
          SELECT sum(x) FROM (VALUES 9223372036854775807, 1) AS t(x) => too large for its type
          SELECT sum(x) OVER () FROM (VALUES 9223372036854775807, 1) AS t(x) => too large for its type
          SELECT sum(4611686018427387904) FROM regions => too large for its type
          SELECT CAST(sample AS INTEGER) FROM samples => samples.sample has the value "S0", which is not an INTEGER
          SELECT s.attributes['site']::float FROM samples s => s.attributes['site'] has the value "Kraków", which is not a number
          SELECT CAST(bases * 1000000 AS INTEGER) FROM samples => samples.bases * 1000000 has the value "3000000000"
          SELECT string_agg(name, '' ORDER BY name) FILTER (WHERE score > 1) FROM regions => not both
          SELECT median(name) FROM regions => Write median(number)
          SELECT median(score) OVER () FROM regions => median does not work with OVER
          SELECT percentile_cont(90) WITHIN GROUP (ORDER BY score) FROM regions => a fraction from 0 to 1
          SELECT percentile_cont(score, 90) FROM regions => a fraction from 0 to 1
          SELECT percentile_cont(0.5) FROM regions => WITHIN GROUP
          SELECT sum(score) WITHIN GROUP (ORDER BY score) FROM regions => Only percentile_cont
          SELECT revcomp(name) FROM regions WHERE name = 'G1' => has "1" as letter 2
          SELECT (SELECT sample FROM samples) => gave several rows
          SELECT (SELECT name FROM regions r WHERE r.sample = s.sample) FROM samples s => gave several rows
          SELECT last_value(chrom) OVER (ORDER BY score ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING) FROM regions => Use lag or lead
          SELECT count(DISTINCT (name, chrom)) FROM regions => one by one
          SELECT count(*) OVER (PARTITION BY (sample, chrom)) FROM regions => one by one
          SELECT 1 FROM regions WHERE (name, chrom) <> ('G1', 'chr1') => one by one
          SELECT sample FROM samples a FULL JOIN samples b USING (sample) JOIN samples c USING (sample) => cannot be chained
          SELECT (SELECT (SELECT 1 FROM samples s WHERE s.sample = r.sample) FROM regions r GROUP BY ROLLUP(r.sample)) => Put the ROLLUP in a WITH
          SELECT 1 FROM samples a LEFT JOIN samples b ON a.bases IN (SELECT chrom_end FROM regions r WHERE r.sample = b.sample) => only one of its sides
          SELECT bases::(1) FROM samples => column 13: A type must follow
          SELECT count(*) FROM regions GROUP BY chrom_start // 1000 => There is no "//"
          SELECT count(*) FROM regions GROUP BY chrom QUALIFY rank() OVER (ORDER BY track) = 1 => is not being grouped
          SELECT sample, count(*) FROM matchs WHERE pam = 'NGG' GROUP BY sample => Did you mean "matches"?
          SELECT sample, count(*) FROM (SELECT smple FROM samples) GROUP BY sample => Did you mean "sample"?
          SELECT 1 FROM regions GROUP BY sample HAVING EXISTS (SELECT 1 FROM samples WHERE bases < max(score)) => only columns of an outer query
          SELECT abs(-2147483647 - 1) => too large for its type
          SELECT -(-2147483647 - 1) => too large for its type
          SELECT (-9223372036854775807 - 1) / -1 => too large for its type
          SELECT a, b FROM samples, UNNEST(tags, tracks) t(a, b) => UNNEST takes one list
          SELECT 1 FROM samples WHERE bases > ALL (SELECT attributes['age'] FROM samples) => compares a number with text
          SELECT 1 FROM samples WHERE (bases, sample) = ('30', 'S1') => compares a number with text
          SELECT 1 FROM (SELECT attributes['age'] AS age FROM samples) JOIN (VALUES 31) v(age) USING (age) => compares text with a number
          SELECT stddev(attributes['age']) FROM samples => text where a number is needed
          SELECT ('1' || '2') + 1 => text where a number is needed
          SELECT (SELECT max(score) FROM samples) FROM regions => only columns of an outer query
          SELECT count(*) OVER (ORDER BY bases / 0.0 RANGE 1 PRECEDING) FROM samples => needs finite keys
          SELECT 1 FROM (VALUES ('ACGT', 'NGG')) g(motif, pam) JOIN matches m ON m.motif = g.motif AND pam = 'NGG' => or the PAM of another
          SELECT sample FROM matches WHERE motif = 'ACGT' GROUP BY sample HAVING count(DISTINCT mismatches) > 1 => beside the motif
          SELECT 1 FROM samples a CROSS JOIN samples b JOIN regions USING (sample) => Several tables on one side
          SELECT * FROM ((SELECT sample FROM samples) UNION (SELECT  'a') LIMIT 2) t WHERE nope => column 82
          SELECT * FROM ((SELECT nope FROM samples) UNION (SELECT 'a') LIMIT 2) t => column 24
          SELECT score ISNULL FROM regions => column 14: Write IS NULL
          SELECT sample, (SELECT r.score) FROM regions r GROUP BY sample => r.score, which is no key of the outer GROUP BY
          SELECT count(*) FROM regions WHERE chrom::int IS NOT NULL => which is not an INTEGER
          SELECT count(CAST(chrom AS INTEGER)) FROM regions => which is not an INTEGER
          SELECT (SELECT count(*) FROM matches m WHERE m.motif = g.motif AND pam = g.pam) FROM (VALUES ('ACGT', 'NGG')) g(motif, pam) => takes one pam
          SELECT * FROM ((SELECT sample FROM samples LIMIT 2) ORDER BY 1) t => SELECT * FROM
          SELECT (SELECT count(*) FROM regions g WHERE overlapping(a.locus, g.locus) AND overlapping(a.locus, b.locus)) FROM regions a, regions b WHERE a.sample = 'S1' AND b.sample = 'S2' => different samples
          SELECT (SELECT count(*) FROM samples WHERE overlapping(a.locus, b.locus)) FROM regions a JOIN regions c ON overlapping(a.locus, c.locus), regions b WHERE a.sample <> b.sample => different samples
          SELECT contigs AS bases, bases FROM samples ORDER BY bases => ambiguous
          SELECT t.bases FROM regions t => no column "bases"
          SELECT 1 FROM regions a JOIN regions b ON inside(a.locus, b.locus) OR a.name = b.name JOIN samples s USING (sample) => Several tables on one side
          SELECT 1 FROM regions a JOIN regions b ON distance(a.locus, 'gene') = distance(b.locus, 'gene') JOIN samples s USING (sample) => Several tables on one side
          SELECT 1 FROM regions a JOIN regions b ON coalesce(distance(a.locus, b.locus), 0) < 9 JOIN samples s USING (sample) => Several tables on one side
          SELECT 1 FROM regions a JOIN regions b ON overlap_length(a.locus, b.locus) >= 0 JOIN samples s USING (sample) => Several tables on one side
          SELECT 1 FROM regions a JOIN regions b ON a.name = b.name JOIN samples s USING (sample) WHERE a.sample = s.sample => Several tables on one side
          SELECT 1 FROM samples a JOIN samples b ON a.sample < b.sample JOIN regions USING (sample) => Several tables on one side
          SELECT 1 FROM samples s, UNNEST(s.tags) t(tag) NATURAL JOIN regions => A table before the comma
          SELECT 1 FROM regions r WHERE EXISTS (SELECT 1 FROM (SELECT locus FROM regions) WHERE inside(r.locus, locus, 'same')) => beside one named strand
          SELECT (SELECT max(nearest_name(locus, 'gene', 'same')) FROM (SELECT locus FROM regions)) FROM regions => beside one named strand
          SELECT attributes['age'] FROM samples INTERSECT SELECT score FROM regions => compares text with a number
          SELECT 1 FROM (SELECT sample, bases FROM samples EXCEPT SELECT sample, name FROM regions) => compares a number with text
          SELECT max(coalesce(attributes['age'], 0)) FROM samples => would sort as text
          SELECT coalesce(attributes['age'], 0) AS age FROM samples ORDER BY age DESC => would sort as text
          SELECT greatest(attributes['age'], 0) FROM samples => compares text with a number
          SELECT sample, mismatches FROM matches WHERE motif = 'ACGT' INTERSECT SELECT sample, 1 FROM samples => beside the motif
          SELECT 1 FROM matches WHERE motif = 'ACGT' QUALIFY rank() OVER (ORDER BY mismatches) > 1 => beside the motif
          SELECT 1 FROM regions a JOIN samples s ON s.sample = a.sample JOIN samples t ON s.sample <> t.sample JOIN regions b ON b.sample = t.sample WHERE overlapping(a.locus, b.locus) => different samples
          SELECT (SELECT count(*) FROM regions b WHERE b.sample = 'S2' AND overlapping(a.locus, b.locus)) FROM (SELECT * FROM regions WHERE sample = 'S1' LIMIT 3) a => different samples
          SELECT NOT EXISTS (SELECT 1 FROM regions b WHERE b.sample <> a.sample AND overlapping(a.locus, b.locus)) FROM (SELECT * FROM regions LIMIT 3) a => different samples
          SELECT overlapping(a.locus, b.locus) FROM regions a JOIN regions b ON a.chrom <> b.chrom => different chroms
          SELECT (SELECT max(n) FROM regions g, (samples t CROSS JOIN LATERAL (SELECT chrom_end AS n) x)) FROM regions => without parentheses
          SELECT (SELECT max(n) FROM samples s, (LATERAL (SELECT s.bases AS n) x CROSS JOIN samples t)) FROM samples s => without parentheses
          SELECT n FROM (SELECT sample FROM samples) s JOIN (regions t JOIN regions r ON r.sample = t.sample CROSS JOIN LATERAL (SELECT r.chrom AS n) x) ON s.sample = t.sample => without parentheses
          SELECT (SELECT max(tag) FROM samples s, (regions r CROSS JOIN UNNEST(s.tags) x(tag))) FROM samples s => without parentheses
          """)
  void mistakeIsExplained(String query, String explanation) {
    for (Sql sql : List.of(Answers.PUSHED, Answers.UNPUSHED)) {
      SeqshardException error = refusal(sql, query);
      assertEquals(400, error.code().httpStatus());
      assertTrue(error.getMessage().contains(explanation), error.getMessage());
    }
  }

  @Test
  @ExpectedToFail
  void castThatASubQuerySelectsIsMadeForANullTest() {
    mistakeIsExplained(
        "SELECT count(*) FROM (SELECT chrom::int AS n FROM regions) r WHERE n IS NOT NULL",
        "which is not an INTEGER");
  }

  @Test
  void errorPointsAtTheQueryAsTypedAndNotAtItsShape() {
    String query =
        "-- 'census\r\nSELECT *   FROM matches /* it's\n\n*/\tWHERE motif IN ('ACGT',\n 'GG''A') AND chrom = 'é' AND strnd = '+'";

    assertEquals(Map.of("line", 5L, "column", 31), refusal(Answers.PUSHED, query).details());
  }

  /** Each window adds locals to one generated method, whose compiler needs their square. */
  @Test
  void queryThatWouldFillTheHeapWhileItIsCompiledIsRefused() {
    String windows =
        IntStream.range(0, 700)
            .mapToObj("sum(score) OVER (ORDER BY chrom_end + %d)"::formatted)
            .collect(Collectors.joining(", "));

    String message = refusal(Answers.PUSHED, "SELECT " + windows + " FROM regions").getMessage();

    assertTrue(message.startsWith("Compiling so long a query"), message);
  }

  @Test
  void constantThatFailsIsTheUsersMistakeEachTime() {
    for (int run = 0; run < 2; run++) {
      assertEquals(ErrorCode.BAD_QUERY, refusal(Answers.PUSHED, "SELECT 2 / 0").code());
    }
  }

  static Stream<String> tooLarge() {
    String doublingTables =
        IntStream.range(0, 30)
            .mapToObj(i -> ", t%d AS (SELECT a.x FROM t%d a, t%2$d b)".formatted(i + 1, i))
            .collect(Collectors.joining());
    String doublingText =
        IntStream.range(0, 40)
            .mapToObj(i -> ", t%d AS (SELECT x || x AS x FROM t%d)".formatted(i + 1, i))
            .collect(Collectors.joining());
    String motifs =
        IntStream.rangeClosed(0, Query.MAX_MOTIFS)
            .mapToObj(i -> "'" + i + "'")
            .collect(Collectors.joining(","));
    return Stream.of(
        "SELECT 1" + " ".repeat(Query.MAX_CHARS),
        "SELECT " + "(".repeat(5000) + "1" + ")".repeat(5000),
        "SELECT " + "1, ".repeat(10_000) + "1",
        "SELECT name FROM regions WHERE name NOT IN (".repeat(30) + "SELECT 'a'" + ")".repeat(30),
        "SELECT " + "NOT ".repeat(9000) + "TRUE",
        "SELECT " + "CASE ".repeat(40) + "1" + " WHEN 1 THEN 2 WHEN 3 THEN 4 END".repeat(40),
        "SELECT " + "nullif(".repeat(45) + "1" + ", 2)".repeat(45),
        "SELECT 1 FROM samples GROUP BY " + "ROLLUP(bases), ".repeat(30) + "sample",
        "WITH t0 AS (SELECT 1 AS x)" + doublingTables + " SELECT * FROM t30",
        "WITH t0 AS (SELECT sample AS x FROM samples)" + doublingText + " SELECT * FROM t40",
        "SELECT sequence_at(locus, 0, 9223372036854775807) FROM regions",
        "SELECT * FROM matches WHERE motif IN (" + motifs + ")");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource
  void tooLarge(String query) {
    assertEquals(ErrorCode.TOO_LARGE, refusal(Answers.PUSHED, query).code());
  }

  private static SeqshardException refusal(Sql sql, String query) {
    return assertThrows(
        SeqshardException.class, () -> Answers.lines(sql, query, new ScanInterpreter(REFERENCE)));
  }
}
