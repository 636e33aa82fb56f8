package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.tools.RelBuilder;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Condition;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.Side;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;

/** Lets a scan do all of a GROUP BY whose keys are its columns and whose calls are its measures. */
record PushAggregate() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Aggregate aggregate) || !Aggregate.isSimple(aggregate)) {
      return operator;
    }
    ScanView view = ScanView.of(aggregate.getInput());
    if (view == null || !view.conjuncts().isEmpty()) {
      return operator;
    }
    List<ScanColumn> wanted = new ArrayList<>();
    for (int key : aggregate.getGroupSet()) {
      ScanColumn column = view.column(view.projects().get(key));
      if (column == null || !canGroupBy(column)) {
        return operator;
      }
      wanted.add(column);
    }
    for (AggregateCall call : aggregate.getAggCallList()) {
      Measure measure = measure(view, call, wanted);
      if (measure == null) {
        return operator;
      }
      wanted.add(new ScanColumn.Total(measure));
    }
    List<ScanColumn> columns = new ArrayList<>(wanted.stream().distinct().toList());
    if (aggregate.getAggCallList().isEmpty()) {
      columns.add(new ScanColumn.Total(Measure.COUNT));
    }
    RelBuilder builder =
        Rels.builder(new ScanRel(operator.getCluster(), view.spec().withColumns(columns)));
    builder.project(builder.fields(wanted.stream().map(columns::indexOf).toList()));
    if (aggregate.getGroupCount() == 0) {
      addRowForNoRows(builder, aggregate.getAggCallList());
    }
    return builder.convert(aggregate.getRowType(), false).build();
  }

  static boolean canGroupBy(ScanColumn column) {
    // A scan would split the rows that have no nearest locus by their contigs.
    return !(column.is(Field.SCORE)
        || column.is(Field.ATTRIBUTES)
        || (column instanceof ScanColumn.Nearest && column.type() == ColumnType.LOCUS));
  }

  /** Without GROUP BY, SQL gives one row even where the scan gives none. */
  private static void addRowForNoRows(RelBuilder builder, List<AggregateCall> calls) {
    List<RelBuilder.AggCall> sums = new ArrayList<>();
    for (AggregateCall call : calls) {
      var sum = call.getType().isNullable() ? SqlStdOperatorTable.SUM : SqlStdOperatorTable.SUM0;
      sums.add(builder.aggregateCall(sum, builder.field(sums.size())));
    }
    builder.aggregate(builder.groupKey(), sums);
  }

  private static @Nullable Measure measure(
      ScanView view, AggregateCall call, List<ScanColumn> keys) {
    List<RexNode> operands = call.getArgList().stream().map(view.projects()::get).toList();
    if (call.isDistinct()
        || call.hasFilter()
        || operands.stream().anyMatch(o -> o.getType().isNullable())) {
      return null;
    }
    if (call.getAggregation().equals(Functions.COVERED_BASES)) {
      return view.column(operands.getFirst()) instanceof ScanColumn.Locus
              && coversOneTrack(view, keys)
          ? Measure.COVERED_BASES
          : null;
    }
    return switch (call.getAggregation().getKind()) {
      case COUNT -> Measure.COUNT;
      case SUM, SUM0 -> operands.getFirst() instanceof RexCall summed ? sumOf(view, summed) : null;
      default -> null;
    };
  }

  private static @Nullable Measure sumOf(ScanView view, RexCall summed) {
    List<@Nullable ScanColumn> operands = new ArrayList<>();
    summed.getOperands().forEach(operand -> operands.add(view.column(operand)));
    if (summed.getOperator().equals(Functions.OVERLAP_LENGTH)
        && operands.containsAll(Set.of(new ScanColumn.Locus(false), new ScanColumn.Locus(true)))) {
      return Measure.SUM_OVERLAP_LENGTH;
    }
    return summed.isA(SqlKind.MINUS)
            && operands.equals(
                List.of(
                    new ScanColumn.Plain(Field.CHROM_END, false),
                    new ScanColumn.Plain(Field.CHROM_START, false)))
        ? Measure.SUM_LEFT_LENGTH
        : null;
  }

  /** An engine counts a base once for each track that covers it. */
  private static boolean coversOneTrack(ScanView view, List<ScanColumn> keys) {
    Side side = view.spec().left();
    return !side.matches()
        && view.spec().join() == null
        && keys.stream().noneMatch(ScanColumn.Nearest.class::isInstance)
        && (keys.stream().anyMatch(key -> key.is(Field.TRACK))
            || side.conditions().stream()
                .anyMatch(c -> c instanceof Condition.In in && in.namesOneTrack()));
  }
}
