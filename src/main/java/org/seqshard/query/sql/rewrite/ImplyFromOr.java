package org.seqshard.query.sql.rewrite;

import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Adds to a join's condition what an OR that spans both sides says about each side alone, such as
 * its motifs. Calcite's own rule would copy conditions that are not {@link Harmless}.
 */
record ImplyFromOr() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Join join)) {
      return operator;
    }
    JoinRelType type = join.getJoinType();
    RelNode left = join.getLeft();
    RelNode right = join.getRight();
    List<RexNode> ors =
        RelOptUtil.conjunctions(join.getCondition()).stream()
            .filter(part -> part.isA(SqlKind.OR))
            .toList();
    return join.copy(
        join.getTraitSet(),
        List.of(
            type.canPushLeftFromWithin() ? narrowed(left, 0, ors) : left,
            type.canPushRightFromWithin() ? narrowed(right, Rels.width(left), ors) : right));
  }

  private static RelNode narrowed(RelNode side, int firstColumn, List<RexNode> conditions) {
    return Rels.filter(
        side, conditions.stream().map(or -> implied(side, firstColumn, or)).toList());
  }

  private static RexNode implied(RelNode side, int firstColumn, RexNode condition) {
    RexBuilder rex = Rels.rex(side);
    if (condition instanceof RexCall call && call.isA(Set.of(SqlKind.AND, SqlKind.OR))) {
      List<RexNode> parts =
          call.getOperands().stream().map(part -> implied(side, firstColumn, part)).toList();
      if (call.isA(SqlKind.AND)) {
        return RexUtil.composeConjunction(rex, parts);
      }
      return parts.stream().anyMatch(RexNode::isAlwaysTrue)
          ? rex.makeLiteral(true)
          : RexUtil.composeDisjunction(rex, parts);
    }
    ImmutableBitSet read = RelOptUtil.InputFinder.bits(condition);
    if (read.isEmpty()
        || !ImmutableBitSet.range(firstColumn, firstColumn + Rels.width(side)).contains(read)) {
      return rex.makeLiteral(true);
    }
    RexNode own = RexUtil.shift(condition, -firstColumn);
    return Harmless.on(side, own) ? own : rex.makeLiteral(true);
  }
}
