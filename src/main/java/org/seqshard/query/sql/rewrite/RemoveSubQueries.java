package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.scan.Rewrite;

/** Takes the subqueries out of an operator's expressions, and joins them to its input. */
record RemoveSubQueries() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    var outer = new OuterRow(operator.getVariablesSet());
    return switch (operator) {
      case Filter filter when RexUtil.SubQueryFinder.containsSubQuery(filter) ->
          filter(filter.getInput(), filter.getCondition(), outer);
      case Project project when RexUtil.SubQueryFinder.containsSubQuery(project) -> {
        var joiner = new SubQueryJoiner(project.getInput(), outer, 0);
        List<RexNode> columns = joiner.apply(project.getProjects());
        yield Rels.project(joiner.rows(), columns);
      }
      case Join join when RexUtil.SubQueryFinder.containsSubQuery(join) ->
          join.getJoinType() == JoinRelType.INNER
              ? filter(
                  Rels.join(join.getLeft(), join.getRight(), JoinRelType.INNER, List.of()),
                  join.getCondition(),
                  outer)
              : outerJoin(join, outer);
      default -> operator;
    };
  }

  private static RelNode filter(RelNode input, RexNode condition, OuterRow outer) {
    List<RexNode> plain = new ArrayList<>();
    List<RexNode> withSubQueries = new ArrayList<>();
    for (RexNode conjunct : RelOptUtil.conjunctions(condition)) {
      (RexUtil.SubQueryFinder.find(conjunct) == null ? plain : withSubQueries).add(conjunct);
    }
    var joiner = new SubQueryJoiner(Rels.filter(input, plain), outer, 0);
    List<RexNode> others = new ArrayList<>();
    for (RexNode conjunct : withSubQueries) {
      if (!joiner.keepWhere(conjunct)) {
        others.add(conjunct);
      }
    }
    List<RexNode> remaining = joiner.apply(others);
    return Rels.project(Rels.filter(joiner.rows(), remaining), Rels.columns(input));
  }

  /** Each subquery becomes a column of the side that it reads. */
  private static RelNode outerJoin(Join join, OuterRow outer) {
    int leftColumns = Rels.width(join.getLeft());
    var left = new SubQueryJoiner(join.getLeft(), outer, 0);
    var right = new SubQueryJoiner(join.getRight(), outer, leftColumns);
    Map<RexSubQuery, Integer> onLeft = new HashMap<>();
    Map<RexSubQuery, Integer> onRight = new HashMap<>();
    join.getCondition()
        .accept(
            new RexShuttle() {
              @Override
              public RexNode visitSubQuery(RexSubQuery subQuery) {
                ImmutableBitSet read = columnsRead(subQuery, outer);
                if (read.length() <= leftColumns) {
                  onLeft.put(subQuery, left.addColumn(subQuery));
                } else if (read.nextSetBit(0) >= leftColumns) {
                  onRight.put(subQuery, right.addColumn(RexUtil.shift(subQuery, -leftColumns)));
                } else {
                  throw new SeqshardException(
                      ErrorCode.BAD_QUERY,
                      "A subquery in the ON of an outer join can read only one of its sides. Use LEFT JOIN LATERAL.");
                }
                return subQuery;
              }
            });
    int rightStart = Rels.width(left.rows());
    List<RexNode> pair =
        Rels.columns(Rels.join(left.rows(), right.rows(), JoinRelType.INNER, List.of()));
    IntUnaryOperator place =
        column -> column < leftColumns ? column : column - leftColumns + rightStart;
    RexNode condition =
        join.getCondition()
            .accept(
                new RexShuttle() {
                  @Override
                  public RexNode visitInputRef(RexInputRef column) {
                    return pair.get(place.applyAsInt(column.getIndex()));
                  }

                  @Override
                  public RexNode visitSubQuery(RexSubQuery subQuery) {
                    return pair.get(
                        onLeft.containsKey(subQuery)
                            ? onLeft.get(subQuery)
                            : rightStart + Objects.requireNonNull(onRight.get(subQuery)));
                  }
                });
    RelNode joined = Rels.join(left.rows(), right.rows(), join.getJoinType(), List.of(condition));
    return Rels.project(
        joined,
        IntStream.range(0, Rels.width(join))
            .map(place)
            .mapToObj(Rels.columns(joined)::get)
            .toList());
  }

  private static ImmutableBitSet columnsRead(RexSubQuery subQuery, OuterRow outer) {
    ImmutableBitSet.Builder read = RelOptUtil.InputFinder.bits(subQuery).rebuild();
    subQuery.accept(
        new RexShuttle() {
          @Override
          public RexNode visitSubQuery(RexSubQuery part) {
            read.addAll(outer.columnsIn(part.rel));
            return super.visitSubQuery(part);
          }
        });
    return read.build();
  }
}
