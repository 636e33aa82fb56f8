package org.seqshard.query.sql.rewrite;

import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinInfo;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Values;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.util.mapping.IntPair;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.wire.Field;

/**
 * Narrows a scan that is joined to a small table by motif or by sample to the values that the small
 * table has. This is how a list names a query's motifs, and how attributes choose its samples.
 *
 * @param samples whether to narrow by sample as well
 */
record FeedFromJoin(Slots slots, boolean samples) implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Join join)) {
      return operator;
    }
    JoinRelType type = join.getJoinType();
    RelNode left = join.getLeft();
    RelNode right = join.getRight();
    JoinInfo keys = join.analyzeCondition();
    for (int i = 0; i < keys.pairs().size(); i++) {
      IntPair key = keys.pairs().get(i);
      boolean nullsMeet = !keys.nullExclusionFlags.get(i);
      // A side may lose rows only if the join drops those of its rows that have no partner.
      if (!type.generatesNullsOnRight() && type != JoinRelType.ANTI) {
        left = narrowed(left, key.source, new Lineage(join.getRight(), key.target), nullsMeet);
      }
      if (!type.generatesNullsOnLeft()) {
        right = narrowed(right, key.target, new Lineage(join.getLeft(), key.source), nullsMeet);
      }
    }
    return join.copy(join.getTraitSet(), List.of(left, right));
  }

  private RelNode narrowed(RelNode side, int key, Lineage otherKey, boolean nullsMeet) {
    RexNode column = Rels.columns(side).get(key);
    RelNode feed = smallSource(otherKey);
    if (feed == null || (nullsMeet && column.getType().isNullable())) {
      return side;
    }
    var lineage = new Lineage(side, key);
    boolean choosesSamples =
        samples
            && lineage.comesFrom(Field.SAMPLE)
            && Rels.contains(
                feed, operator -> operator instanceof Filter || operator instanceof Values);
    return lineage.comesFrom(Field.MOTIF) || choosesSamples
        ? Rels.filter(side, List.of(slots.in(column, feed)))
        : side;
  }

  /** All values that the column can have, if they can be had without a scan; else null. */
  private static @Nullable RelNode smallSource(Lineage key) {
    RelNode rows = key.operator();
    if (!Rels.contains(rows, ScanRel.class::isInstance) && !Rels.isCorrelated(rows)) {
      RelNode all = neverFailing(rows);
      if (!Rels.contains(all, FeedFromJoin::hidesFailure)) {
        return Rels.project(all, List.of(Rels.columns(rows).get(key.column())));
      }
    }
    return key.sources().size() == 1 ? smallSource(key.sources().getFirst()) : null;
  }

  /** With the rows for which a condition fails, since only the join can tell whether they count. */
  private static RelNode neverFailing(RelNode rows) {
    return switch (rows) {
      case Filter filter ->
          Rels.filter(
              neverFailing(filter.getInput()),
              RelOptUtil.conjunctions(filter.getCondition()).stream()
                  .map(
                      part ->
                          Guarded.is(Guarded.strict(part))
                              ? Harmless.copy(filter.getInput(), part)
                              : part)
                  .toList());
      case Project project when !project.containsOver() ->
          project.copy(project.getTraitSet(), List.of(neverFailing(project.getInput())));
      case Join join when join.getJoinType() == JoinRelType.INNER -> ofInputs(join);
      case Correlate join when join.getJoinType() == JoinRelType.INNER -> ofInputs(join);
      default -> rows;
    };
  }

  private static RelNode ofInputs(RelNode join) {
    return join.copy(
        join.getTraitSet(), join.getInputs().stream().map(FeedFromJoin::neverFailing).toList());
  }

  /** A value that stands in for a failure must not drop the rows that are to raise it. */
  private static boolean hidesFailure(RelNode operator) {
    var strict =
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            return Guarded.strict(call);
          }
        };
    return !operator.accept(strict).equals(operator);
  }
}
