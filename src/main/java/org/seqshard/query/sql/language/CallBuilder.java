package org.seqshard.query.sql.language;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Keeps a rule that Calcite's simplifier asserts and breaks: arithmetic is typed as nullable only
 * if an operand is. It makes 5 of {@code nullif(5, 0)}, and leaves the call above with its old
 * type.
 */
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

  CallBuilder(TypeFactory types) {
    super(types);
  }

  @Override
  public RexNode makeCall(
      SqlParserPos position, RelDataType type, SqlOperator operator, List<RexNode> operands) {
    if (!ARITHMETIC.contains(operator.getKind())
        || !type.isNullable()
        || operands.stream().anyMatch(operand -> operand.getType().isNullable())) {
      return super.makeCall(position, type, operator, operands);
    }
    List<RexNode> widened = new ArrayList<>(operands);
    RexNode last = widened.removeLast();
    widened.add(
        makeAbstractCast(typeFactory.createTypeWithNullability(last.getType(), true), last, false));
    return super.makeCall(position, type, operator, widened);
  }
}
