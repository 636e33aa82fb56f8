package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.wire.Field;

/**
 * Tells the expressions that fail for ordinary values, such as a cast of "NA", and that queries
 * therefore guard with other conditions. Those must be tried first.
 */
public final class Guarded {
  private static final Set<SqlOperator> OPERATORS =
      Set.of(
          Functions.RAISE,
          Functions.REVCOMP,
          SqlStdOperatorTable.LN,
          SqlStdOperatorTable.LOG10,
          SqlLibraryOperators.LOG2);
  private static final Set<SqlOperator> DIVISIONS =
      Set.of(SqlStdOperatorTable.DIVIDE, Functions.MOD, Functions.REMAINDER);

  private static final Set<SqlOperator> CATCHING =
      Set.of(Functions.TRY, Functions.FAILURE, Functions.OR_ANYTHING);

  private Guarded() {}

  public static boolean is(RexNode expression) {
    return expression instanceof RexCall call
        && !CATCHING.contains(call.getOperator())
        && (failsItself(call) || call.getOperands().stream().anyMatch(Guarded::is));
  }

  /** Whether the operator is a projection that computes one. */
  static boolean inProjection(RelNode operator) {
    return operator instanceof Project project
        && project.getProjects().stream().anyMatch(Guarded::is);
  }

  /** Whether the operator is a filter that tests one. */
  static boolean inFilter(RelNode operator) {
    return operator instanceof Filter filter && is(filter.getCondition());
  }

  /** Whether the expression is one, and no part of what defines a search, which a scan must get. */
  static boolean canBeHeldBack(RelNode rows, RexNode condition) {
    return is(condition)
        && Harmless.canTry(condition)
        && RelOptUtil.InputFinder.bits(condition).asList().stream()
            .map(column -> new Lineage(rows, column))
            .noneMatch(read -> read.comesFrom(Field.MOTIF) || read.comesFrom(Field.MISMATCHES));
  }

  /** An AND that tries one part after another, these last. For where NULL is as good as false. */
  public static RexNode allTrue(RexBuilder rex, List<RexNode> conjuncts) {
    if (conjuncts.size() < 2) {
      return RexUtil.composeConjunction(rex, conjuncts);
    }
    List<RexNode> cases = new ArrayList<>();
    for (RexNode conjunct : conjuncts.stream().sorted(Comparator.comparing(Guarded::is)).toList()) {
      cases.add(rex.makeCall(SqlStdOperatorTable.IS_NOT_TRUE, conjunct));
      cases.add(rex.makeLiteral(false));
    }
    cases.add(rex.makeLiteral(true));
    return rex.makeCall(SqlStdOperatorTable.CASE, cases);
  }

  /**
   * A condition that is true if there is no {@link Functions#FAILURE}, and else throws it. With IS
   * NULL, Calcite would not make the call.
   */
  static RexNode raise(RexBuilder rex, RexNode failure) {
    return rex.makeCall(SqlStdOperatorTable.IS_NOT_FALSE, rex.makeCall(Functions.RAISE, failure));
  }

  /** The value, worked out only after the check, or else NULL. */
  static RexNode onlyIf(RexBuilder rex, RexNode check, RexNode value) {
    return rex.makeCall(
        SqlStdOperatorTable.CASE, check, value, rex.makeNullLiteral(value.getType()));
  }

  public static RexNode orAnything(RexBuilder rex, RexNode value) {
    return rex.makeCall(Functions.OR_ANYTHING, value);
  }

  /** The expression with the failures that {@link #orAnything} hides. */
  static RexNode strict(RexNode expression) {
    return expression.accept(
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            return call.getOperator().equals(Functions.OR_ANYTHING)
                ? call.getOperands().getFirst().accept(this)
                : super.visitCall(call);
          }
        });
  }

  private static boolean failsItself(RexCall call) {
    SqlOperator operator = call.getOperator();
    if (DIVISIONS.contains(operator)) {
      return SqlTypeUtil.isIntType(call.getType())
          && !RexUtil.isConstant(call.getOperands().getLast());
    }
    if (operator.equals(Functions.CHECKED_CAST)) {
      return !RexUtil.isConstant(call)
          && !"".equals(RexLiteral.stringValue(call.getOperands().getLast()));
    }
    if (operator.equals(Functions.TAGGED)) {
      return !(call.getOperands().getFirst() instanceof RexInputRef);
    }
    return OPERATORS.contains(operator) && !RexUtil.isConstant(call);
  }
}
