package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.RelOptRuleCall;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Moves conditions below a GROUP BY or a set operation. One that is {@link Guarded} stays above,
 * where it meets only the rows that HAVING, EXCEPT or a later join keeps.
 */
final class FilterBeforeMerging extends RelOptRule {
  /** Gives the inputs a harmless copy of what stays above, so that they hold no more rows. */
  static final Rewrite COPY_GUARDED =
      operator ->
          operator instanceof Filter filter && merges(filter.getInput())
              ? filter.copy(
                  filter.getTraitSet(),
                  List.of(
                      Rels.filter(
                          filter.getInput(),
                          conjuncts(filter, true).stream()
                              .map(part -> Harmless.copy(filter.getInput(), part))
                              .toList())))
              : operator;

  @SuppressWarnings("deprecation") // Its successor needs a generated class for each rule.
  FilterBeforeMerging() {
    super(operand(Filter.class, any()));
  }

  @Override
  public void onMatch(RelOptRuleCall call) {
    Filter filter = call.rel(0);
    RelNode merge = filter.getInput().stripped();
    List<RexNode> moved = merges(merge) ? conjuncts(filter, false) : List.of();
    if (moved.isEmpty()) {
      return;
    }
    List<RexNode> staying = new ArrayList<>(RelOptUtil.conjunctions(filter.getCondition()));
    staying.removeAll(moved);
    List<RelNode> inputs =
        merge.getInputs().stream().map(input -> filtered(merge, input, moved)).toList();
    call.transformTo(Rels.filter(merge.copy(merge.getTraitSet(), inputs), staying));
  }

  private static RelNode filtered(RelNode merge, RelNode input, List<RexNode> conjuncts) {
    var toInput =
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef column) {
            int place = column.getIndex();
            return RexInputRef.of(
                merge instanceof Aggregate groups ? groups.getGroupSet().nth(place) : place,
                input.getRowType());
          }
        };
    return Rels.builder(input).filter(toInput.apply(conjuncts)).build();
  }

  private static boolean merges(RelNode operator) {
    return operator instanceof SetOp
        || (operator instanceof Aggregate groups && !groups.hasEmptyGroup());
  }

  /** Those that the inputs can decide, and that are held back or are not. */
  private static List<RexNode> conjuncts(Filter filter, boolean heldBack) {
    RelNode merge = filter.getInput().stripped();
    return RelOptUtil.conjunctions(filter.getCondition()).stream()
        .filter(part -> readsOnlyKeys(part, merge))
        .filter(part -> heldBack == Guarded.canBeHeldBack(merge, part))
        .toList();
  }

  private static boolean readsOnlyKeys(RexNode condition, RelNode merge) {
    return !(merge instanceof Aggregate groups)
        || RelOptUtil.InputFinder.bits(condition).asList().stream()
            .allMatch(
                column ->
                    column < groups.getGroupCount()
                        && groups.getGroupSets().stream()
                            .allMatch(keys -> keys.get(groups.getGroupSet().nth(column))));
  }
}
