package org.seqshard.query.sql;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Cancellation;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.Heading;
import org.seqshard.query.sql.shape.Shape;
import org.seqshard.tools.reference.Reference;

/** Which columns {@code *} and {@code t.*} stand for, and what they are called. */
class StarsTest {
  private static final int QUERIES = Integer.getInteger("postgres.queries", 80);
  private static final Reference NO_SAMPLES = new Reference(List.of());
  private static final String TABLES =
      "WITH a(x, k) AS (VALUES (10, 1)), b(k, y) AS (VALUES (1, 20)), c(k, x, x0) AS (VALUES (2, 30, 40)) ";

  private final Random random = new Random(Long.getLong("postgres.seed", 1));

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          SELECT c.x0, * FROM a LEFT JOIN c USING (k) => x0 k x x_2 x0_2 => null 1 10 null null
          SELECT x + y AS s, x - y AS d, * FROM a JOIN b USING (k) => s d k x y => 30 -10 1 10 20
          SELECT b.*, * FROM a NATURAL JOIN b => k y k_2 x y_2 => 1 20 1 10 20
          SELECT *, * FROM a RIGHT JOIN c USING (k) => k x x_2 x0 k_2 x_3 x_4 x0_2 => 2 null 30 40 2 null 30 40
          SELECT * FROM (VALUES 5) v(z), a JOIN b USING (k) => z k x y => 5 1 10 20
          SELECT * FROM a, c => x k k_2 x_2 x0 => 10 1 2 30 40
          SELECT x0, x_2 FROM (SELECT a.*, c.* FROM a, c) j => x0 x_2 => 40 30
          SELECT *, 7 AS k_2 FROM a, b => x k k_3 y k_2 => 10 1 1 20 7
          SELECT a.k, c.k, b.* FROM a, b, c => k k_2 k_3 y => 1 2 1 20
          SELECT * FROM (SELECT a.x, c.x, x0 FROM a, c) j => x x_2 x0 => 10 30 40
          SELECT a.k, c.k FROM a, c UNION SELECT 1, 2 ORDER BY 2 => k k_2 => 1 2
          SELECT *, count(*) FROM a JOIN b USING (k) GROUP BY 1, 2, 3 => k x y count => 1 10 20 1
          SELECT v.* FROM a JOIN b USING (k), (VALUES 5) v(z) ORDER BY k => z => 5
          SELECT * FROM a JOIN (VALUES 1.0) v(k) USING (k) => k x => 1.0 10
          SELECT * FROM (SELECT 1), (SELECT 2), LATERAL (SELECT 3) => column1 column2 column3 => 1 2 3
          SELECT count, * FROM (SELECT count(*), count(k), 3 FROM a) j => count count_3 count_2 column4 => 1 1 1 3
          SELECT * FROM (SELECT min(x) FROM a) i NATURAL JOIN (SELECT max(y) FROM b) j => min max => 10 20
          SELECT k FROM a JOIN b USING (k), LATERAL (SELECT 3) => k => 1
          SELECT * FROM (a JOIN b USING (k)), LATERAL (SELECT k0 FROM (VALUES 3) v(k0)) l => k x y k0 => 1 10 20 3
          SELECT * FROM (VALUES 0), a JOIN (b JOIN c ON b.k < c.k) USING (x) UNION SELECT 1, 2, 3, 4, 5, 6, 7 => column1 x k k_2 y k_3 x0 => 1 2 3 4 5 6 7
          SELECT * FROM a, LATERAL (SELECT a.*) j => x k x_2 k_2 => 10 1 10 1
          """)
  void starGivesEachColumnUnderItsOwnName(String query, String names, String row) {
    assertEquals(names, String.join(" ", names(TABLES + query)));
    KnownAnswersTest.assertBothModesGive(TABLES + query, row);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT x FROM (SELECT a.x, c.x FROM a, c) j",
        "SELECT x FROM (SELECT *, x + 1 AS x FROM a) j",
        "SELECT *, x FROM (SELECT *, x + 1 AS x FROM a) j",
        "SELECT * FROM (SELECT *, x + 1 AS x FROM a) j ORDER BY j.x",
        "SELECT *, -x AS x FROM a ORDER BY x"
      })
  void nameThatIsWrittenTwiceIsAmbiguous(String query) {
    String message =
        assertThrows(SeqshardException.class, () -> names(TABLES + query)).getMessage();

    assertTrue(message.contains("ambiguous"), message);
  }

  /** The values agree by place, and so does each name that PostgreSQL gives for the first time. */
  @Test
  void generatedStarsAgreeWithPostgres(@TempDir Path folder) throws IOException {
    List<String> queries = Stream.generate(this::query).limit(QUERIES).toList();
    List<String> answers;
    try (var postgres = new Postgres(folder)) {
      String script = queries.stream().map(q -> q + ";\n\\echo ;\n").collect(joining());
      answers =
          Splitter.on(";\n")
              .splitToList(postgres.script("\\pset tuples_only\n\\pset footer off\n" + script));
    }
    List<String> faults = new ArrayList<>();
    int compared = 0;
    for (int i = 0; i < QUERIES; i++) {
      List<String> theirs = answers.get(i).lines().toList();
      if (theirs.isEmpty()) {
        continue;
      }
      String query = queries.get(i);
      List<String> given = Splitter.on(' ').splitToList(theirs.getFirst());
      try {
        List<String> names = names(query);
        List<String> rows = Answers.sorted(Answers.PUSHED, query, NO_SAMPLES);
        compared++;
        if (!rows.equals(theirs.stream().skip(1).sorted().toList())
            || given.stream().anyMatch(name -> names.indexOf(name) != given.indexOf(name))) {
          faults.add("%s%n  gave %s %s%n  for  %s".formatted(query, names, rows, theirs));
        }
      } catch (SeqshardException e) {
        if (!e.getMessage().matches(".*(cannot be chained|has duplicate column name).*")) {
          faults.add(query + "\n  failed: " + e.getMessage());
        }
      }
    }
    faults.sort(Comparator.comparingInt(String::length));
    assertEquals("", String.join("\n", faults));
    assertTrue(compared > QUERIES / 3, "too many were refused");
  }

  private static List<String> names(String query) {
    return Answers.PUSHED.plan(Shape.of(query), new Cancellation()).headings().stream()
        .map(Heading::name)
        .toList();
  }

  private String query() {
    int tables = random.nextInt(2, 5);
    var from = new StringBuilder(table(0));
    for (int i = 1; i < tables; i++) {
      String kind = pick(" ", " ", " LEFT ", " LEFT ", " RIGHT ", " FULL ") + "JOIN " + table(i);
      from.append(
          pick(
              ", " + table(i),
              " NATURAL" + kind,
              kind + " USING (k)",
              kind + " USING (x, k)",
              kind + " ON t%d.k = t%d.k".formatted(i - 1, i)));
    }
    List<String> items = new ArrayList<>(List.of(pick("*", "*", "t0.*, t1.*")));
    for (int i = random.nextInt(4); i > 0; i--) {
      int table = random.nextInt(tables);
      items.add(pick("*", "t%d.*", "t%d.x", "t%d.k", "own%d", "t%d.x + 5 AS x0").formatted(table));
    }
    Collections.shuffle(items, random);
    String select = "SELECT %s FROM %s".formatted(String.join(", ", items), from);
    return pick(
            "%s",
            "%s ORDER BY 2",
            "SELECT * FROM (%s) j",
            "SELECT j.*, 1 AS x00 FROM (%s) j",
            "WITH j AS (%s) SELECT x0, * FROM j",
            "WITH j AS (%s) SELECT k0, (SELECT count(*) FROM j i WHERE i.own0 < j.k0) AS n FROM j",
            "%1$s UNION %1$s ORDER BY 1")
        .formatted(select);
  }

  /** Its names are those that Calcite would make up for repeats. */
  private String table(int number) {
    var columns = new ArrayList<>(List.of("k", "x", "own" + number, pick("k0", "x0", "x00")));
    Collections.shuffle(columns, random);
    String rows =
        IntStream.range(0, 3)
            .mapToObj(_ -> random.ints(4, 1, 3).mapToObj(i -> "" + i).collect(joining(", ")))
            .collect(joining("), ("));
    return "(VALUES (%s)) t%d(%s)".formatted(rows, number, String.join(", ", columns));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
