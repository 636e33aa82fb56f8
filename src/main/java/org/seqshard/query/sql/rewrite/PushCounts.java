package org.seqshard.query.sql.rewrite;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;

/**
 * Has a scan below any GROUP BY send each distinct row once, with its count. The count rides up
 * through filters, projections and joins as a weight, and the aggregate counts and sums by weight.
 */
record PushCounts() implements Rewrite {
  private static final Set<Field> FEW_VALUES =
      Set.of(
          Field.SAMPLE,
          Field.MOTIF,
          Field.CHROM,
          Field.STRAND,
          Field.MISMATCHES,
          Field.TRACK,
          Field.TYPE);
  private static final Set<SqlKind> ADDING = Set.of(SqlKind.COUNT, SqlKind.SUM, SqlKind.SUM0);
  private static final Set<SqlKind> BLIND_TO_REPEATS =
      Set.of(SqlKind.MIN, SqlKind.MAX, SqlKind.GROUPING);

  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Aggregate aggregate)
        || !aggregate.getAggCallList().stream()
            .allMatch(call -> ignoresRepeats(call) || adds(call))) {
      return operator;
    }
    ImmutableBitSet.Builder held = aggregate.getGroupSet().rebuild();
    aggregate.getAggCallList().stream()
        .filter(AggregateCall::isDistinct)
        .forEach(call -> held.addAll(call.getArgList()));
    RelNode weighted = weighted(aggregate.getInput(), held.build()::get);
    if (weighted == null) {
      return operator;
    }
    RelBuilder builder = Rels.builder(weighted);
    List<RelBuilder.AggCall> calls =
        aggregate.getAggCallList().stream()
            .map(
                call ->
                    ignoresRepeats(call) ? builder.aggregateCall(call) : byWeight(builder, call))
            .toList();
    return builder
        .aggregate(builder.groupKey(aggregate.getGroupSet(), aggregate.getGroupSets()), calls)
        .convert(aggregate.getRowType(), false)
        .build();
  }

  private static boolean ignoresRepeats(AggregateCall call) {
    return call.isDistinct() || BLIND_TO_REPEATS.contains(call.getAggregation().getKind());
  }

  private static boolean adds(AggregateCall call) {
    return ADDING.contains(call.getAggregation().getKind());
  }

  private static RelBuilder.AggCall byWeight(RelBuilder builder, AggregateCall call) {
    RexNode weight = builder.fields().getLast();
    List<RexNode> operands = builder.fields(call.getArgList());
    RexNode filter = call.hasFilter() ? builder.field(call.filterArg) : builder.literal(true);
    RelBuilder.AggCall sum;
    if (call.getAggregation().getKind() == SqlKind.COUNT) {
      filter = builder.and(filter, builder.and(operands.stream().map(builder::isNotNull).toList()));
      sum = builder.aggregateCall(SqlStdOperatorTable.SUM0, weight);
    } else if (SqlTypeUtil.isApproximateNumeric(call.getType())) {
      // A product would be rounded.
      sum = builder.aggregateCall(Functions.WEIGHTED_SUM, operands.getFirst(), weight);
    } else {
      RexNode product = builder.call(SqlStdOperatorTable.MULTIPLY, operands.getFirst(), weight);
      sum = builder.aggregateCall(call.getAggregation(), product);
    }
    return filter.isAlwaysTrue() ? sum : sum.filter(filter);
  }

  /**
   * The operator's rows with a last column that says how many each stands for; null if that would
   * not pay.
   *
   * @param held the columns whose distinct values the aggregate holds in memory anyway
   */
  private static @Nullable RelNode weighted(RelNode operator, IntPredicate held) {
    return switch (operator) {
      case ScanRel scan -> counted(scan, held);
      case Filter filter -> {
        RelNode input = weighted(filter.getInput(), held);
        yield input == null ? null : Rels.filter(input, List.of(filter.getCondition()));
      }
      case Project project when !project.containsOver() -> {
        List<RexNode> columns = new ArrayList<>(project.getProjects());
        RelNode input =
            weighted(
                project.getInput(),
                column ->
                    IntStream.range(0, columns.size())
                        .anyMatch(
                            i ->
                                columns.get(i) instanceof RexInputRef ref
                                    && ref.getIndex() == column
                                    && held.test(i)));
        if (input == null) {
          yield null;
        }
        columns.add(Rels.columns(input).getLast());
        yield Rels.project(input, columns);
      }
      case Join join -> weighted(join, held);
      case Union union when union.all -> weighted(union, held);
      default -> null;
    };
  }

  private static @Nullable RelNode weighted(Join join, IntPredicate held) {
    int leftColumns = join.getLeft().getRowType().getFieldCount();
    RelNode left = weighted(join.getLeft(), held);
    RelNode right =
        left == null && join.getJoinType().projectsRight()
            ? weighted(join.getRight(), column -> held.test(column + leftColumns))
            : null;
    if (left == null && right == null) {
      return null;
    }
    RelBuilder builder =
        Rels.builder(left == null ? join.getLeft() : left)
            .push(right == null ? join.getRight() : right);
    builder.join(
        join.getJoinType(), RexUtil.shift(join.getCondition(), leftColumns, left == null ? 0 : 1));
    List<RexNode> columns = new ArrayList<>(builder.fields());
    RexNode weight = columns.remove(left == null ? columns.size() - 1 : leftColumns);
    // A row that an outer join pads with nulls stands for itself.
    columns.add(builder.call(SqlStdOperatorTable.CASE, builder.isNull(weight), one(join), weight));
    return builder.project(columns).build();
  }

  private static @Nullable RelNode weighted(Union union, IntPredicate held) {
    RelBuilder builder = Rels.builder(union);
    boolean pays = false;
    for (RelNode input : union.getInputs()) {
      RelNode weighted = weighted(input, held);
      pays |= weighted != null;
      builder.push(
          weighted != null ? weighted : Rels.builder(input).projectPlus(one(union)).build());
    }
    return pays ? builder.union(true, union.getInputs().size()).build() : null;
  }

  private static RexNode one(RelNode operator) {
    return Rels.rex(operator).makeBigintLiteral(BigDecimal.ONE);
  }

  private static @Nullable RelNode counted(ScanRel scan, IntPredicate held) {
    List<ScanColumn> columns = new ArrayList<>(scan.spec().columns());
    for (int i = 0; i < columns.size(); i++) {
      ScanColumn column = columns.get(i);
      boolean few = column instanceof ScanColumn.Flag || FEW_VALUES.stream().anyMatch(column::is);
      if (scan.spec().grouped() || !(few || (held.test(i) && PushAggregate.canGroupBy(column)))) {
        return null;
      }
    }
    columns.add(new ScanColumn.Total(Measure.COUNT));
    return new ScanRel(scan.getCluster(), scan.spec().withColumns(columns));
  }
}
