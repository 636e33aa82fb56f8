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
  /** Trying parts in turn takes more code, and a long chain must still fit one method. */
  private static final int MOST_IN_TURN = 16;

  @Override
  public RelNode apply(RelNode operator) {
    RexBuilder rex = Rels.rex(operator);
    var inner =
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall original) {
            RexCall call = (RexCall) super.visitCall(withTestsInTurn(rex, original));
            return call.isA(Set.of(SqlKind.AND, SqlKind.OR)) && Guarded.is(call)
                ? lazy(rex, call)
                : call;
          }
        };
    if (operator instanceof Filter filter) {
      RexNode condition = Guarded.allTrue(rex, inner.apply(conjuncts(rex, filter.getCondition())));
      return Rels.filter(filter.getInput(), List.of(condition));
    }
    if (operator instanceof Join join) {
      // The keys must stay plain, to be hashed.
      List<RexNode> parts = new ArrayList<>(inner.apply(conjuncts(rex, join.getCondition())));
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

  private static List<RexNode> conjuncts(RexBuilder rex, RexNode condition) {
    return RelOptUtil.conjunctions(condition).stream().map(part -> inTurn(rex, part)).toList();
  }

  /** A WHEN takes NULL as false, and so does IS TRUE, which stands for an aggregate's FILTER. */
  private static RexCall withTestsInTurn(RexBuilder rex, RexCall call) {
    List<RexNode> operands = new ArrayList<>(call.getOperands());
    for (int i = 0; i < operands.size(); i++) {
      if (call.isA(SqlKind.IS_TRUE)
          || (call.isA(SqlKind.CASE) && RexUtil.isCasePredicate(call, i))) {
        operands.set(i, inTurn(rex, operands.get(i)));
      }
    }
    return operands.equals(call.getOperands()) ? call : call.clone(call.getType(), operands);
  }

  /** Lets one guarded part guard the next. For where NULL is as good as false. */
  private static RexNode inTurn(RexBuilder rex, RexNode condition) {
    long guarded = guardedParts(condition);
    return guarded > 1 && guarded <= MOST_IN_TURN ? is(rex, true, condition) : condition;
  }

  private static long guardedParts(RexNode condition) {
    if (condition instanceof RexCall call
        && call.isA(Set.of(SqlKind.AND, SqlKind.OR, SqlKind.NOT))) {
      return call.getOperands().stream().mapToLong(GuardsFirst::guardedParts).sum();
    }
    return Guarded.is(condition) ? 1 : 0;
  }

  /** Whether the condition has this truth, by as few of its parts as decide that. */
  private static RexNode is(RexBuilder rex, boolean truth, RexNode condition) {
    if (!(condition instanceof RexCall call
        && call.isA(Set.of(SqlKind.AND, SqlKind.OR, SqlKind.NOT))
        && Guarded.is(call))) {
      return rex.makeCall(
          truth ? SqlStdOperatorTable.IS_TRUE : SqlStdOperatorTable.IS_FALSE, condition);
    }
    if (call.isA(SqlKind.NOT)) {
      return is(rex, !truth, call.getOperands().getFirst());
    }
    List<RexNode> parts = call.getOperands().stream().map(part -> is(rex, truth, part)).toList();
    if (call.isA(SqlKind.AND) == truth) {
      return Guarded.allTrue(rex, parts);
    }
    return RexUtil.not(Guarded.allTrue(rex, parts.stream().map(RexUtil::not).toList()));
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
