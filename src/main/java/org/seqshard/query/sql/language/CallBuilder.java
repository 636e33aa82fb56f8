package org.seqshard.query.sql.language;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Keeps two rules that Calcite's simplifier checks, and breaks when it works out an operand. */
final class CallBuilder extends RexBuilder {
  private static final Set<SqlKind> ARITHMETIC =
      EnumSet.of(
          SqlKind.PLUS,
          SqlKind.MINUS,
          SqlKind.TIMES,
          SqlKind.DIVIDE,
          SqlKind.PLUS_PREFIX,
          SqlKind.MINUS_PREFIX,
          SqlKind.FLOOR,
          SqlKind.CEIL);

  private static final Set<SqlKind> EQUALITIES = EnumSet.of(SqlKind.EQUALS, SqlKind.NOT_EQUALS);

  CallBuilder(TypeFactory types) {
    super(types);
  }

  /** A comparison that is known to hold may have no plain NULL, as {@code nullif(1, 1)} becomes. */
  @Override
  public RexNode makeCall(
      SqlParserPos position, SqlOperator operator, List<? extends RexNode> operands) {
    if (!SqlKind.ORDER_COMPARISON.contains(operator.getKind())
        && !EQUALITIES.contains(operator.getKind())) {
      return super.makeCall(position, operator, operands);
    }
    List<RexNode> wrapped = new ArrayList<>(operands);
    wrapped.replaceAll(
        operand -> RexUtil.isNullLiteral(operand, false) ? nullable(operand) : operand);
    return super.makeCall(position, operator, wrapped);
  }

  /** Arithmetic is nullable only if an operand is, and {@code nullif(5, 0)} becomes a plain 5. */
  @Override
  public RexNode makeCall(
      SqlParserPos position, RelDataType type, SqlOperator operator, List<RexNode> operands) {
    if (!ARITHMETIC.contains(operator.getKind())
        || !type.isNullable()
        || operands.stream().anyMatch(operand -> operand.getType().isNullable())) {
      return super.makeCall(position, type, operator, operands);
    }
    List<RexNode> widened = new ArrayList<>(operands);
    widened.add(nullable(widened.removeLast()));
    return super.makeCall(position, type, operator, widened);
  }

  private RexNode nullable(RexNode value) {
    return makeAbstractCast(
        typeFactory.createTypeWithNullability(value.getType(), true), value, false);
  }
}
