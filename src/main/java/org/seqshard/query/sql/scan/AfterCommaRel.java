package org.seqshard.query.sql.scan;

import java.util.List;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;

/**
 * Marks a RIGHT or FULL join whose left side still starts with the tables before a comma. It must
 * be made anew for each row of those.
 */
public final class AfterCommaRel extends SingleRel {
  private final int columnsBefore;

  public AfterCommaRel(RelNode join, int columnsBefore) {
    super(join.getCluster(), join.getTraitSet(), join);
    this.columnsBefore = columnsBefore;
  }

  /** How many columns the tables before the comma have. */
  public int columnsBefore() {
    return columnsBefore;
  }

  @Override
  public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
    return new AfterCommaRel(sole(inputs), columnsBefore);
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return super.explainTerms(writer).item("columnsBefore", columnsBefore);
  }
}
