package org.seqshard.query.sql.rewrite;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.hint.HintPredicates;
import org.apache.calcite.rel.hint.HintStrategyTable;
import org.apache.calcite.rel.hint.RelHint;

/**
 * The distinct values that a subquery is given of its outer rows. They come from a copy of those
 * rows, into which the subquery's own conditions may move, so they carry a mark.
 */
final class OuterValues {
  private static final String MARK = "outer_values";

  /** Calcite carries only the hints that it has been told of. */
  private static final HintStrategyTable HINTS =
      HintStrategyTable.builder().hintStrategy(MARK, HintPredicates.AGGREGATE).build();

  private OuterValues() {}

  static RelNode of(RelNode rows) {
    rows.getCluster().setHintStrategies(HINTS);
    return marked(Rels.distinct(rows));
  }

  private static RelNode marked(RelNode distinct) {
    return switch (distinct) {
      case Project project ->
          project.copy(project.getTraitSet(), List.of(marked(project.getInput())));
      case Aggregate groups when groups.getAggCallList().isEmpty() ->
          groups.withHints(
              List.of(RelHint.builder(MARK).hintOption("" + LocusCheck.countIn(groups)).build()));
      default -> distinct;
    };
  }

  /**
   * Whether the operator is part of such a copy in the plan, and all comparisons of loci there are
   * copies too. The mark has their number, since one of the subquery's may have moved in.
   */
  static boolean copy(RelNode plan, RelNode operator) {
    return Rels.contains(
        plan,
        part ->
            are(part)
                && Rels.contains(part, operator::equals)
                && LocusCheck.countIn(part)
                    <= Integer.parseInt(
                        ((Aggregate) part).getHints().getFirst().listOptions.getFirst()));
  }

  static boolean are(RelNode operator) {
    return operator instanceof Aggregate groups && !groups.getHints().isEmpty();
  }
}
