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
 * Filters each side of a join by what an OR that spans both says about it alone, such as its
 * motifs. Calcite's own rule would copy conditions that are not {@link Harmless}.
 */
record ImplyFromOr() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Join join)) {
      return operator;
    }
    JoinRelType type = join.getJoinType();
    List<RexNode> ors =
        RelOptUtil.conjunctions(join.getCondition()).stream()
            .filter(part -> part.isA(SqlKind.OR))
            .toList();
    return narrowed(join, type.canPushLeftFromWithin(), type.canPushRightFromWithin(), ors);
  }

  private static RelNode narrowed(
      Join join, boolean left, boolean right, List<RexNode> conditions) {
    return join.copy(
        join.getTraitSet(),
        List.of(
            left ? narrowed(join.getLeft(), 0, conditions) : join.getLeft(),
            right
                ? narrowed(join.getRight(), Rels.width(join.getLeft()), conditions)
                : join.getRight()));
  }

  private static RelNode narrowed(RelNode side, int firstColumn, List<RexNode> conditions) {
    List<RexNode> own = conditions.stream().map(or -> implied(side, firstColumn, or)).toList();
    RelNode rows =
        side instanceof Join join && join.getJoinType() == JoinRelType.INNER && !own.isEmpty()
            ? narrowed(join, true, true, own)
            : side;
    return Rels.filter(rows, own);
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
    return Harmless.copy(side, RexUtil.shift(condition, -firstColumn));
  }
}
