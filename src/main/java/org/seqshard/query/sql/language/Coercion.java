package org.seqshard.query.sql.language;

import java.util.List;
import java.util.Objects;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.implicit.TypeCoercionImpl;
import org.jspecify.annotations.Nullable;

/** Mends the casts that Calcite adds to a query. */
final class Coercion extends TypeCoercionImpl {
  Coercion(RelDataTypeFactory types, SqlValidator validator) {
    super(types, validator);
  }

  /**
   * For a UNION or an IN, Calcite casts a column within its select list, where ORDER BY would read
   * the cast in place of the value. So those keys are first written out.
   */
  @Override
  public boolean rowTypeCoercion(
      @Nullable SqlValidatorScope scope, SqlNode query, int column, RelDataType type) {
    if (query instanceof SqlWith with) {
      // Calcite's own leaves the WITH with its old type.
      boolean cast = rowTypeCoercion(scope, with.body, column, type);
      if (cast) {
        updateInferredColumnType(Objects.requireNonNull(scope), with, column, type);
      }
      return cast;
    }
    if (!(query instanceof SqlSelect select) || !select.hasOrderBy()) {
      return super.rowTypeCoercion(scope, query, column, type);
    }
    SqlNodeList order = Objects.requireNonNull(select.getOrderList());
    // A constant orders nothing, and would be taken for a column's number.
    List<SqlNode> keys =
        order.stream()
            .map(key -> writtenOut(select, key))
            .filter(key -> !(Validator.withoutDirection(key) instanceof SqlLiteral))
            .toList();
    boolean cast = super.rowTypeCoercion(scope, query, column, type);
    if (cast) {
      select.setOrderBy(new SqlNodeList(keys, order.getParserPosition()));
      // Conversion looks for each key in this copy, which has not been given the cast.
      Objects.requireNonNull(validator.getRawSelectScope(select))
          .setExpandedSelectList(select.getSelectList());
    }
    return cast;
  }

  private SqlNode writtenOut(SqlSelect select, SqlNode key) {
    if (key instanceof SqlCall direction && !Validator.withoutDirection(key).equals(key)) {
      return direction
          .getOperator()
          .createCall(key.getParserPosition(), writtenOut(select, direction.operand(0)));
    }
    return validator.expandOrderExpr(select, key);
  }

  /** Where a function needs a number, text or NULL becomes a double: seqshard has no decimals. */
  @Override
  public @Nullable RelDataType implicitCast(RelDataType from, SqlTypeFamily expected) {
    RelDataType to = super.implicitCast(from, expected);
    return to != null && SqlTypeUtil.isDecimal(to) ? factory.createSqlType(SqlTypeName.DOUBLE) : to;
  }
}
