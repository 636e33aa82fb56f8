package org.seqshard.query.sql.language;

import com.google.common.collect.Streams;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a join makes two columns of one name equal, one on each of its sides. A locus holds
 * its sample and chrom, so loci that meet do that for those.
 */
record EqualColumns(SqlJoin join, String column) {
  private static final Set<SqlKind> PASSING_ON_NULL =
      EnumSet.of(
          SqlKind.EQUALS,
          SqlKind.NOT_EQUALS,
          SqlKind.LESS_THAN,
          SqlKind.LESS_THAN_OR_EQUAL,
          SqlKind.GREATER_THAN,
          SqlKind.GREATER_THAN_OR_EQUAL,
          SqlKind.PLUS,
          SqlKind.MINUS,
          SqlKind.TIMES,
          SqlKind.DIVIDE);

  /** Whether they are equal in each row for which the condition is true. */
  boolean followFrom(@Nullable SqlNode condition) {
    if (condition instanceof SqlNodeList using) {
      return isOfLocus() && SqlIdentifier.simpleNames(using).contains("locus");
    }
    if (!(condition instanceof SqlCall call)) {
      return false;
    }
    List<SqlNode> operands = call.getOperandList();
    return switch (call.getKind()) {
      case AND, IS_TRUE -> operands.stream().anyMatch(this::followFrom);
      case OR -> operands.stream().allMatch(this::followFrom);
      case EQUALS, IS_NOT_DISTINCT_FROM ->
          equates(operands.getFirst(), operands.getLast()) || isNullApart(call);
      case GREATER_THAN -> overlapsBy(operands.getFirst(), operands.getLast()) || isNullApart(call);
      case LESS_THAN -> overlapsBy(operands.getLast(), operands.getFirst()) || isNullApart(call);
      case BETWEEN, IN, IS_NOT_NULL -> isNullApart(operands.getFirst());
      default ->
          (LocusCall.isPredicate(Operators.resolve(call.getOperator())) && takesBothLoci(call))
              || isNullApart(call);
    };
  }

  private boolean equates(SqlNode a, SqlNode b) {
    return (a.getKind() == SqlKind.ROW && b.getKind() == SqlKind.ROW)
        ? Streams.zip(Trees.parts(a).stream(), Trees.parts(b).stream(), this::equates)
            .anyMatch(equal -> equal)
        : (areOfBothSides(a, b, column) || areLoci(a, b));
  }

  /** A slot holds no negative number. */
  private boolean overlapsBy(SqlNode length, SqlNode moreThan) {
    return isCallTo(Functions.OVERLAP_LENGTH, length)
        && takesBothLoci((SqlCall) length)
        && (isCallTo(Functions.INTEGER_SLOT, moreThan)
            || (moreThan instanceof SqlLiteral number
                && number.getValue() instanceof BigDecimal least
                && least.signum() >= 0));
  }

  /** Whether the value is NULL for loci of different samples or chroms. */
  private boolean isNullApart(SqlNode value) {
    return isCallTo(Functions.DISTANCE, value)
        ? takesBothLoci((SqlCall) value)
        : (value.isA(PASSING_ON_NULL) || isCallTo(Functions.IN_SET, value))
            && Trees.parts(value).stream().anyMatch(this::isNullApart);
  }

  private boolean takesBothLoci(SqlCall call) {
    return call.operandCount() > 1 && areLoci(call.operand(0), call.operand(1));
  }

  private boolean areLoci(SqlNode a, SqlNode b) {
    return isOfLocus() && areOfBothSides(withoutNearest(a), withoutNearest(b), "locus");
  }

  private boolean isOfLocus() {
    return Set.of("sample", "chrom").contains(column);
  }

  private static SqlNode withoutNearest(SqlNode locus) {
    return isCallTo(Functions.NEAREST, locus) && !Trees.parts(locus).isEmpty()
        ? withoutNearest(Trees.parts(locus).getFirst())
        : locus;
  }

  private boolean areOfBothSides(SqlNode a, SqlNode b, String name) {
    return (isOf(join.getLeft(), a, name) && isOf(join.getRight(), b, name))
        || (isOf(join.getLeft(), b, name) && isOf(join.getRight(), a, name));
  }

  private static boolean isOf(SqlNode tables, SqlNode value, String name) {
    return tables instanceof SqlJoin both
        ? isOf(both.getLeft(), value, name) || isOf(both.getRight(), value, name)
        : value instanceof SqlIdentifier read
            && read.names.equals(Arrays.asList(SqlValidatorUtil.alias(tables), name));
  }

  private static boolean isCallTo(SqlOperator function, SqlNode value) {
    return value instanceof SqlCall call && Operators.resolve(call.getOperator()).equals(function);
  }
}
