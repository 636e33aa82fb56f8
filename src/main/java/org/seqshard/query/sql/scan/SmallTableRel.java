package org.seqshard.query.sql.scan;

import org.apache.calcite.plan.Convention;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;

/** A small table as a leaf among Calcite's operators. */
public final class SmallTableRel extends AbstractRelNode {
  private final SmallTable<?> table;

  public SmallTableRel(RelOptCluster cluster, SmallTable<?> table) {
    super(cluster, cluster.traitSetOf(Convention.NONE));
    this.table = table;
  }

  public SmallTable<?> table() {
    return table;
  }

  @Override
  protected RelDataType deriveRowType() {
    RelDataTypeFactory types = getCluster().getTypeFactory();
    RelDataTypeFactory.Builder row = types.builder();
    table.columns().forEach(column -> row.add(column.name(), Types.of(column.type(), types)));
    return row.build();
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return writer.item("table", table.name()).item("columns", getRowType().getFieldNames());
  }
}
