package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Condition;
import org.seqshard.query.sql.scan.Operand;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.Side;
import org.seqshard.wire.Field;

/**
 * Gives a scan of one table all that the conditions above it imply.
 *
 * @param onlySearch give it only the motifs, their mismatch bound and their PAMs
 */
record PushFilter(Slots slots, boolean onlySearch) implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (operator instanceof Filter filter && filter.getCondition().isAlwaysFalse()) {
      // No scan below has its motifs any more, nor needs them.
      return LogicalValues.createEmpty(operator.getCluster(), operator.getRowType());
    }
    ScanView view = operator instanceof Filter ? ScanView.of(operator) : null;
    if (view == null) {
      return operator;
    }
    if (view.conjuncts().stream().anyMatch(RexNode::isAlwaysFalse)) {
      // Calcite has dropped the motifs and their bound.
      return LogicalValues.createEmpty(operator.getCluster(), operator.getRowType());
    }
    Side side = view.spec().left();
    List<RexNode> remaining = new ArrayList<>();
    for (RexNode conjunct : view.conjuncts()) {
      Side withPam = withPam(side, view, conjunct);
      if (!withPam.equals(side)) {
        side = withPam;
        continue;
      }
      if (reads(view, conjunct, Field.MISMATCHES)) {
        side = side.asInexact();
      }
      var reader = new ConditionReader(view, slots);
      Condition condition = reader.read(conjunct, true);
      side =
          onlySearch
              ? side.where(only(condition, PushFilter::namesMotifs))
                  .where(only(condition, PushFilter::boundsMismatches))
              : side.where(condition);
      if (onlySearch || !reader.exact() || mixesMotifsIn(condition)) {
        remaining.add(conjunct);
      }
    }
    var scan = new ScanRel(operator.getCluster(), view.spec().withSide(false, side));
    return new ScanView(scan, remaining, view.projects()).toOperators();
  }

  private Side withPam(Side side, ScanView view, RexNode conjunct) {
    if (conjunct instanceof RexCall call
        && call.operandCount() == 2
        && view.column(call.getOperands().getFirst()) instanceof ScanColumn.Plain anchor
        && anchor.is(Field.SEQUENCE)) {
      boolean pam3 = call.getOperator().equals(Functions.PAM3) && side.pam3() == null;
      boolean pam5 = call.getOperator().equals(Functions.PAM5) && side.pam5() == null;
      Operand letters = pam3 || pam5 ? slots.operand(call.getOperands().get(1)) : null;
      if (letters != null) {
        return pam3 ? side.withPam3(letters) : side.withPam5(letters);
      }
    }
    return side;
  }

  private static boolean reads(ScanView view, RexNode expression, Field field) {
    return RelOptUtil.InputFinder.bits(expression).asList().stream()
        .anyMatch(column -> view.spec().columns().get(column).is(field));
  }

  /** A scan takes one set of motifs, so it cannot tie other conditions to some of them. */
  private static boolean mixesMotifsIn(Condition condition) {
    return !condition.everyLeaf(PushFilter::namesMotifs)
        && !condition.everyLeaf(leaf -> !namesMotifs(leaf));
  }

  private static boolean namesMotifs(Condition leaf) {
    return leaf.lists(Field.MOTIF);
  }

  private static boolean boundsMismatches(Condition leaf) {
    return leaf instanceof Condition.AtMost most && most.field() == Field.MISMATCHES;
  }

  /** The condition with all other leaves taken to be true. */
  private static Condition only(Condition condition, Predicate<Condition> kept) {
    return switch (condition) {
      case Condition.All(var parts) ->
          ConditionReader.combine(true, parts.stream().map(part -> only(part, kept)).toList());
      case Condition.Any(var parts) ->
          ConditionReader.combine(false, parts.stream().map(part -> only(part, kept)).toList());
      default -> kept.test(condition) ? condition : Condition.All.ALWAYS;
    };
  }
}
