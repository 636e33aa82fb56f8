package org.seqshard.query.sql.rewrite;

import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.seqshard.query.sql.language.Functions;

/**
 * Tells the expressions that fail for ordinary values, such as a cast of "NA", and that queries
 * therefore guard with other conditions. Those must be tried first.
 */
public final class Guarded {
  private static final Set<SqlOperator> OPERATORS =
      Set.of(
          Functions.REVCOMP,
          SqlStdOperatorTable.LN,
          SqlStdOperatorTable.LOG10,
          SqlLibraryOperators.LOG2);
  private static final Set<SqlOperator> DIVISIONS =
      Set.of(SqlStdOperatorTable.DIVIDE, Functions.MOD, Functions.REMAINDER);

  private Guarded() {}

  public static boolean is(RexNode expression) {
    return expression instanceof RexCall call
        && !call.getOperator().equals(Functions.TRY)
        && (failsItself(call) || call.getOperands().stream().anyMatch(Guarded::is));
  }

  /** Whether the operator is a projection that computes one. */
  static boolean inProjection(RelNode operator) {
    return operator instanceof Project project
        && project.getProjects().stream().anyMatch(Guarded::is);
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
