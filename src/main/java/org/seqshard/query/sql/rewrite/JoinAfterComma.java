package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.query.sql.scan.AfterCommaRel;
import org.seqshard.query.sql.scan.Rewrite;

/** Makes the join of an {@link AfterCommaRel} for each row of the tables before the comma. */
record JoinAfterComma() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof AfterCommaRel join)) {
      return operator;
    }
    int width = join.columnsBefore();
    RelNode before = join.getInput();
    while (Rels.width(before) > width) {
      if (joinsBy(before, width)) {
        return join.getInput();
      }
      before = before.getInput(0);
    }
    RexBuilder rex = Rels.rex(join);
    CorrelationId id = join.getCluster().createCorrel();
    RexNode outer = rex.makeCorrel(before.getRowType(), id);
    RelNode row =
        Rels.project(
            LogicalValues.createOneRow(join.getCluster()),
            IntStream.range(0, width).mapToObj(i -> rex.makeFieldAccess(outer, i)).toList());
    RelNode ofRow = startingWith(row, join.getInput());
    RelNode after = Rels.project(ofRow, Rels.columns(ofRow).subList(width, Rels.width(ofRow)));
    RelNode joined = Decorrelate.correlate(before, after, id, JoinRelType.INNER);
    return Rels.project(joined, Rels.typedAs(join, Rels.columns(joined)));
  }

  /**
   * Whether an ON or a USING reads one of the first columns. SQL has no such join, and it can only
   * mean that the comma's tables are joined first.
   */
  private static boolean joinsBy(RelNode operator, int columns) {
    List<RexNode> conditions =
        switch (operator) {
          case Join join -> List.of(join.getCondition());
          // Calcite works a join's keys out below it.
          case Project keys ->
              keys.getProjects().stream()
                  .filter(key -> !RexUtil.isReferenceOrAccess(key, true))
                  .toList();
          default -> List.of();
        };
    return RelOptUtil.InputFinder.bits(conditions, null).intersects(ImmutableBitSet.range(columns));
  }

  private static RelNode startingWith(RelNode row, RelNode tables) {
    if (Rels.width(tables) == Rels.width(row)) {
      return row;
    }
    List<RelNode> inputs = new ArrayList<>(tables.getInputs());
    inputs.set(0, startingWith(row, inputs.getFirst()));
    return tables.copy(tables.getTraitSet(), inputs);
  }
}
