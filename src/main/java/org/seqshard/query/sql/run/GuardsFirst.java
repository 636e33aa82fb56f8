package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.seqshard.query.sql.rewrite.Guarded;
import org.seqshard.query.sql.rewrite.Rels;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Has an AND or an OR try its {@link Guarded} parts last, and only if the others leave it open.
 * Calcite reorders the parts, and its generated code evaluates them all.
 */
final class GuardsFirst implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    RexBuilder rex = Rels.rex(operator);
    var inner =
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall original) {
            RexCall call = (RexCall) super.visitCall(original);
            return call.isA(Set.of(SqlKind.AND, SqlKind.OR)) && Guarded.is(call)
                ? lazy(rex, call)
                : call;
          }
        };
    if (operator instanceof Filter filter) {
      RexNode condition =
          Guarded.allTrue(rex, inner.apply(RelOptUtil.conjunctions(filter.getCondition())));
      return Rels.filter(filter.getInput(), List.of(condition));
    }
    if (operator instanceof Join join) {
      // The keys must stay plain, to be hashed.
      List<RexNode> parts =
          new ArrayList<>(inner.apply(RelOptUtil.conjunctions(join.getCondition())));
      if (parts.stream().anyMatch(Guarded::is)) {
        List<RexNode> others =
            parts.stream().filter(part -> !LowerStandardCalls.isKeyOf(join, part)).toList();
        parts.removeAll(others);
        parts.add(Guarded.allTrue(rex, others));
      }
      return Rels.withConditions(join, parts);
    }
    return operator.accept(inner);
  }

  /** A guarded part is not repeated, so nesting cannot double the expression at each level. */
  private static RexNode lazy(RexBuilder rex, RexCall call) {
    boolean decisive = call.isA(SqlKind.OR);
    List<RexNode> guards = call.getOperands().stream().filter(part -> !Guarded.is(part)).toList();
    if (guards.isEmpty()) {
      return call;
    }
    RexNode decided =
        decisive
            ? rex.makeCall(SqlStdOperatorTable.IS_TRUE, RexUtil.composeDisjunction(rex, guards))
            : rex.makeCall(SqlStdOperatorTable.IS_FALSE, RexUtil.composeConjunction(rex, guards));
    return rex.makeCall(
        call.getType(),
        SqlStdOperatorTable.CASE,
        List.of(decided, rex.makeLiteral(decisive), call));
  }
}
