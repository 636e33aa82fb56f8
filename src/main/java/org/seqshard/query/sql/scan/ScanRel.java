package org.seqshard.query.sql.scan;

import org.apache.calcite.plan.Convention;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;

/** A scan as a leaf among Calcite's operators. */
public final class ScanRel extends AbstractRelNode {
  private final ScanSpec spec;

  public ScanRel(RelOptCluster cluster, ScanSpec spec) {
    super(cluster, cluster.traitSetOf(Convention.NONE));
    this.spec = spec;
  }

  public ScanSpec spec() {
    return spec;
  }

  @Override
  protected RelDataType deriveRowType() {
    RelDataTypeFactory types = getCluster().getTypeFactory();
    RelDataTypeFactory.Builder row = types.builder();
    for (ScanColumn column : spec.columns()) {
      row.add(column.name(), Types.of(column.type(), types)).nullable(column.nullable());
    }
    return row.uniquify().build();
  }

  /** Calcite takes operators with equal terms for the same operator. */
  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return writer.item("spec", spec);
  }
}
