package org.seqshard.query.sql.language;

import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystemImpl;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Calcite's own sums and averages keep their operand's type, and so wrap or round. */
final class TypeSystem extends RelDataTypeSystemImpl {
  @Override
  public RelDataType deriveSumType(RelDataTypeFactory types, RelDataType operand) {
    return like(
        operand, SqlTypeUtil.isIntType(operand) ? SqlTypeName.BIGINT : SqlTypeName.DOUBLE, types);
  }

  @Override
  public RelDataType deriveAvgAggType(RelDataTypeFactory types, RelDataType operand) {
    return like(operand, SqlTypeName.DOUBLE, types);
  }

  @Override
  public boolean shouldConvertRaggedUnionTypesToVarying() {
    return true;
  }

  private static RelDataType like(RelDataType operand, SqlTypeName name, RelDataTypeFactory types) {
    return types.createTypeWithNullability(types.createSqlType(name), operand.isNullable());
  }
}
