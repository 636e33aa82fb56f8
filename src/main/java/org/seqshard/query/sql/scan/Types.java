package org.seqshard.query.sql.scan;

import java.util.Optional;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.seqshard.common.columns.ColumnType;

/**
 * Between our column types and Calcite's. A locus is Calcite's ANY, the one type whose values it
 * will group, sort and compare without knowing their class.
 */
public final class Types {
  private Types() {}

  public static RelDataType of(ColumnType type, RelDataTypeFactory types) {
    RelDataType text = types.createSqlType(SqlTypeName.VARCHAR);
    return switch (type) {
      case INTEGER -> types.createSqlType(SqlTypeName.BIGINT);
      case REAL -> types.createSqlType(SqlTypeName.DOUBLE);
      case BOOLEAN -> types.createSqlType(SqlTypeName.BOOLEAN);
      case TEXT -> text;
      case LOCUS -> types.createSqlType(SqlTypeName.ANY);
      case LIST -> types.createArrayType(text, -1);
      case MAP -> types.createMapType(text, text);
    };
  }

  /** Empty for a type that no result can hold. */
  public static Optional<ColumnType> columnType(RelDataType type) {
    return Optional.ofNullable(
        switch (type.getSqlTypeName()) {
          case TINYINT, SMALLINT, INTEGER, BIGINT -> ColumnType.INTEGER;
          case DECIMAL, REAL, FLOAT, DOUBLE -> ColumnType.REAL;
          case BOOLEAN -> ColumnType.BOOLEAN;
          case CHAR, VARCHAR, NULL -> ColumnType.TEXT;
          case ANY -> ColumnType.LOCUS;
          case ARRAY -> ColumnType.LIST;
          case MAP -> ColumnType.MAP;
          default -> null;
        });
  }

  public static boolean isLocus(RelDataType type) {
    return type.getSqlTypeName() == SqlTypeName.ANY;
  }

  public static boolean isText(RelDataType type) {
    return SqlTypeUtil.isCharacter(type);
  }
}
