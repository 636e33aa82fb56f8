package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.plan.RelTraitSet;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.rewrite.Guarded;
import org.seqshard.query.sql.rewrite.Rels;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Puts a {@link SequenceFetch} before each use of {@code sequence_at} in a projection or a filter.
 * One in a join's condition gets none, and asks the shards for each pair.
 */
final class LowerSequences implements Rewrite {
  /** Passes on its input, whose last column is a stretch that will be asked for. */
  static final class Fetch extends SingleRel {
    Fetch(RelNode input) {
      super(input.getCluster(), input.getTraitSet(), input);
    }

    @Override
    public RelNode copy(RelTraitSet traits, List<RelNode> inputs) {
      return new Fetch(sole(inputs));
    }
  }

  @Override
  public RelNode apply(RelNode operator) {
    Set<RexCall> calls = new LinkedHashSet<>();
    operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            RexNode same = super.visitCall(call);
            if (call.getOperator().equals(Functions.SEQUENCE_AT)) {
              calls.add(call);
            }
            return same;
          }
        });
    if (calls.isEmpty() || !(operator instanceof Project || operator instanceof Filter)) {
      return operator;
    }
    RelNode input = operator.getInput(0);
    if (operator instanceof Filter filter) {
      input = Rels.filter(input, conjuncts(filter, false));
    }
    for (RexCall call : calls) {
      input = new Fetch(Rels.append(input, List.of(expectedStretch(Rels.rex(input), call))));
    }
    return operator instanceof Filter filter
        ? Rels.project(Rels.filter(input, conjuncts(filter, true)), Rels.columns(filter))
        : operator.copy(operator.getTraitSet(), List.of(input));
  }

  private static List<RexNode> conjuncts(Filter filter, boolean withSequences) {
    return RelOptUtil.conjunctions(filter.getCondition()).stream()
        .filter(
            part ->
                withSequences == (RexUtil.findOperatorCall(Functions.SEQUENCE_AT, part) != null))
        .toList();
  }

  /** A flank must fail only if the call is made, which a CASE or another condition may prevent. */
  private static RexNode expectedStretch(RexBuilder rex, RexCall call) {
    List<RexNode> operands = new ArrayList<>(call.getOperands());
    operands
        .subList(1, operands.size())
        .replaceAll(flank -> Guarded.is(flank) ? Guarded.orAnything(rex, flank) : flank);
    return stretch(rex, call.clone(call.getType(), operands));
  }

  /** The call's locus with its flanks. */
  static RexNode stretch(RexBuilder rex, RexCall call) {
    RexNode locus = call.getOperands().getFirst();
    RelDataType type =
        rex.getTypeFactory()
            .createTypeWithNullability(locus.getType(), call.getType().isNullable());
    return call.operandCount() == 1
        ? locus
        : RowFunction.call(rex, type, "widened", call.getOperands());
  }
}
