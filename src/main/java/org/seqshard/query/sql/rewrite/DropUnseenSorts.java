package org.seqshard.query.sql.rewrite;

import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.seqshard.query.sql.scan.OnceRel;

/**
 * Drops each ORDER BY of a subquery whose order cannot show. It shows in the answer, and to a
 * LIMIT, a window or a {@code string_agg}, if only projections and filters lie between.
 */
final class DropUnseenSorts {
  private DropUnseenSorts() {}

  static RelNode in(RelNode query) {
    return in(query, true);
  }

  private static RelNode in(RelNode operator, boolean orderShows) {
    if (RelOptUtil.isPureOrder(operator) && !orderShows) {
      return in(operator.getInput(0), false);
    }
    boolean showsBelow =
        switch (operator) {
          case Sort sort -> sort.getSortExps().isEmpty();
          case Project _, Filter _ -> orderShows || OpenChoices.chooses(operator);
          case OnceRel _ -> true;
          default -> OpenChoices.chooses(operator);
        };
    List<RelNode> inputs =
        operator.getInputs().stream().map(input -> in(input, showsBelow)).toList();
    RelNode copy =
        inputs.equals(operator.getInputs())
            ? operator
            : operator.copy(operator.getTraitSet(), inputs);
    return copy.accept(
        new RexShuttle() {
          @Override
          public RexNode visitSubQuery(RexSubQuery subQuery) {
            return ((RexSubQuery) super.visitSubQuery(subQuery)).clone(in(subQuery.rel, false));
          }
        });
  }
}
