package org.seqshard.query.sql.rewrite;

import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlKind;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.wire.Field;

/** Runs the subquery of {@code motif IN (SELECT ...)} or {@code sample IN (SELECT ...)} first. */
record FeedFromSubQuery(Slots slots) implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    // A set has no nulls, so this is right only where false and null are alike.
    List<RexNode> conjuncts =
        switch (operator) {
          case Filter filter -> RelOptUtil.conjunctions(filter.getCondition());
          case Join join -> RelOptUtil.conjunctions(join.getCondition());
          default -> List.of();
        };
    return operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitSubQuery(RexSubQuery in) {

            if (!conjuncts.contains(in)
                || !in.isA(SqlKind.IN)
                || in.operandCount() != 1
                || Rels.isCorrelated(in.rel)) {
              return in;
            }
            RexNode column = in.getOperands().getFirst();
            return Lineage.read(operator, column).stream()
                    .anyMatch(
                        lineage ->
                            lineage.comesFrom(Field.MOTIF) || lineage.comesFrom(Field.SAMPLE))
                ? slots.in(column, in.rel)
                : in;
          }
        });
  }
}
