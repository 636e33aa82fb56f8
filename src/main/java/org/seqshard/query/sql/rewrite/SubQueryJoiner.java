package org.seqshard.query.sql.rewrite;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlQuantifyOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.Util;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.TriedRel;

/**
 * Replaces the subqueries in expressions by columns that it joins to some rows. Each subquery is
 * written as a total, which has exactly one row, so no row is lost or repeated.
 */
final class SubQueryJoiner extends RexShuttle {
  /** An IN that can give NULL reads its subquery twice, so each level of nesting doubles a plan. */
  private static final int MAX_OPERATORS = 1000;

  private final RexBuilder rex;
  private final OuterRow outer;
  private final int firstColumn;
  private RelNode rows;

  /** Whether the expression being visited is one that a CASE may leave out. */
  private boolean inBranch;

  /** The rows hold the outer row's columns from {@code firstColumn} on. */
  SubQueryJoiner(RelNode rows, OuterRow outer, int firstColumn) {
    this.rex = Rels.rex(rows);
    this.rows = rows;
    this.outer = outer;
    this.firstColumn = firstColumn;
  }

  RelNode rows() {
    return rows;
  }

  /** Gives the new column's number. */
  int addColumn(RexNode expression) {
    RexNode value = expression.accept(this);
    if (value instanceof RexInputRef column) {
      return column.getIndex();
    }
    rows = Rels.append(rows, List.of(value));
    return Rels.width(rows) - 1;
  }

  /** Keeps the rows for which the condition is true, if a semi or anti join can tell. */
  boolean keepWhere(RexNode condition) {
    boolean negated = condition.isA(SqlKind.NOT);
    RexNode positive = negated ? ((RexCall) condition).getOperands().getFirst() : condition;
    if (!(positive instanceof RexSubQuery test)
        || !test.isA(Set.of(SqlKind.EXISTS, SqlKind.IN))
        || (negated && test.getType().isNullable())) {
      return false;
    }
    var _ =
        join(
            negated ? JoinRelType.ANTI : JoinRelType.SEMI,
            witnesses(test),
            UnaryOperator.identity());
    return true;
  }

  @Override
  public RexNode visitCall(RexCall call) {
    if (inBranch || !call.isA(SqlKind.CASE) || RexUtil.SubQueryFinder.find(call) == null) {
      return super.visitCall(call);
    }
    List<RexNode> operands = new ArrayList<>(List.of(call.getOperands().getFirst().accept(this)));
    inBranch = true;
    operands.addAll(apply(Util.skip(call.getOperands())));
    inBranch = false;
    return call.clone(call.getType(), operands);
  }

  @Override
  public RexNode visitSubQuery(RexSubQuery subQuery) {
    if (SqlTypeUtil.isNull(subQuery.getType())) {
      return rex.makeNullLiteral(subQuery.getType());
    }
    RexNode value =
        switch (subQuery.getKind()) {
          case SCALAR_QUERY ->
              join(JoinRelType.INNER, _ -> subQuery.rel, SubQueryJoiner::onlyValue).getFirst();
          case EXISTS -> hasWitness(subQuery);
          default -> holdsForSome(subQuery);
        };
    return Rels.cast(rex, value, subQuery.getType());
  }

  private static RelNode onlyValue(RelNode query) {
    if (Rels.isTotal(query)) {
      return query;
    }
    RelBuilder builder = Rels.builder(query);
    if (Rels.isCollection(builder.field(0))) {
      return builder
          .aggregate(
              builder.groupKey(),
              builder.aggregateCall(SqlStdOperatorTable.SINGLE_VALUE, builder.field(0)))
          .build();
    }
    // The count is checked after the join, since rows that no outer row asks for may be many.
    builder.aggregate(builder.groupKey(), builder.min(builder.field(0)), builder.count());
    RexNode checked =
        builder.call(
            SqlStdOperatorTable.CASE,
            builder.call(Functions.AT_MOST_ONE, builder.field(1)),
            builder.field(0),
            builder.getRexBuilder().makeNullLiteral(builder.field(0).getType()));
    return Rels.project(builder.build(), List.of(checked));
  }

  private RexNode hasWitness(RexSubQuery test) {
    RexNode count =
        join(
                JoinRelType.INNER,
                witnesses(test),
                query -> {
                  RelBuilder builder = Rels.builder(query);
                  return builder.aggregate(builder.groupKey(), builder.count()).build();
                })
            .getFirst();
    return rex.makeCall(
        SqlStdOperatorTable.GREATER_THAN, count, rex.makeZeroLiteral(count.getType()));
  }

  /** The rows that make an EXISTS or an IN true, given the outer row's columns. */
  private Function<List<RexNode>, RelNode> witnesses(RexSubQuery test) {
    if (test.isA(SqlKind.EXISTS)) {
      return _ -> enoughToExist(test.rel);
    }
    List<RexNode> candidates = new ArrayList<>();
    List<Integer> sought = new ArrayList<>();
    for (RexNode operand : test.getOperands()) {
      List<RexNode> pair = ofOneType(operand, Rels.columns(test.rel).get(sought.size()));
      sought.add(addColumn(pair.getFirst()));
      candidates.add(pair.getLast());
    }
    RelNode query = Rels.project(test.rel, candidates);
    return row ->
        Rels.filter(
            query,
            Streams.zip(
                    sought.stream().map(row::get),
                    Rels.columns(query).stream(),
                    (a, b) -> rex.makeCall(SqlStdOperatorTable.EQUALS, a, b))
                .toList());
  }

  private static RelNode enoughToExist(RelNode query) {
    return switch (query) {
      case Project project -> enoughToExist(project.getInput());
      case Sort sort
          when sort.offset == null
              && (sort.fetch == null || RexLiteral.longValue(sort.fetch) > 0) ->
          enoughToExist(sort.getInput());
      default -> Rels.isCorrelated(query) ? query : Rels.builder(query).limit(0, 1).build();
    };
  }

  /** Whether the subquery is read both for a witness and for its NULLs. */
  static boolean readsTwice(RexSubQuery test, boolean isConjunct) {
    return test.getType().isNullable()
        && (test.getOperator() instanceof SqlQuantifyOperator any
            ? any.comparisonKind == SqlKind.EQUALS
            : test.isA(SqlKind.IN) && !isConjunct);
  }

  /** IN, or a comparison with ANY. Calcite has written ALL as NOT ANY. */
  private RexNode holdsForSome(RexSubQuery test) {
    if (test.isA(SqlKind.IN) && !test.getType().isNullable()) {
      return hasWitness(test);
    }
    RexNode operand = test.getOperands().getFirst().accept(this);
    List<RexNode> summary = join(JoinRelType.INNER, _ -> test.rel, SubQueryJoiner::summary);
    RexNode all = summary.get(0);
    RexNode known = summary.get(1);
    RexNode least = summary.get(2);
    RexNode greatest = summary.get(3);
    SqlKind comparison =
        test.getOperator() instanceof SqlQuantifyOperator any ? any.comparisonKind : SqlKind.EQUALS;
    RexNode holds =
        switch (comparison) {
          case EQUALS -> hasWitness(test);
          case NOT_EQUALS ->
              rex.makeCall(
                  SqlStdOperatorTable.OR,
                  compare(operand, comparison, least),
                  compare(operand, comparison, greatest));
          case LESS_THAN, LESS_THAN_OR_EQUAL -> compare(operand, comparison, greatest);
          default -> compare(operand, comparison, least);
        };
    RexNode surelyHolds = rex.makeCall(SqlStdOperatorTable.IS_TRUE, holds);
    if (!test.getType().isNullable()) {
      return surelyHolds;
    }
    RelBuilder builder = Rels.builder(rows);
    RexNode meetsNull =
        builder.or(
            builder.lessThan(known, all),
            builder.and(builder.isNull(operand), builder.greaterThan(all, builder.literal(0))));
    return builder.call(
        SqlStdOperatorTable.CASE,
        surelyHolds,
        builder.literal(true),
        meetsNull,
        rex.makeNullLiteral(test.getType()),
        builder.literal(false));
  }

  private static RelNode summary(RelNode query) {
    RelBuilder builder = Rels.builder(query);
    RexNode value = builder.field(0);
    return builder
        .aggregate(
            builder.groupKey(),
            builder.count(),
            builder.count(value),
            builder.min(value),
            builder.max(value))
        .build();
  }

  private RexNode compare(RexNode a, SqlKind comparison, RexNode b) {
    return rex.makeCall(RexUtil.op(comparison), ofOneType(a, b));
  }

  private List<RexNode> ofOneType(RexNode a, RexNode b) {
    RelDataType type =
        Objects.requireNonNull(
            rex.getTypeFactory().leastRestrictive(List.of(a.getType(), b.getType())));
    return List.of(rex.ensureType(type, a, true), rex.ensureType(type, b, true));
  }

  /**
   * Joins a subquery to each row, and gives the columns that this adds.
   *
   * @param query makes the subquery from the outer row's columns
   * @param finish is applied to it then
   */
  private List<RexNode> join(
      JoinRelType type, Function<List<RexNode>, RelNode> query, UnaryOperator<RelNode> finish) {
    int width = Rels.width(rows);
    CorrelationId id = rows.getCluster().createCorrel();
    RexNode variable = rex.makeCorrel(rows.getRowType(), id);
    List<RexNode> row =
        IntStream.range(0, width).mapToObj(i -> rex.makeFieldAccess(variable, i)).toList();
    RelNode right =
        finish.apply(
            Rewrite.inAllOf(
                query.apply(row),
                outer.replacingColumns(rex, column -> row.get(column - firstColumn))));
    boolean waits =
        inBranch && !Rels.isCorrelated(right) && Rels.contains(right, SubQueryJoiner::canFail);
    rows = Decorrelate.correlate(rows, waits ? new TriedRel(right) : right, id, type);
    if (Rels.size(rows) > MAX_OPERATORS) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "The subqueries make a plan of over %,d steps. Nest fewer, or use EXISTS."
              .formatted(MAX_OPERATORS));
    }
    List<RexNode> added = Rels.columns(rows).subList(width, Rels.width(rows));
    if (!waits) {
      return added;
    }
    return Util.skipLast(added).stream()
        .map(value -> Guarded.onlyIf(rex, Guarded.raise(rex, added.getLast()), value))
        .toList();
  }

  private static boolean canFail(RelNode operator) {
    List<RexNode> expressions =
        switch (operator) {
          case Project project -> project.getProjects();
          case Filter filter -> List.of(filter.getCondition());
          case Join join -> List.of(join.getCondition());
          default -> List.of();
        };
    return expressions.stream()
        .anyMatch(
            part ->
                Guarded.is(part) || RexUtil.findOperatorCall(Functions.AT_MOST_ONE, part) != null);
  }
}
