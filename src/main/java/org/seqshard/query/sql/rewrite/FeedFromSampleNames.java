package org.seqshard.query.sql.rewrite;

import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.SmallTable;
import org.seqshard.query.sql.scan.SmallTableRel;
import org.seqshard.wire.Field;

/**
 * Decides any other condition on the sample alone, such as LIKE, once a sample and not once a row.
 * It is then tried on samples that have no such rows, so it must be {@link Harmless}.
 */
record FeedFromSampleNames(Slots slots) implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    ScanView view = operator instanceof Filter ? ScanView.of(operator) : null;
    if (view == null) {
      return operator;
    }
    List<RexNode> conjuncts =
        view.conjuncts().stream().map(conjunct -> fed(view, conjunct)).toList();
    return new ScanView(view.scan(), conjuncts, view.projects()).toOperators();
  }

  private RexNode fed(ScanView view, RexNode conjunct) {
    List<Integer> read = RelOptUtil.InputFinder.bits(conjunct).asList();
    if (read.size() != 1
        || !view.spec().columns().get(read.getFirst()).is(Field.SAMPLE)
        || RexUtil.containsCorrelation(conjunct)
        || !Harmless.on(view.scan(), conjunct)) {
      return conjunct;
    }
    var reader = new ConditionReader(view, slots);
    var _ = reader.read(conjunct, true);
    if (reader.exact()) {
      return conjunct;
    }
    RelNode samples = new SmallTableRel(view.scan().getCluster(), SmallTable.SAMPLES);
    RelNode names = Rels.project(samples, Rels.columns(samples).subList(0, 1));
    RelNode chosen = Rels.filter(names, List.of(RexUtil.shift(conjunct, -read.getFirst())));
    return slots.in(Rels.columns(view.scan()).get(read.getFirst()), chosen);
  }
}
