package org.seqshard.query.sql.language;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.linq4j.Ord;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.shape.Shape;

/** Turns the holes of a shape, and our own spellings, into calls that Calcite can validate. */
final class Desugar extends SqlShuttle {
  private static final Set<String> STRAND_WORDS = Set.of("same", "opposite");

  private final List<Shape.Hole> holes;

  private Desugar(List<Shape.Hole> holes) {
    this.holes = holes;
  }

  static SqlNode of(SqlNode query, List<Shape.Hole> holes) {
    return Objects.requireNonNull(query.accept(new Desugar(holes)));
  }

  @Override
  public SqlNode visit(SqlDynamicParam parameter) {
    Shape.Hole hole = holes.get(parameter.getIndex());
    SqlParserPos position = parameter.getParserPosition();
    SqlOperator slot =
        switch (hole.kind()) {
          case TEXT, TEXTS -> Functions.TEXT_SLOT;
          case INTEGER, INTEGERS -> Functions.INTEGER_SLOT;
        };
    return slot.createCall(position, SqlLiteral.createExactNumeric("" + hole.slot(), position));
  }

  /** Calcite's decimals have 19 digits in all, which {@code 100.0 * a / b} soon overflows. */
  @Override
  public SqlNode visit(SqlLiteral literal) {
    if (literal.getTypeName() == SqlTypeName.BOOLEAN && literal.getValue() == null) {
      // The parser takes this name for a truth value.
      return new SqlIdentifier("unknown", literal.getParserPosition());
    }
    return literal instanceof SqlNumericLiteral number && number.isExact() && !number.isInteger()
        ? real(number)
        : literal;
  }

  private static SqlNode real(SqlNumericLiteral number) {
    return SqlLiteral.createApproxNumeric(number.toValue(), number.getParserPosition());
  }

  /** Calcite cannot hold integers and doubles in one column of VALUES. */
  private static void widenMixedColumns(SqlCall values) {
    Set<Integer> reals = new HashSet<>();
    for (SqlNode row : values.getOperandList()) {
      for (Ord<SqlNode> cell : Ord.zip(((SqlCall) row).getOperandList())) {
        if (cell.e instanceof SqlNumericLiteral number && !number.isExact()) {
          reals.add(cell.i);
        }
      }
    }
    for (SqlNode row : values.getOperandList()) {
      for (Ord<SqlNode> cell : Ord.zip(((SqlCall) row).getOperandList())) {
        if (cell.e instanceof SqlNumericLiteral number && reals.contains(cell.i)) {
          ((SqlCall) row).setOperand(cell.i, real(number));
        }
      }
    }
  }

  @Override
  public @Nullable SqlNode visit(SqlCall parsed) {
    SqlCall call = (SqlCall) Objects.requireNonNull(super.visit(parsed));
    if (call instanceof SqlOrderBy order) {
      order.orderList.replaceAll(Desugar::withHiddenWiths);
      if (order.query instanceof SqlOrderBy inner) {
        // Calcite cannot put one directly on another.
        SqlSelect select = selectAllFrom(inner, order.getParserPosition());
        select.setOrderBy(order.orderList);
        select.setOffset(order.offset);
        select.setFetch(order.fetch);
        return select;
      }
    }
    if (!(call instanceof SqlBasicCall)) {
      return call;
    }
    SqlParserPos position = call.getParserPosition();
    if (call.isA(Set.of(SqlKind.IN, SqlKind.NOT_IN)) && isLiftedList(parsed.operand(1))) {
      SqlNode in =
          Functions.IN_SET.createCall(
              position, call.operand(0), call.<SqlNodeList>operand(1).getFirst());
      return call.getKind() == SqlKind.IN ? in : SqlStdOperatorTable.NOT.createCall(position, in);
    }
    if (call.getKind() == SqlKind.VALUES) {
      widenMixedColumns(call);
    }
    if (call.getKind() == SqlKind.WITHIN_GROUP) {
      return percentile(call.operand(0), call.operand(1));
    }
    if (call.isA(Set.of(SqlKind.CAST, SqlKind.SAFE_CAST))
        && !call.getOperator().equals(SqlLibraryOperators.INFIX_CAST)) {
      return cast(call.getOperator(), call.operand(0), call.operand(1), position);
    }
    // A shape spells x::t as x[NULL::t].
    if (call.getKind() == SqlKind.ITEM
        && call.operand(1) instanceof SqlCall subscript
        && subscript.getOperator().getName().equals("::")) {
      return cast(SqlStdOperatorTable.CAST, call.operand(0), subscript.operand(1), position);
    }
    SqlOperator operator = Operators.resolve(call.getOperator());
    if (Set.of("sum", "avg").contains(Operators.name(operator))
        && call.operandCount() == 1
        && SqlUtil.isNullLiteral(call.operand(0), false)) {
      // Calcite leaves it without a type.
      call.setOperand(
          0, cast(SqlStdOperatorTable.CAST, call.operand(0), SqlTypeName.DOUBLE, position));
    }
    if (operator.getKind() == SqlKind.MOD) {
      return Functions.REMAINDER.createCall(position, call.getOperandList());
    }
    if (operator.getKind() == SqlKind.STRING_AGG && call.operandCount() > 0) {
      // Calcite types it as its operand, though it is NULL for no rows.
      call.setOperand(
          0,
          new SqlCase(
              position,
              null,
              SqlNodeList.of(SqlLiteral.createBoolean(true, position)),
              SqlNodeList.of(call.<SqlNode>operand(0)),
              SqlLiteral.createNull(position)));
      List<SqlNode> operands = new ArrayList<>(call.getOperandList());
      if (operands.size() == 1 || operands.get(1) instanceof SqlNodeList) {
        operands.add(1, SqlLiteral.createCharString(",", position));
        return operator.createCall(call.getFunctionQuantifier(), position, operands);
      }
      if (!(operands.get(1) instanceof SqlCharStringLiteral)) {
        // Calcite would leave out each row whose separator is NULL.
        call.setOperand(
            1,
            SqlStdOperatorTable.COALESCE.createCall(
                position, operands.get(1), SqlLiteral.createCharString("", position)));
      }
    }
    if (operator.equals(Functions.MEDIAN)) {
      List<SqlNode> operands = new ArrayList<>(call.getOperandList());
      operands.add(SqlLiteral.createApproxNumeric("0.5", position));
      return operator.createCall(call.getFunctionQuantifier(), position, operands);
    }
    if (operator.equals(Functions.PERCENTILE_CONT) && call.operandCount() != 1) {
      throw new Mistake(call, operator.getAllowedSignatures());
    }
    return LocusCall.relatesLoci(operator) ? withStrands(operator, call) : call;
  }

  /** Calcite takes the name of a WITH in a key of ORDER BY for a column, but enters no SELECT. */
  private static SqlNode withHiddenWiths(SqlNode key) {
    return Objects.requireNonNull(
        key.accept(
            new SqlShuttle() {
              @Override
              public @Nullable SqlNode visit(SqlCall call) {
                if ((call instanceof SqlOrderBy order ? order.query : call) instanceof SqlWith) {
                  return selectAllFrom(call, call.getParserPosition());
                }
                return call.isA(SqlKind.QUERY) ? call : super.visit(call);
              }
            }));
  }

  private static SqlSelect selectAllFrom(SqlNode query, SqlParserPos at) {
    SqlNodeList all = SqlNodeList.of(SqlIdentifier.star(at));
    return new SqlSelect(
        at, null, all, query, null, null, null, null, null, null, null, null, null);
  }

  private static SqlNode percentile(SqlNode function, SqlNodeList order) {
    if (!(function instanceof SqlCall call
        && Operators.resolve(call.getOperator()).equals(Functions.PERCENTILE_CONT))) {
      throw new Mistake(function, "Only percentile_cont takes WITHIN GROUP.");
    }
    BigDecimal fraction =
        call.operand(0) instanceof SqlNumericLiteral number ? number.bigDecimalValue() : null;
    if (fraction == null
        || fraction.signum() < 0
        || fraction.doubleValue() > 1
        || order.size() != 1
        || call.getFunctionQuantifier() != null) {
      throw new Mistake(call, Functions.PERCENTILE_CONT.getAllowedSignatures());
    }
    SqlNode key = order.getFirst();
    while (key.isA(Set.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST))) {
      fraction = key.getKind() == SqlKind.DESCENDING ? BigDecimal.ONE.subtract(fraction) : fraction;
      key = ((SqlCall) key).operand(0);
    }
    SqlParserPos position = call.getParserPosition();
    return Functions.PERCENTILE_CONT.createCall(
        position, key, SqlLiteral.createApproxNumeric(fraction.toString(), position));
  }

  /**
   * Calcite's DECIMAL cuts digits off, all of them if no scale is given, and a comparison forgets
   * the length of a VARCHAR. So those become a double and plain text, rounded or cut.
   */
  private static SqlNode cast(
      SqlOperator cast, SqlNode value, SqlDataTypeSpec type, SqlParserPos position) {
    int precision =
        type.getTypeNameSpec() instanceof SqlBasicTypeNameSpec t ? t.getPrecision() : -1;
    int scale = type.getTypeNameSpec() instanceof SqlBasicTypeNameSpec t ? t.getScale() : -1;
    SqlNode size = SqlLiteral.createExactNumeric("" + precision, position);
    SqlNode decimals = SqlLiteral.createExactNumeric("" + Math.max(0, scale), position);
    return switch (type.getTypeName().toString().toLowerCase(Locale.ROOT)) {
      case "decimal" -> {
        SqlNode real = cast(cast, value, SqlTypeName.DOUBLE, position);
        yield precision < 0 ? real : SqlStdOperatorTable.ROUND.createCall(position, real, decimals);
      }
      case "varchar", "text" -> {
        SqlNode text = cast(cast, value, SqlTypeName.VARCHAR, position);
        yield precision < 0 ? text : SqlLibraryOperators.LEFT.createCall(position, text, size);
      }
      case "float", "real" -> cast(cast, value, SqlTypeName.DOUBLE, position);
      default -> cast.createCall(position, value, type);
    };
  }

  private static SqlNode cast(
      SqlOperator cast, SqlNode value, SqlTypeName type, SqlParserPos position) {
    return cast.createCall(
        position, value, new SqlDataTypeSpec(new SqlBasicTypeNameSpec(type, position), position));
  }

  private boolean isLiftedList(SqlNode operand) {
    return operand instanceof SqlNodeList list
        && list.getFirst() instanceof SqlDynamicParam parameter
        && Set.of(Shape.Kind.TEXTS, Shape.Kind.INTEGERS)
            .contains(holes.get(parameter.getIndex()).kind());
  }

  /** A locus has no strand, so a stranded call reads the strand column beside each locus. */
  private static SqlCall withStrands(SqlOperator operator, SqlCall call) {
    List<SqlNode> operands = new ArrayList<>(call.getOperandList());
    int plain = LocusCall.plainOperands(operator);
    if (operands.size() > plain) {
      if (operands.size() > plain + 1
          || !(operands.getLast() instanceof SqlCharStringLiteral word
              && STRAND_WORDS.contains(word.getValueAs(String.class)))) {
        throw new Mistake(operands.getLast(), "Only 'same' or 'opposite' can stand here.");
      }
      if (!isLocusColumn(call.operand(0))) {
        throw new Mistake(
            call.operand(0),
            "Comparing strands needs a column named locus beside one named strand.");
      }
      for (SqlNode locus : call.getOperandList().subList(0, 2)) {
        if (isLocusColumn(locus)) {
          operands.add(sibling((SqlIdentifier) locus, "strand"));
        }
      }
    }
    return operator.createCall(call.getParserPosition(), operands);
  }

  private static boolean isLocusColumn(SqlNode node) {
    return node instanceof SqlIdentifier column && column.names.getLast().equals("locus");
  }

  private static SqlIdentifier sibling(SqlIdentifier column, String name) {
    return column.setName(column.names.size() - 1, name);
  }
}
