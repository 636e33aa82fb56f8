package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.BiRel;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.SmallTable;
import org.seqshard.query.sql.scan.SmallTableRel;
import org.seqshard.wire.Field;

/**
 * Decides any other condition on the sample alone, such as LIKE, once a sample and not once a row.
 */
record FeedFromSampleNames(Slots slots) {
  /** Below a join, {@link FailAfterJoins} must see the conditions that are {@link Guarded}. */
  RelNode in(RelNode operator, boolean belowJoin) {
    boolean guards =
        operator instanceof BiRel
            || (belowJoin && (operator instanceof Filter || operator instanceof Project));
    List<RelNode> inputs = operator.getInputs().stream().map(input -> in(input, guards)).toList();
    return fed(
        inputs.isEmpty() ? operator : operator.copy(operator.getTraitSet(), inputs), belowJoin);
  }

  private RelNode fed(RelNode operator, boolean belowJoin) {
    ScanView view = operator instanceof Filter ? ScanView.of(operator) : null;
    if (view == null) {
      return operator;
    }
    List<RexNode> conjuncts = new ArrayList<>();
    List<RexNode> fallible = new ArrayList<>();
    for (RexNode conjunct : view.conjuncts()) {
      if (!needsFeed(view, conjunct)) {
        conjuncts.add(conjunct);
      } else if (Harmless.on(view.scan(), conjunct)) {
        conjuncts.add(fed(view, conjunct));
      } else if (belowJoin && Guarded.is(conjunct)) {
        conjuncts.add(fed(view, Harmless.copy(view.scan(), conjunct)));
        conjuncts.add(conjunct);
      } else {
        fallible.add(conjunct);
      }
    }
    if (!fallible.isEmpty()) {
      conjuncts.addAll(fedWithCare(view, Guarded.allTrue(Rels.rex(operator), fallible), conjuncts));
    }
    return new ScanView(view.scan(), conjuncts, view.projects()).toOperators();
  }

  private boolean needsFeed(ScanView view, RexNode conjunct) {
    List<Integer> read = RelOptUtil.InputFinder.bits(conjunct).asList();
    if (read.size() != 1
        || !view.spec().columns().get(read.getFirst()).is(Field.SAMPLE)
        || RexUtil.containsCorrelation(conjunct)) {
      return false;
    }
    var reader = new ConditionReader(view, slots);
    var _ = reader.read(conjunct, true);
    return !reader.exact();
  }

  /**
   * The condition may fail for a sample that has no rows here, which is no error. So a feed of its
   * own tries it on the rows of the samples for which it fails. Mostly those are none.
   */
  private List<RexNode> fedWithCare(ScanView view, RexNode condition, List<RexNode> others) {
    RexBuilder rex = Rels.rex(view.scan());
    RexNode candidates = fed(view, Harmless.copy(view.scan(), condition));
    if (others.stream().anyMatch(RexUtil::containsCorrelation)) {
      return List.of(candidates, condition);
    }
    RexNode fails =
        rex.makeCall(SqlStdOperatorTable.IS_NULL, rex.makeCall(Functions.TRY, condition));
    RexNode sample = sampleOf(view, condition);
    RelNode rows = Rels.filter(view.scan(), Rels.concat(others, List.of(fed(view, fails))));
    RexNode ifRejected =
        rex.makeCall(
            SqlStdOperatorTable.CASE, condition, rex.makeNullLiteral(sample.getType()), sample);
    RexNode rejected = slots.in(sample, Rels.project(rows, List.of(ifRejected)));
    return List.of(candidates, rex.makeCall(SqlStdOperatorTable.NOT, rejected));
  }

  private RexNode fed(ScanView view, RexNode condition) {
    RexInputRef sample = sampleOf(view, condition);
    RelNode samples = new SmallTableRel(view.scan().getCluster(), SmallTable.SAMPLES);
    RelNode names = Rels.project(samples, Rels.columns(samples).subList(0, 1));
    RelNode chosen = Rels.filter(names, List.of(RexUtil.shift(condition, -sample.getIndex())));
    return slots.in(sample, chosen);
  }

  private static RexInputRef sampleOf(ScanView view, RexNode condition) {
    return RexInputRef.of(RelOptUtil.InputFinder.bits(condition).nth(0), view.scan().getRowType());
  }
}
