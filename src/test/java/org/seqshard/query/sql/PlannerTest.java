package org.seqshard.query.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.query.sql.rewrite.SubQueryKeys.Choice;
import org.seqshard.query.sql.scan.ScanText;
import org.seqshard.query.sql.shape.Shape;
import org.seqshard.tools.reference.Reference;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

/** What the planner asks of an engine, what it reuses, and what it holds. */
class PlannerTest {
  private static final Reference REFERENCE = new Reference(new TinyCohort(1).samples());
  private static final String CENSUS =
      "SELECT sample, count(*) AS hits FROM matches WHERE motif IN (%s) AND mismatches <= %d"
          + " AND inside(locus, '%s') AND tagged(sample, '%s') GROUP BY sample";
  private static final String MANY_ROWS = "matches WHERE motif = 'AC'";

  private final ScanInterpreter engine = new ScanInterpreter(REFERENCE);

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT sample, count(*) FROM matches WHERE motif = 'ACGT' AND mismatches < 3 AND inside(locus, 'gene') AND tagged(sample, 'lung') GROUP BY 1 => matches of [ACGT] with up to 2 mismatches where inside some gene in 3 of 5 samples [SAMPLE] [COUNT]
          SELECT chrom_start FROM regions WHERE track = 'peak' AND (name = 'G1' OR chrom_end - chrom_start > 5) AND sample LIKE '%2' => regions of [peak] where (name in [G1] or length >= 6) in 1 of 5 samples [CHROM_START] []
          SELECT attributes['site'], count(*) FROM samples JOIN matches USING (sample) WHERE motif = 'AC' AND attributes['site'] = 'Oslo' GROUP BY 1 => matches of [AC] with up to 0 mismatches in 2 of 5 samples [SAMPLE] [COUNT]
          SELECT name, avg(mismatches) FROM motifs JOIN matches USING (motif) WHERE pam = 'NGG' GROUP BY 1 => matches of [ACGTA, GGNCC, ACGTACGTACGTACGT] with up to 0 mismatches before NGG in 5 of 5 samples [MOTIF, MISMATCHES] [COUNT]
          SELECT g.name, count(*) FROM regions g, matches m WHERE inside(g.locus, m.locus) AND m.sample = g.sample AND motif = 'AC' AND track = 'gene' GROUP BY 1 => matches of [AC] with up to 0 mismatches contains regions of [gene] in 5 of 5 samples [NAME] [COUNT]
          SELECT nearest_name(locus, 'gene', 'same'), count(*) FROM matches WHERE motif = 'AC' AND distance(locus, 'peak') < 9 GROUP BY 1 => matches of [AC] with up to 0 mismatches where within 8 of some peak with the nearest gene (same strand) in 5 of 5 samples [NAME] [COUNT]
          SELECT covered_bases(locus) FROM regions WHERE track = 'gene' => regions of [gene] in 5 of 5 samples [] [COVERED_BASES]
          SELECT near(locus, 'gene', 9), count(*) FROM regions WHERE track = 'peak' GROUP BY 1 => regions of [peak] where within 9 of some gene in 5 of 5 samples [] [COUNT]
          """)
  void theEngineDoesTheWork(String query, String lastScan) {
    Answers.lines(Answers.PUSHED, query, engine);

    Scan scan = engine.scans.getLast();
    String rows =
        String.join(
            " ", ScanText.lines(scan, engine.dataset()).stream().map(String::strip).toList());
    assertEquals(
        lastScan,
        rows
            + " "
            + scan.getOutputsList().stream().map(Output::getField).toList()
            + " "
            + scan.getMeasuresList());
    assertEquals(0, engine.rowByRowCalls);
  }

  /** The last one fails for S3, which has no peaks. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "substr(a.sample, 2)::int / 2 = 0",
        "a.sample || '.' IN ('S0.', 'S1.')",
        "lower(a.sample) LIKE '%0' OR replace(a.sample, 'S', '') = '1'",
        "(a.sample || '.' = 'S0.' AND b.sample || '.' = 'S1.') OR (a.sample || '.' = 'S1.' AND b.sample || '.' = 'S1.') OR (a.sample || '.' = 'S0.' AND b.sample || '.' = 'S0.')",
        "6 / (right(a.sample, 1)::int - 3) BETWEEN -3 AND -2"
      })
  void conditionOnTheSampleNarrowsBothSidesOfAJoin(String condition) {
    String query =
        "SELECT count(*) FROM regions a JOIN regions b ON a.sample = b.sample"
            + " WHERE a.track = 'peak' AND b.track = 'peak' AND (%s)".formatted(condition);

    assertEquals(
        Answers.lines(Answers.UNPUSHED, query, REFERENCE),
        Answers.lines(Answers.PUSHED, query, engine));
    for (Scan scan : engine.scans) {
      for (String other : List.of("S2", "S4")) {
        assertFalse(
            Dataset.toIds(scan.getSamples()).get(engine.dataset().sample(other).getId()), other);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM regions WHERE track = 'gene' AND 6 / (right(sample, 1)::int - 3) > 9",
        "SELECT count(*) FROM regions JOIN samples s USING (sample) WHERE coalesce(s.attributes['site']::int, 0) > 9",
        "SELECT count(*) FROM samples s JOIN regions r USING (sample) WHERE r.name::int > 9",
        "SELECT count(*) FROM samples s LEFT JOIN regions r ON r.sample = s.sample AND r.name::int > 9 WHERE r.chrom IS NULL",
        "SELECT count(*) FROM samples s WHERE NOT EXISTS (SELECT 1 FROM regions r WHERE r.sample = s.sample AND r.name::int > 9)",
        "SELECT CASE WHEN bases > 0 THEN (SELECT max(name::int) FROM regions) END FROM samples",
        "SELECT count(*) FROM samples WHERE CASE WHEN bases > 0 THEN (SELECT name FROM regions) END IS NULL",
        "SELECT CASE WHEN bases < 0 THEN 1 WHEN EXISTS (SELECT 1 FROM regions WHERE name::int > 9) THEN 2 END FROM samples",
        "SELECT count(*) FROM regions JOIN (VALUES 'G1') v(name) USING (name) WHERE sequence_at(locus, name::int, 0) > 'A'",
        "SELECT name FROM regions GROUP BY name HAVING count(*) > 1 AND name::int > 9",
        "SELECT * FROM (SELECT name FROM regions EXCEPT SELECT 'G1') WHERE name::int > 9",
        "SELECT tag FROM samples, UNNEST(tags) t(tag) WHERE tag = 'lung' AND attributes['site']::int > 9",
        "SELECT count(*) FROM regions JOIN (VALUES 'G1') v(name) USING (name) WHERE sample::int > 9",
        "SELECT count(*) FROM regions r JOIN samples s USING (sample) JOIN (VALUES 'G1') v(name) USING (name) WHERE bases / (contigs - length(name)) > 9",
        "SELECT count(*) FROM samples s WHERE (SELECT max(name::int) FROM regions r WHERE r.sample = s.sample) > 9",
        "SELECT count(*) FROM samples s WHERE 9 IN (SELECT name::int FROM regions r WHERE r.sample = s.sample)",
        "SELECT count(*) FROM regions r WHERE EXISTS (SELECT 1 FROM samples s WHERE s.sample = r.sample AND attributes['site']::int > 9)",
        "SELECT count(*) FROM regions r WHERE EXISTS (SELECT 1 FROM samples s WHERE s.sample = r.sample AND s.sample::int > 9)",
        "SELECT count(*) FROM regions r, LATERAL (SELECT DISTINCT sample, attributes['site']::int AS n FROM samples s WHERE s.sample = r.sample) WHERE n > 9"
      })
  void conditionThatFailsForARowThatCountsIsAnError(String query) {
    for (Sql sql : List.of(Answers.PUSHED, Answers.UNPUSHED)) {
      assertEquals(ErrorCode.BAD_QUERY, failure(sql, query));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH t AS (SELECT *, row_number() OVER (ORDER BY chrom_start) AS i FROM %s) SELECT count(*) FROM t WHERE i = (SELECT max(i) FROM t)",
        "WITH t AS (SELECT *, row_number() OVER (ORDER BY locus) AS i FROM %s) SELECT count(DISTINCT locus) > 0 FROM t WHERE sample IN (SELECT sample FROM t) AND chrom_start < 99",
        "WITH t AS (SELECT * FROM %s LIMIT 9999) SELECT max(chrom_end) FROM t WHERE sample IN (SELECT sample FROM t WHERE strand = '+')",
        "WITH t AS (SELECT * FROM %s LIMIT 9999), u AS (SELECT * FROM t LIMIT 9999) SELECT (SELECT max(strand) FROM t), (SELECT min(chrom) FROM u), max(chrom_end) FROM u"
      })
  void tableThatIsReadTwiceHoldsOnlyTheColumnsThatAreRead(String with) {
    String query = with.formatted(MANY_ROWS);

    assertEquals(
        Answers.lines(Answers.UNPUSHED, query, REFERENCE),
        Answers.lines(Answers.PUSHED, query, engine));
    for (Scan scan : engine.scans) {
      assertTrue(scan.getOutputsCount() <= 4, scan.getOutputsList().toString());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count((SELECT max(score::int) %s)) FROM %s",
        "SELECT count((SELECT max(score::int) %s AND r.name IN (SELECT name FROM regions))) FROM %s",
        "SELECT count((SELECT max(x::int) FROM (SELECT score AS x %s ORDER BY 1 LIMIT 2))) FROM %s",
        "SELECT sum(n + e) FROM (SELECT * FROM %2$s) m, LATERAL (SELECT score::int AS n, chrom_end AS e %1$s)",
        "SELECT sum((SELECT min(100 / chrom_end) %s)) FROM (SELECT * FROM %s LIMIT 99999) m",
        "SELECT count(*) FROM %2$s AND 9 IN (SELECT score::int %1$s)",
        "SELECT count(*) FROM %2$s AND (9 < ANY (SELECT score::int + 1 %1$s))",
        "SELECT sum(n) FROM (SELECT * FROM %2$s) m, LATERAL (SELECT score::int AS n %1$s ORDER BY 1 LIMIT 1)"
      })
  void subQueryThatCanFailHoldsNoOuterRows(String form) {
    var sql = new Sql(Sql.Mode.CLUSTER, new MemoryBudget(500_000, 1_000_000));
    String query =
        form.formatted(
            "FROM regions r WHERE r.sample = m.sample AND r.chrom_end = m.chrom_end AND score > 8",
            "matches m WHERE motif = 'N'");

    assertEquals(
        Answers.lines(Answers.UNPUSHED, query, REFERENCE), Answers.lines(sql, query, engine));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count((SELECT max(100 / chrom_end) %s)) FROM regions r",
        "SELECT sum((SELECT count(*) %s)) FROM regions r",
        "SELECT sum((SELECT min(chrom_start) %s)) FROM (SELECT * FROM regions ORDER BY locus LIMIT 9) r",
        "SELECT sum(n) FROM regions r, LATERAL (SELECT chrom_start AS n %s ORDER BY 1 LIMIT 1)"
      })
  void subQueryGroupsOnlyTheRowsThatFewOuterRowsAskFor(String form) {
    var sql = new Sql(Sql.Mode.CLUSTER, new MemoryBudget(500_000, 1_000_000));
    String query =
        form.formatted(
            "FROM matches m WHERE motif = 'N' AND m.sample = r.sample AND m.chrom_end = r.chrom_end");

    assertEquals(
        Answers.lines(Answers.UNPUSHED, query, REFERENCE), Answers.lines(sql, query, engine));
  }

  @Test
  void subQueryThatCanFailRunsOnceForRowsOfALimit() {
    String query =
        "SELECT (SELECT max(score::int) FROM regions r WHERE r.sample = m.sample)"
            + " FROM (SELECT * FROM %s ORDER BY chrom_start, sample LIMIT 50) m"
                .formatted(MANY_ROWS);

    assertEquals(
        Answers.sorted(Answers.UNPUSHED, query, REFERENCE),
        Answers.sorted(Answers.PUSHED, query, engine));
    assertEquals(3, engine.scans.size(), "the outer rows, the values and their failures");
  }

  @Test
  void referenceModeLeavesOnlyTheSearchToTheEngine() {
    Answers.lines(Answers.UNPUSHED, CENSUS.formatted("'ACGT'", 1, "gene", "lung"), engine);

    Scan scan = engine.scans.getFirst();
    assertEquals(1, scan.getLeft().getMatches().getMaxMismatches());
    assertEquals(engine.dataset().allIds(), Dataset.toIds(scan.getSamples()));
    assertTrue(
        !scan.getLeft().hasFilter() && scan.getMeasuresCount() == 0 && engine.rowByRowCalls > 0);
  }

  @Test
  void newValuesReuseThePlanAndAreStillChecked() {
    String around =
        "SELECT * FROM samples LEFT JOIN (%s HAVING count(*) > 3) c USING (sample) ORDER BY hits";
    String first = around.formatted(CENSUS.formatted("'ACGT'", 1, "gene", "lung"));
    String second =
        around.formatted(CENSUS.formatted("'AA', 'CC',\n'GGA'", 0, "peak", "old")) + " -- again";

    assertSame(
        Answers.PUSHED.plan(Shape.of(first), new Cancellation()),
        Answers.PUSHED.plan(Shape.of(second), new Cancellation()));
    assertEquals(
        Answers.sorted(new Sql(Sql.Mode.REFERENCE), second, REFERENCE),
        Answers.sorted(Answers.PUSHED, second, engine));
    assertEquals(ErrorCode.UNKNOWN_NAME, failure(Answers.PUSHED, second.replace("old", "odd")));
  }

  @Test
  void fullyPushedRowsAreNotBoxed() {
    try (RowSource rows =
        open(
            Answers.PUSHED,
            CENSUS.formatted("'AC'", 0, "gene", "lung") + " LIMIT 2",
            new Cancellation())) {
      List<Column> columns = rows.next().columns();

      assertInstanceOf(Column.Coded.class, columns.get(0));
      assertInstanceOf(Column.Longs.class, columns.get(1));
      assertNull(rows.next());
    }
  }

  @ParameterizedTest
  @CsvSource({"sample", "lower(sample)"})
  void limitStopsTheScan(String column) {
    assertEquals(
        3,
        Answers.lines(
                Answers.PUSHED, "SELECT " + column + " FROM " + MANY_ROWS + " LIMIT 3", engine)
            .size());
    assertEquals(1, engine.batchesRead);
    assertEquals(0, engine.openScans);
  }

  @Test
  void explainShowsOperatorsAndScansWithoutReadingRows() {
    List<String> plan =
        Answers.lines(
            Answers.PUSHED,
            "explain " + CENSUS.formatted("'ACGT'", 1, "gene", "lung") + " HAVING count(*) > 5",
            engine);

    assertEquals(
        List.of(
            "Filter >(count, 5)",
            "  Scan for [sample, count]",
            "    matches of [ACGT] with up to 1 mismatches where inside some gene",
            "      in 3 of 5 samples",
            "      interpreted"),
        plan);
    assertEquals(List.of(), engine.scans);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT * FROM %s ORDER BY locus
          SELECT DISTINCT sample, locus::text FROM %s
          SELECT covered_bases(locus) FROM %s
          SELECT rank() OVER (ORDER BY locus) FROM %s
          SELECT count(*) FROM (SELECT * FROM %1$s) a JOIN (SELECT * FROM %1$s) b ON a.locus = b.locus
          """)
  void operatorThatOutgrowsItsBudgetIsRefusedAndGivesItsMemoryBack(String query) {
    var sql = new Sql(Sql.Mode.CLUSTER, new MemoryBudget(100_000, 200_000));

    for (int i = 0; i < 3; i++) {
      assertEquals(ErrorCode.TOO_LARGE, failure(sql, query.formatted(MANY_ROWS)));
    }
    assertEquals(0, engine.openScans);
    assertEquals(
        5,
        Answers.lines(sql, "SELECT * FROM " + MANY_ROWS + " ORDER BY locus LIMIT 5", engine)
            .size());
  }

  /**
   * Each keeps some 200 texts of 5,000 letters, of which the first rows or the groups show nothing.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(length(s)) FROM (SELECT max(long || chrom_start) AS s FROM %s GROUP BY chrom_start)",
        "SELECT length(string_agg(long, '')) FROM %s",
        "SELECT string_agg(chrom, '') OVER (ORDER BY locus ROWS UNBOUNDED PRECEDING) FROM %s, (VALUES 1, 2, 3, 4)",
        "SELECT s FROM (SELECT chrom AS s FROM regions, (VALUES 1, 2) UNION ALL SELECT long || chrom_start FROM %s) ORDER BY length(s) DESC LIMIT 200"
      })
  void textThatIsKeptIsCharged(String query) {
    var sql = new Sql(Sql.Mode.CLUSTER, new MemoryBudget(500_000, 1_000_000));
    String rows =
        "regions, (SELECT max(sample || '%s') AS long FROM samples)".formatted("A".repeat(5000));

    SeqshardException error =
        assertThrows(
            SeqshardException.class, () -> Answers.lines(sql, query.formatted(rows), engine));
    assertTrue(error.getMessage().contains("may hold in memory"), error.getMessage());
  }

  @Test
  void copiesOfLongTextInOneRowAreCharged() {
    var sql = new Sql(Sql.Mode.CLUSTER, new MemoryBudget(500_000, 1_000_000));
    String copies =
        IntStream.rangeClosed(2, 20)
            .mapToObj("length(substr(s, %d))"::formatted)
            .collect(Collectors.joining(", "));

    assertEquals(
        ErrorCode.TOO_LARGE,
        failure(
            sql,
            "SELECT %s FROM (SELECT max('%s') AS s FROM samples)"
                .formatted(copies, "A".repeat(50_000))));
  }

  @Test
  void cancelledQueryIsNotPlannedAndHarmsNoOther() {
    var sql = new Sql(Sql.Mode.CLUSTER);
    Shape shape = Shape.of("SELECT count(*) FROM samples");
    var cancelled = new Cancellation();
    cancelled.cancel(ErrorCode.DEADLINE_EXCEEDED, "Too late.");

    assertEquals(
        ErrorCode.DEADLINE_EXCEEDED,
        assertThrows(SeqshardException.class, () -> sql.plan(shape, cancelled)).code());
    assertEquals(1, sql.plan(shape, new Cancellation()).headings().size());
  }

  @Test
  void planningStopsAtItsCheckpoint() {
    var checks = new AtomicInteger();
    Runnable checkpoint =
        () -> {
          if (checks.incrementAndGet() > 100) {
            throw new SeqshardException(ErrorCode.CANCELLED, "Enough.");
          }
        };

    assertThrows(
        SeqshardException.class,
        () ->
            Plan.of(
                Shape.of(CENSUS.formatted("'A'", 1, "gene", "lung")),
                true,
                Choice.USUAL,
                checkpoint));
  }

  @Test
  void timeoutThatThePlannerHidesIsStillReported() {
    var cancellation = new Cancellation();
    Function<Runnable, Plan> planner =
        _ -> {
          cancellation.cancel(ErrorCode.DEADLINE_EXCEEDED, "Too late.");
          throw new IllegalStateException("Unable to implement");
        };

    assertEquals(
        ErrorCode.DEADLINE_EXCEEDED,
        assertThrows(
                SeqshardException.class, () -> new LazyPlan().get(planner, cancellation, () -> {}))
            .code());
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "20000, 1"})
  void onlyLongPlanningTakesAHeavyTurn(int checks, int turns) {
    var taken = new AtomicInteger();
    Plan plan = Answers.PUSHED.plan(Shape.of("SELECT 1"), new Cancellation());
    Function<Runnable, Plan> planner =
        checkpoint -> {
          IntStream.range(0, checks).forEach(_ -> checkpoint.run());
          return plan;
        };

    assertSame(plan, new LazyPlan().get(planner, new Cancellation(), taken::incrementAndGet));
    assertEquals(turns, taken.get());
  }

  /** More planners than carriers, none of which ends before all have begun. */
  @Test
  void plannersGiveWayToOtherQueries() throws InterruptedException {
    Plan plan = Answers.PUSHED.plan(Shape.of("SELECT 1"), new Cancellation());
    int planners =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class).getParallelism()
            + 1;
    var begun = new CountDownLatch(planners);
    var enough = new AtomicBoolean();
    Function<Runnable, Plan> planner =
        checkpoint -> {
          begun.countDown();
          while (!enough.get()) {
            checkpoint.run();
          }
          return plan;
        };

    try {
      for (int i = 0; i < planners; i++) {
        Thread.startVirtualThread(() -> new LazyPlan().get(planner, new Cancellation(), () -> {}));
      }
      assertTrue(begun.await(1, TimeUnit.MINUTES));
    } finally {
      enough.set(true);
    }
  }

  @Test
  void queryThatWaitsForAnothersPlanStopsWhenItIsCancelled() {
    var lazy = new LazyPlan();
    var waiter = new Cancellation();
    Plan plan = Answers.PUSHED.plan(Shape.of("SELECT 1"), new Cancellation());

    Plan made =
        lazy.get(
            _ -> {
              var waiting =
                  CompletableFuture.supplyAsync(() -> lazy.get(_ -> plan, waiter, () -> {}));
              waiter.cancel(ErrorCode.DEADLINE_EXCEEDED, "Too late.");
              assertInstanceOf(
                  SeqshardException.class,
                  assertThrows(CompletionException.class, waiting::join).getCause());
              return plan;
            },
            new Cancellation(),
            () -> {});

    assertSame(plan, made);
  }

  @Test
  void queriesShareOneBudget() {
    var sql = new Sql(Sql.Mode.CLUSTER, new MemoryBudget(4_000_000, 4_000_000));
    String sort = "SELECT * FROM matches WHERE motif = 'A' ORDER BY locus";

    try (RowSource unfinished = open(sql, sort, new Cancellation())) {
      assertTrue(unfinished.next().rows() > 0);
      assertEquals(ErrorCode.OVERLOADED, failure(sql, sort));
    }
    assertTrue(Answers.lines(sql, sort, engine).size() > 4096);
  }

  @Test
  void cancellationStopsAJoinThatReadsNoScan() {
    var cancellation = new Cancellation();
    String endless =
        "WITH a AS (SELECT x.sample FROM samples x, samples y, samples z) SELECT 1 FROM a, a b, a c, a d, a e";

    try (RowSource rows = open(Answers.PUSHED, endless, cancellation)) {
      rows.next();
      cancellation.cancel(ErrorCode.CANCELLED, "The client went away.");
      assertEquals(ErrorCode.CANCELLED, assertThrows(SeqshardException.class, rows::next).code());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WITH a AS (SELECT * FROM %s) SELECT 1 FROM a, a b WHERE a.chrom_start + b.chrom_start < 0
          SELECT max(chrom_end) OVER (ORDER BY locus ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM %s
          """)
  void workBetweenTwoRowsIsCounted(String query) {
    var cancellation = new Cancellation();
    cancellation.afterEachStretch(
        1 << 14, () -> cancellation.cancel(ErrorCode.CANCELLED, "A stretch."));

    SeqshardException error =
        assertThrows(
            SeqshardException.class,
            () -> Answers.rows(open(Answers.PUSHED, query.formatted(MANY_ROWS), cancellation)));

    assertEquals(ErrorCode.CANCELLED, error.code());
  }

  @Test
  void repeatedColumnsOfASortedTableArePlanned() {
    String query =
        "SELECT count(*) FROM (SELECT %s 1 FROM (VALUES (1, 1, 1, 1, 1, 1, 1, 1), (2, 2, 2, 2, 2, 2, 2, 2)) AS t(a, b, c, d, e, f, g, h) LIMIT 5)"
            .formatted("a, b, c, d, e, f, g, h, ".repeat(12));

    assertEquals(List.of("2"), Answers.lines(Answers.PUSHED, query, engine));
  }

  private RowSource open(Sql sql, String query, Cancellation cancellation) {
    return sql.run(Query.of(query), engine, cancellation).rows();
  }

  private ErrorCode failure(Sql sql, String query) {
    return assertThrows(SeqshardException.class, () -> Answers.lines(sql, query, engine)).code();
  }
}
