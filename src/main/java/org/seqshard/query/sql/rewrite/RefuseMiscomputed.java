package org.seqshard.query.sql.rewrite;

import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.rex.RexWindowExclusion;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.scan.Rewrite;

/** Refuses what Calcite 1.42 accepts and then answers wrongly. */
record RefuseMiscomputed() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    List<RexNode> conjuncts =
        operator instanceof Filter filter
            ? RelOptUtil.conjunctions(filter.getCondition())
            : List.of();
    return operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver over) {
            check(over);
            return super.visitOver(over);
          }

          @Override
          public RexNode visitSubQuery(RexSubQuery subQuery) {
            // Calcite gives null for some rows that are false, which only a conjunct hides.
            refuseIf(
                isInOfNullableRows(subQuery) && !conjuncts.contains(subQuery),
                "With NULLs, IN of several columns works only as a plain condition of WHERE. Use EXISTS or NOT EXISTS.");
            return super.visitSubQuery(subQuery);
          }
        });
  }

  private static void check(RexOver over) {
    RexWindow window = over.getWindow();
    refuseIf(
        over.isDistinct(),
        "DISTINCT does not work with OVER. Use GROUP BY, and join the groups back.");
    refuseIf(
        window.getExclude() != RexWindowExclusion.EXCLUDE_NO_OTHER, "EXCLUDE is not supported.");
    boolean mayBeEmpty =
        window.getLowerBound().isFollowing() || window.getUpperBound().isPreceding();
    refuseIf(
        over.isA(Set.of(SqlKind.FIRST_VALUE, SqlKind.LAST_VALUE))
            && mayBeEmpty
            && !isNumberWithoutNulls(over.getOperands().getFirst().getType()),
        "first_value and last_value of text, or of a column that can be NULL, need a frame that holds the current row. Use lag or lead.");
    boolean byValue =
        !window.isRows()
            && (window.getLowerBound().getOffset() != null
                || window.getUpperBound().getOffset() != null);
    refuseIf(
        byValue && !window.orderKeys.stream().allMatch(RefuseMiscomputed::ascendsWithoutNulls),
        "RANGE with a distance needs an ascending key that cannot be NULL. Negate the key, or use coalesce.");
  }

  private static boolean isNumberWithoutNulls(RelDataType type) {
    return SqlTypeUtil.isNumeric(type) && !type.isNullable();
  }

  private static boolean ascendsWithoutNulls(RexFieldCollation key) {
    return !key.getDirection().isDescending() && !key.left.getType().isNullable();
  }

  private static boolean isInOfNullableRows(RexSubQuery in) {
    return in.isA(SqlKind.IN) && in.operandCount() > 1 && in.getType().isNullable();
  }

  private static void refuseIf(boolean refused, String reason) {
    if (refused) {
      throw new SeqshardException(ErrorCode.BAD_QUERY, reason);
    }
  }
}
