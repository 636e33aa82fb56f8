package org.seqshard.query.sql.run;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeName;
import org.seqshard.query.sql.scan.Rewrite;

/** Gives sums of integers to {@link CheckedSum}, once the scans have taken those that they can. */
final class LowerSums implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (operator instanceof Aggregate groups) {
      return LowerAggregates.withCalls(groups, LowerSums::checked);
    }
    RexBuilder rex = operator.getCluster().getRexBuilder();
    return operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver over) {
            return sumsIntegers(over.getAggOperator(), over.getType()) ? checked(rex, over) : over;
          }
        });
  }

  private static boolean sumsIntegers(SqlAggFunction function, RelDataType type) {
    return (function.getKind() == SqlKind.SUM || function.getKind() == SqlKind.SUM0)
        && type.getSqlTypeName() == SqlTypeName.BIGINT;
  }

  private static AggregateCall checked(AggregateCall call) {
    return sumsIntegers(call.getAggregation(), call.getType())
        ? LowerAggregates.callTo(CheckedSum.class, call, call.isDistinct())
        : call;
  }

  private static RexNode checked(RexBuilder rex, RexOver sum) {
    return over(
        rex,
        LowerAggregates.function(CheckedSum.class, sum.getType()),
        sum.getType(),
        sum.getOperands(),
        sum.getWindow());
  }

  static RexNode over(
      RexBuilder rex,
      SqlAggFunction function,
      RelDataType type,
      List<RexNode> operands,
      RexWindow window) {
    return rex.makeOver(
        type,
        function,
        operands,
        window.partitionKeys,
        window.orderKeys,
        window.getLowerBound(),
        window.getUpperBound(),
        window.isRows(),
        true,
        false,
        false);
  }
}
