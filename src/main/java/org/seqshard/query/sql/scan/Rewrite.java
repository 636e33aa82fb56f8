package org.seqshard.query.sql.scan;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;

/** Replaces an operator by one with the same rows and column types. */
@FunctionalInterface
public interface Rewrite {
  /** The operator itself if the rewrite does not apply to it. */
  RelNode apply(RelNode operator);

  /** Changes the expressions of each operator, those of subqueries included. */
  static RelNode inAllOf(RelNode query, RexShuttle change) {
    Rewrite inOne = operator -> operator.accept(change);
    return inOne.everywhere(query);
  }

  /** Applies the rewrite to each operator, those of subqueries included, inputs first. */
  default RelNode everywhere(RelNode root) {
    List<RelNode> inputs = root.getInputs().stream().map(this::everywhere).toList();
    RelNode copy = inputs.equals(root.getInputs()) ? root : root.copy(root.getTraitSet(), inputs);
    return apply(
        copy.accept(
            new RexShuttle() {
              @Override
              public RexNode visitSubQuery(RexSubQuery original) {
                // The value before IN, ANY or ALL may hold subqueries too.
                var subQuery = (RexSubQuery) super.visitSubQuery(original);
                RelNode rewritten = everywhere(subQuery.rel);
                return rewritten.equals(subQuery.rel) ? subQuery : subQuery.clone(rewritten);
              }
            }));
  }
}
