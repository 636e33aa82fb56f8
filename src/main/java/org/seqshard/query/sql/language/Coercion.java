package org.seqshard.query.sql.language;

import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.type.SqlTypeFamily;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.implicit.TypeCoercionImpl;
import org.jspecify.annotations.Nullable;

/** Where a function needs a number, text or NULL becomes a double: seqshard has no decimals. */
final class Coercion extends TypeCoercionImpl {
  Coercion(RelDataTypeFactory types, SqlValidator validator) {
    super(types, validator);
  }

  @Override
  public @Nullable RelDataType implicitCast(RelDataType from, SqlTypeFamily expected) {
    RelDataType to = super.implicitCast(from, expected);
    return to != null && SqlTypeUtil.isDecimal(to) ? factory.createSqlType(SqlTypeName.DOUBLE) : to;
  }
}
