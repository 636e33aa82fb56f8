package org.seqshard.query.sql.language;

import java.lang.reflect.Type;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.jdbc.JavaRecordType;
import org.apache.calcite.jdbc.JavaTypeFactoryImpl;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeMappingRule;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Locus;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.scan.Types;

/** Gives loci their class in generated code, whose keys of many columns must be Comparable. */
final class TypeFactory extends JavaTypeFactoryImpl {
  private final Runnable checkpoint;

  /** Every stage of Calcite asks for types all the time, so this is where planning is stopped. */
  TypeFactory(Runnable checkpoint) {
    super(new TypeSystem());
    this.checkpoint = checkpoint;
  }

  @Override
  protected RelDataType canonize(RelDataType type) {
    checkpoint.run();
    return super.canonize(type);
  }

  /** CASE and UNION may not mix loci with other values, as Calcite would let them. */
  @Override
  public @Nullable RelDataType leastRestrictive(List<RelDataType> types, SqlTypeMappingRule rule) {
    if (types.stream().anyMatch(Types::isLocus)
        && !types.stream().allMatch(type -> Types.isLocus(type) || SqlTypeUtil.isNull(type))) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY,
          "A column mixes loci with other values. Use CAST(locus AS VARCHAR).");
    }
    return super.leastRestrictive(types, rule);
  }

  @Override
  public Type getJavaClass(RelDataType type) {
    checkpoint.run();
    if (SqlTypeUtil.isNull(type)) {
      // Calcite's Void can be neither grouped nor sorted.
      return String.class;
    }
    if (type.isStruct() && !(type instanceof JavaRecordType)) {
      // Calcite would write the query's names into Java source, as the fields of a row's class.
      List<String> names = IntStream.range(0, type.getFieldCount()).mapToObj(i -> "f" + i).toList();
      return super.getJavaClass(createStructType(RelOptUtil.getFieldTypeList(type), names));
    }
    return !(type instanceof JavaType) && Types.isLocus(type)
        ? Locus.class
        : super.getJavaClass(type);
  }
}
