package org.seqshard.query.sql.run;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowBounds;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Works ntile out from a row's number. Calcite's own skips buckets, and scatters the larger ones.
 */
final class LowerNtile implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    RexBuilder rex = operator.getCluster().getRexBuilder();
    return operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver over) {
            return over.isA(SqlKind.NTILE) ? bucket(rex, over) : over;
          }
        });
  }

  private static RexNode bucket(RexBuilder rex, RexOver ntile) {
    RexWindow window = ntile.getWindow();
    RexNode row =
        rex.makeOver(
            ntile.getType(),
            SqlStdOperatorTable.ROW_NUMBER,
            List.of(),
            window.partitionKeys,
            window.orderKeys,
            RexWindowBounds.UNBOUNDED_PRECEDING,
            RexWindowBounds.CURRENT_ROW,
            true,
            true,
            false,
            false);
    RexNode rows =
        rex.makeOver(
            ntile.getType(),
            SqlStdOperatorTable.COUNT,
            List.of(),
            window.partitionKeys,
            ImmutableList.of(),
            RexWindowBounds.UNBOUNDED_PRECEDING,
            RexWindowBounds.UNBOUNDED_FOLLOWING,
            false,
            true,
            false,
            false);
    return RowFunction.call(
        rex, ntile.getType(), "ntile", List.of(row, rows, ntile.getOperands().getFirst()));
  }
}
