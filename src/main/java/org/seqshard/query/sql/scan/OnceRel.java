package org.seqshard.query.sql.scan;

import java.util.List;
import org.apache.calcite.plan.Convention;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;

/**
 * Rows that SQL leaves a choice in, such as which ties a LIMIT keeps. All operators of a query that
 * have one number give the same rows, so no rewrite may move anything into one.
 */
public final class OnceRel extends SingleRel {
  private final int number;

  public OnceRel(RelNode input, int number) {
    super(input.getCluster(), input.getCluster().traitSetOf(Convention.NONE), input);
    this.number = number;
  }

  public int number() {
    return number;
  }

  @Override
  public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
    return new OnceRel(sole(inputs), number);
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    return super.explainTerms(writer).item("number", number);
  }
}
