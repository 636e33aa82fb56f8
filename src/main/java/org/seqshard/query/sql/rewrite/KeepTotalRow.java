package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Gives a ROLLUP of no rows its total, which Calcite leaves out. An outer join from a single row
 * adds a row of nulls just when there are no groups, and reads the input only once.
 */
record KeepTotalRow() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Aggregate rollup)
        || rollup.getGroupCount() == 0
        || !rollup.getGroupSets().contains(ImmutableBitSet.of())) {
      return operator;
    }
    RelBuilder builder = Rels.builder(LogicalValues.createOneRow(rollup.getCluster())).push(rollup);
    builder.join(JoinRelType.LEFT, builder.literal(true));
    List<RexNode> columns =
        new ArrayList<>(builder.fields().subList(1, 1 + rollup.getGroupCount()));
    for (AggregateCall call : rollup.getAggCallList()) {
      columns.add(orOfNoRows(builder, builder.field(1 + columns.size()), call));
    }
    return builder.project(columns).convert(rollup.getRowType(), false).build();
  }

  /** The call's value, where an outer join has left a null for want of rows. */
  static RexNode orOfNoRows(RelBuilder builder, RexNode value, AggregateCall call) {
    return call.getType().isNullable()
        ? value
        : builder.call(SqlStdOperatorTable.COALESCE, value, builder.literal(ofNoRows(call)));
  }

  /** The aggregates that are never null all count something, but for {@code grouping}. */
  private static long ofNoRows(AggregateCall call) {
    return call.getAggregation().getKind() == SqlKind.GROUPING
        ? (1L << call.getArgList().size()) - 1
        : 0;
  }
}
