package org.seqshard.query.sql.run;

import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinInfo;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.rewrite.Rels;
import org.seqshard.query.sql.scan.Types;

/** Replaces the calls on numbers and text that Calcite gets wrong at the edges by our own. */
final class LowerStandardCalls extends RexShuttle {
  private static final Map<SqlKind, SqlOperator> REFUSING_OVERFLOW =
      Map.of(
          SqlKind.PLUS, SqlStdOperatorTable.CHECKED_PLUS,
          SqlKind.MINUS, SqlStdOperatorTable.CHECKED_MINUS,
          SqlKind.TIMES, SqlStdOperatorTable.CHECKED_MULTIPLY);
  private static final Map<SqlOperator, String> OF_INTEGERS =
      Map.of(
          SqlStdOperatorTable.ABS, "absInteger",
          SqlStdOperatorTable.UNARY_MINUS, "negateInteger",
          SqlStdOperatorTable.DIVIDE, "divideInteger");
  private static final Map<SqlOperator, String> OF_TEXT =
      Map.of(
          SqlStdOperatorTable.CHAR_LENGTH, "length",
          SqlLibraryOperators.LEFT, "left",
          SqlLibraryOperators.RIGHT, "right",
          SqlLibraryOperators.SPLIT_PART, "splitPart");

  private final RexBuilder rex;

  /** The equalities that a join looks up by hash, where NaN already equals itself. */
  private final Set<RexNode> hashKeys = Sets.newIdentityHashSet();

  private LowerStandardCalls(RexBuilder rex) {
    this.rex = rex;
  }

  static RelNode in(RelNode operator) {
    var lower = new LowerStandardCalls(Rels.rex(operator));
    if (operator instanceof Join join) {
      RelOptUtil.conjunctions(join.getCondition()).stream()
          .filter(part -> isKeyOf(join, part))
          .forEach(lower.hashKeys::add);
    }
    return operator.accept(lower);
  }

  /** Whether a conjunct of the join's condition equates a column of each side. */
  static boolean isKeyOf(Join join, RexNode conjunct) {
    return !JoinInfo.of(join.getLeft(), join.getRight(), conjunct).leftKeys.isEmpty();
  }

  @Override
  public RexNode visitCall(RexCall original) {
    if (hashKeys.contains(original)) {
      return original;
    }
    if (SqlTypeUtil.isNull(original.getType())) {
      return rex.makeNullLiteral(original.getType());
    }
    if (original.isA(SqlKind.SEARCH) && isReal(original.getOperands().getFirst())) {
      RexNode tests = RexUtil.expandSearch(rex, null, original).accept(this);
      // A search that also tests for NULL is never NULL itself, and a FILTER relies on that type.
      return original.getType().isNullable()
          ? tests
          : rex.makeCall(SqlStdOperatorTable.IS_TRUE, tests);
    }
    RexCall call = (RexCall) super.visitCall(original);
    List<RexNode> operands = call.getOperands();
    if (Types.isLocus(call.getType())
        && call.isA(Set.of(SqlKind.CASE, SqlKind.COALESCE, SqlKind.CAST))) {
      return withNullLoci(call);
    }
    if (call.isA(SqlKind.BINARY_COMPARISON)
        && operands.stream().anyMatch(LowerStandardCalls::isReal)) {
      return call.clone(call.getType(), operands.stream().map(this::order).toList());
    }
    if (call.isA(SqlKind.BINARY_COMPARISON)
        && operands.stream().allMatch(operand -> SqlTypeUtil.isMap(operand.getType()))) {
      return comparingAsSorted(rex, call);
    }
    if (call.isA(Set.of(SqlKind.AND, SqlKind.OR))) {
      return RexUtil.flatten(rex, call);
    }
    if (call.isA(SqlKind.ITEM)
        && operands.getLast().getType().getSqlTypeName() == SqlTypeName.BIGINT) {
      RelDataTypeFactory types = rex.getTypeFactory();
      RelDataType index =
          types.createTypeWithNullability(
              types.createSqlType(SqlTypeName.INTEGER), operands.getLast().getType().isNullable());
      return call.clone(
          call.getType(),
          List.of(
              operands.getFirst(),
              RowFunction.call(rex, index, "index", List.of(operands.getLast()))));
    }
    RexNode ofText = ofText(call);
    return ofText != null ? ofText : ofNumbers(call);
  }

  /** Calcite compares two maps entry by entry, in the order in which their files had them. */
  static RexNode comparingAsSorted(RexBuilder rex, RexCall comparison) {
    return comparison.clone(
        comparison.getType(),
        comparison.getOperands().stream().map(value -> LowerKeys.comparable(rex, value)).toList());
  }

  /** Calcite leaves a NULL among loci without a type, and generated code holds that as text. */
  private RexNode withNullLoci(RexCall call) {
    List<RexNode> operands = new ArrayList<>(call.getOperands());
    for (int i = 0; i < operands.size(); i++) {
      if (SqlTypeUtil.isNull(operands.get(i).getType())
          && !(call.isA(SqlKind.CASE) && RexUtil.isCasePredicate(call, i))) {
        operands.set(i, rex.makeNullLiteral(call.getType()));
      }
    }
    return call.clone(call.getType(), operands);
  }

  private RexNode order(RexNode number) {
    return RowFunction.call(
        rex, bigint(number.getType().isNullable()), "orderOfReal", List.of(number));
  }

  private RexNode ofNumbers(RexCall call) {
    List<RexNode> operands = call.getOperands();
    if (call.getOperator().equals(SqlStdOperatorTable.ROUND)) {
      RexNode places = operands.size() > 1 ? operands.getLast() : integer(0);
      return number(
          call, isReal(call) ? "roundReal" : "roundInteger", List.of(operands.getFirst(), places));
    }
    if (call.getOperator().equals(Functions.MOD)
        || call.getOperator().equals(Functions.REMAINDER)) {
      return number(call, isReal(call) ? "modReal" : "modInteger", operands);
    }
    if (call.getOperator().equals(SqlStdOperatorTable.LOG10)) {
      return number(call, "log10", operands);
    }
    if (call.getOperator().equals(SqlLibraryOperators.LOG2)) {
      return number(call, "log2", operands);
    }
    if (!SqlTypeUtil.isIntType(call.getType())) {
      return call;
    }
    String method = OF_INTEGERS.get(call.getOperator());
    if (method != null) {
      return number(call, method, operands);
    }
    SqlOperator checked = REFUSING_OVERFLOW.get(call.getKind());
    return checked == null ? call : rex.makeCall(call.getType(), checked, operands);
  }

  /** The methods give a long or a double. */
  private RexNode number(RexCall call, String method, List<RexNode> operands) {
    RelDataType type = call.getType();
    return type.getSqlTypeName() == SqlTypeName.INTEGER
        ? RowFunction.call(
            rex,
            type,
            "narrowed",
            List.of(RowFunction.call(rex, bigint(type.isNullable()), method, operands)))
        : RowFunction.call(rex, type, method, operands);
  }

  private @Nullable RexNode ofText(RexCall call) {
    List<RexNode> operands = call.getOperands();
    String method = OF_TEXT.get(call.getOperator());
    if (call.getOperator().equals(SqlStdOperatorTable.SUBSTRING)) {
      method = "substring";
      if (operands.size() == 2) {
        operands = List.of(operands.get(0), operands.get(1), integer(Long.MAX_VALUE));
      }
    } else if (call.isA(SqlKind.POSITION) && operands.size() == 2) {
      method = "position";
    } else if (call.isA(SqlKind.TRIM)) {
      var ends =
          Objects.requireNonNull(
              ((RexLiteral) operands.get(0)).getValueAs(SqlTrimFunction.Flag.class));
      method = "trim";
      operands =
          List.of(
              operands.get(2),
              operands.get(1),
              rex.makeLiteral(ends.getLeft() == 1),
              rex.makeLiteral(ends.getRight() == 1));
    }
    return method == null ? null : RowFunction.call(rex, call.getType(), method, operands);
  }

  private RexNode integer(long value) {
    return rex.makeBigintLiteral(BigDecimal.valueOf(value));
  }

  private RelDataType bigint(boolean nullable) {
    RelDataTypeFactory types = rex.getTypeFactory();
    return types.createTypeWithNullability(types.createSqlType(SqlTypeName.BIGINT), nullable);
  }

  private static boolean isReal(RexNode value) {
    return SqlTypeUtil.isApproximateNumeric(value.getType());
  }
}
