package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.calcite.util.mapping.Mappings;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Reorders {@code motifs JOIN matches JOIN regions} and the like, so that the two scans meet first
 * and their locus join can be pushed.
 */
record JoinLociFirst(Slots slots) implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    RelNode reordered = operator instanceof Join join ? reordered(join) : null;
    return reordered == null ? operator : reordered;
  }

  private @Nullable RelNode reordered(Join top) {
    if (top.getJoinType() != JoinRelType.INNER
        || !(top.getLeft() instanceof Join first && first.getJoinType() == JoinRelType.INNER)) {
      return null;
    }
    RelNode reordered = reordered(top, first, 0);
    return reordered != null ? reordered : reordered(top, first, 1);
  }

  /** Joins one input of the first join to the third table, and the other input after that. */
  private @Nullable RelNode reordered(Join top, Join first, int input) {
    RelNode early = first.getInput(input);
    RelNode late = first.getInput(1 - input);
    int earlyColumns = early.getRowType().getFieldCount();
    int lateColumns = late.getRowType().getFieldCount();
    int columns = top.getRowType().getFieldCount();
    int pairColumns = columns - lateColumns;
    var moved =
        Mappings.createShiftMapping(
            columns,
            0,
            input == 0 ? 0 : lateColumns,
            earlyColumns,
            earlyColumns,
            earlyColumns + lateColumns,
            pairColumns - earlyColumns,
            pairColumns,
            input == 0 ? earlyColumns : 0,
            lateColumns);
    List<RexNode> onPair = new ArrayList<>();
    List<RexNode> onAll = new ArrayList<>(List.of(RexUtil.apply(moved, first.getCondition())));
    for (RexNode conjunct : RelOptUtil.conjunctions(RexUtil.apply(moved, top.getCondition()))) {
      boolean withinPair =
          ImmutableBitSet.range(pairColumns).contains(RelOptUtil.InputFinder.bits(conjunct));
      (withinPair ? onPair : onAll).add(conjunct);
    }
    Join pair = join(early, top.getRight(), onPair);
    RelNode pushed = new PushLocusJoin(slots).pairs(pair);
    pushed = pushed != null ? pushed : reordered(pair);
    return pushed == null
        ? null
        : Rels.project(join(pushed, late, onAll), RexUtil.apply(moved, Rels.columns(top)));
  }

  private static Join join(RelNode left, RelNode right, List<RexNode> conjuncts) {
    RexNode condition = RexUtil.composeConjunction(Rels.rex(left), conjuncts);
    return LogicalJoin.create(left, right, List.of(), condition, Set.of(), JoinRelType.INNER);
  }
}
