package org.seqshard.query.sql.language;

import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.calcite.plan.Strong;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperandCountRange;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.type.SqlOperandCountRanges;
import org.apache.calcite.sql.type.SqlOperandTypeChecker;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.seqshard.query.sql.scan.Types;

/** A scalar function of ours. It is null if any operand is. */
final class Function extends SqlFunction {
  private final boolean nullOnlyForNull;

  Function(
      String name, SqlReturnTypeInference result, boolean nullOnlyForNull, Signature operands) {
    super(name, SqlKind.OTHER_FUNCTION, result, null, operands, SqlFunctionCategory.SYSTEM);
    this.nullOnlyForNull = nullOnlyForNull;
  }

  /** Lets Calcite see that a condition turns an outer join into an inner one. */
  @Override
  public Supplier<Strong.Policy> getStrongPolicyInference() {
    return () -> nullOnlyForNull ? Strong.Policy.ANY : Strong.Policy.AS_IS;
  }

  /**
   * The operands that a function takes.
   *
   * @param pattern a regular expression over one letter an operand: L for a locus, T for text, I
   *     for an integer and R for any other number
   * @param complaint what to tell a user whose operands do not fit
   */
  record Signature(String pattern, String complaint) implements SqlOperandTypeChecker {
    @Override
    public boolean checkOperandTypes(SqlCallBinding call, boolean throwOnFailure) {
      List<RelDataType> types = call.collectOperandTypes();
      String letters = types.stream().map(Signature::letter).collect(Collectors.joining());
      boolean fits = Pattern.matches(pattern, letters);
      if (!fits && throwOnFailure) {
        throw new Mistake(call.getCall(), complaint);
      }
      return fits;
    }

    private static String letter(RelDataType type) {
      if (Types.isLocus(type)) {
        return "L";
      }
      if (SqlTypeUtil.isNumeric(type)) {
        return SqlTypeUtil.isIntType(type) ? "I" : "R";
      }
      return Types.isText(type) ? "T" : "?";
    }

    @Override
    public SqlOperandCountRange getOperandCountRange() {
      return SqlOperandCountRanges.any();
    }

    @Override
    public String getAllowedSignatures(SqlOperator operator, String name) {
      return complaint;
    }
  }
}
