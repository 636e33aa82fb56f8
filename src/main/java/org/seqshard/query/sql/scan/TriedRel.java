package org.seqshard.query.sql.scan;

import java.util.List;
import org.apache.calcite.plan.Convention;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.seqshard.common.columns.ColumnType;

/**
 * The one row of its input, and then a NULL. If a value fails there, it has NULLs and then that
 * failure, for whoever reads the row to raise.
 */
public final class TriedRel extends SingleRel {
  public TriedRel(RelNode input) {
    super(input.getCluster(), input.getCluster().traitSetOf(Convention.NONE), input);
  }

  @Override
  protected RelDataType deriveRowType() {
    RelDataTypeFactory types = getCluster().getTypeFactory();
    RelDataTypeFactory.Builder columns = types.builder();
    for (RelDataTypeField column : input.getRowType().getFieldList()) {
      columns.add(column.getName(), column.getType()).nullable(true);
    }
    return columns
        .add("failure", Types.of(ColumnType.TEXT, types))
        .nullable(true)
        .uniquify()
        .build();
  }

  @Override
  public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
    return new TriedRel(sole(inputs));
  }
}
