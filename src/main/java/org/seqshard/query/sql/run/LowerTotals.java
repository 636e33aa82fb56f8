package org.seqshard.query.sql.run;

import java.util.List;
import org.apache.calcite.rel.RelCollations;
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
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.Types;

/**
 * Gives sums, minima and maxima to our own classes, once the scans have taken those that they can
 * and DISTINCT has been written out, which adds more.
 */
final class LowerTotals implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (operator instanceof Aggregate groups) {
      return LowerAggregates.withCalls(groups, LowerTotals::lowered);
    }
    RexBuilder rex = operator.getCluster().getRexBuilder();
    return operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver over) {
            RelDataType type = over.getType();
            Class<?> own = implementation(over.getAggOperator(), type, true);
            return own == null
                ? over
                : over(
                    rex,
                    LowerAggregates.function(own, type),
                    type,
                    over.getOperands(),
                    over.getWindow());
          }
        });
  }

  private static AggregateCall lowered(AggregateCall call) {
    Class<?> own = implementation(call.getAggregation(), call.getType(), false);
    // The min that DISTINCT puts over a string_agg keeps its ORDER BY, with stale column numbers.
    AggregateCall unordered = call.withCollation(RelCollations.EMPTY);
    AggregateCall sound = call.getAggregation().getKind() == SqlKind.MIN ? unordered : call;
    return own == null ? sound : LowerAggregates.callTo(own, sound, call.isDistinct());
  }

  /** Null where Calcite's own will do. A window's texts are charged for with its rows. */
  private static @Nullable Class<?> implementation(
      SqlAggFunction function, RelDataType type, boolean inWindow) {
    if (SqlTypeUtil.isMap(type) && function.getKind() == SqlKind.MIN) {
      return ExtremeMap.LeastMap.class;
    }
    if (SqlTypeUtil.isMap(type) && function.getKind() == SqlKind.MAX) {
      return ExtremeMap.GreatestMap.class;
    }
    boolean real = SqlTypeUtil.isApproximateNumeric(type);
    boolean keptText = Types.isText(type) && !inWindow;
    return switch (function.getKind()) {
      case SUM, SUM0 ->
          real ? (inWindow ? ExactSum.OfFrame.class : ExactSum.class) : CheckedSum.class;
      case MIN ->
          real ? ExtremeReal.LeastReal.class : keptText ? ExtremeText.LeastText.class : null;
      case MAX ->
          real ? ExtremeReal.GreatestReal.class : keptText ? ExtremeText.GreatestText.class : null;
      case LISTAGG, STRING_AGG -> JoinedTexts.class;
      default -> function.equals(Functions.WEIGHTED_SUM) ? ExactSum.Weighted.class : null;
    };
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
