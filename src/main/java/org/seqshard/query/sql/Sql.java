package org.seqshard.query.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.seqshard.common.Cancellation;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.Result;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.query.sql.rewrite.SubQueryKeys.Choice;
import org.seqshard.query.sql.run.Execution;
import org.seqshard.query.sql.shape.Shape;

/** Plans and runs queries. Thread-safe; a process has one, because it keeps the compiled plans. */
public final class Sql {
  /** How much of a query is left to the engine. */
  public enum Mode {
    /** All that a scan can do. */
    CLUSTER,
    /** Only the motifs, their mismatch bound and their PAM. */
    REFERENCE
  }

  /** A plan weighs its text and this much more, so the cache holds at most 1,000. */
  private static final int PLAN_WEIGHT = 2000;

  private static final String CENSUS =
      "SELECT sample, count(*) AS hits FROM matches WHERE motif = 'A' AND mismatches <= 2"
          + " AND inside(locus, 'b')%s GROUP BY sample%s";

  private static final List<String> USUAL_QUERIES =
      List.of(
          CENSUS.formatted("", ""),
          CENSUS.formatted(" AND tagged(sample, 'c')", ""),
          CENSUS.formatted(" AND tagged(sample, 'c', 'd')", ""),
          CENSUS.formatted(" AND tagged(sample, 'c', 'd')", " ORDER BY sample"),
          "SELECT s.sample, count(m.motif) AS hits FROM samples s LEFT JOIN matches m"
              + " ON m.sample = s.sample AND m.motif IN ('A') GROUP BY s.sample ORDER BY hits DESC");

  private record PlanKey(Shape.Form form, Choice keys) {}

  private final Mode mode;
  private final MemoryBudget budget;
  private final Cache<PlanKey, LazyPlan> plans =
      Caffeine.newBuilder()
          .maximumWeight(1000L * PLAN_WEIGHT)
          .<PlanKey, LazyPlan>weigher((key, _) -> PLAN_WEIGHT + key.form().text().length())
          .executor(Runnable::run)
          .build();

  public Sql(Mode mode) {
    this(mode, MemoryBudget.OF_HEAP);
  }

  Sql(Mode mode, MemoryBudget budget) {
    this.mode = mode;
    this.budget = budget;
  }

  /** For a query that takes no turns with others. */
  public Result run(Query query, LocusEngine engine, Cancellation cancellation) {
    return run(query, engine, cancellation, () -> {});
  }

  /**
   * May wait for the engine. Mistakes in the query are thrown from here, before any row.
   *
   * @param becomeHeavy waits for a turn, if the query takes long to plan
   */
  public Result run(
      Query query, LocusEngine engine, Cancellation cancellation, Runnable becomeHeavy) {
    if (query.text().length() > Query.MAX_CHARS || query.motifs().size() > Query.MAX_MOTIFS) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "A query may have %,d characters, and a list of %,d motifs."
              .formatted(Query.MAX_CHARS, Query.MAX_MOTIFS));
    }
    Shape shape = Shape.of(query.text());
    Plan plan = plan(shape, Choice.USUAL, cancellation, becomeHeavy);
    List<List<String>> motifRows =
        Lists.transform(query.motifs(), motif -> List.of(motif.name(), motif.letters()));
    Function<Plan, RowSource> start =
        chosen -> {
          var execution =
              new Execution(
                  shape.values(), chosen.feeds(), motifRows, engine, cancellation, budget);
          return new Answer(execution, () -> chosen.open(execution, shape.source()));
        };
    Supplier<RowSource> rows = () -> start.apply(plan);
    for (Choice keys : plan.otherKeys()) {
      Supplier<RowSource> first = rows;
      rows =
          () ->
              new SecondTry(first, () -> start.apply(plan(shape, keys, cancellation, becomeHeavy)));
    }
    return new Result(plan.headings(), rows.get());
  }

  /** Loads Calcite and plans the usual queries, so that the first user does not wait for it. */
  public void warmUp() {
    USUAL_QUERIES.forEach(query -> plan(Shape.of(query), new Cancellation()));
  }

  Plan plan(Shape shape, Cancellation cancellation) {
    return plan(shape, Choice.USUAL, cancellation, () -> {});
  }

  private Plan plan(Shape shape, Choice keys, Cancellation cancellation, Runnable becomeHeavy) {
    try {
      return plans
          .get(new PlanKey(shape.form(), keys), _ -> new LazyPlan())
          .get(
              checkpoint -> Plan.of(shape, mode == Mode.CLUSTER, keys, checkpoint),
              cancellation,
              becomeHeavy);
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      for (Throwable link : Throwables.getCausalChain(e)) {
        if (link instanceof SeqshardException known) {
          throw known;
        }
      }
      Throwable cause = Throwables.getRootCause(e);
      String detail = cause.toString().lines().findFirst().orElse("");
      throw cause instanceof StackOverflowError || detail.contains("64 KB")
          ? new SeqshardException(
              ErrorCode.TOO_LARGE, "An expression is too long. Put many values in one IN list.")
          : new SeqshardException(
              ErrorCode.BAD_QUERY,
              "This query cannot be planned; write it another way. (" + detail + ")",
              e);
    }
  }
}
