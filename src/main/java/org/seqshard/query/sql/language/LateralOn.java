package org.seqshard.query.sql.language;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.function.Predicate;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.logical.LogicalCorrelate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Calcite makes a filter of the ON of a LATERAL or an UNNEST, but its subqueries go on reading a
 * row of both sides, which no operator has. This points them at each side's own row.
 */
final class LateralOn extends RexShuttle {
  private final Correlate join;
  private final Predicate<CorrelationId> isOfBothSides;
  private final CorrelationId rightRow;

  private LateralOn(Correlate join, Predicate<CorrelationId> isOfBothSides) {
    this.join = join;
    this.isOfBothSides = isOfBothSides;
    rightRow = join.getCluster().createCorrel();
  }

  static RelNode mended(Correlate join, Predicate<CorrelationId> isOfBothSides) {
    if (!(join.getRight() instanceof Filter on)
        || RelOptUtil.getVariablesUsed(on).stream().noneMatch(isOfBothSides)) {
      return join;
    }
    var toSides = new LateralOn(join, isOfBothSides);
    RexNode condition = ((Filter) Rewrite.inAllOf(on, toSides)).getCondition();
    RelNode right =
        LogicalFilter.create(on.getInput(), condition, ImmutableSet.of(toSides.rightRow));
    CorrelationId leftRow = join.getCorrelationId();
    return LogicalCorrelate.create(
        join.getLeft(),
        right,
        List.of(),
        leftRow,
        RelOptUtil.correlationColumns(leftRow, right),
        join.getJoinType());
  }

  @Override
  public RexNode visitFieldAccess(RexFieldAccess access) {
    if (!(access.getReferenceExpr() instanceof RexCorrelVariable row)
        || !isOfBothSides.test(row.id)) {
      return access;
    }
    RexBuilder rex = join.getCluster().getRexBuilder();
    RelDataType left = join.getLeft().getRowType();
    int column = access.getField().getIndex();
    RexNode own =
        column < left.getFieldCount()
            ? rex.makeFieldAccess(rex.makeCorrel(left, join.getCorrelationId()), column)
            : rex.makeFieldAccess(
                rex.makeCorrel(join.getRight().getRowType(), rightRow),
                column - left.getFieldCount());
    return own.getType().equals(access.getType())
        ? own
        : rex.makeAbstractCast(access.getType(), own, false);
  }
}
