package org.seqshard.query.sql.rewrite;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.query.sql.scan.Rewrite;

/** The row of an enclosing query, as a correlated subquery reads it. */
record OuterRow(Set<CorrelationId> variables) {
  static OuterRow of(Correlate join) {
    return new OuterRow(Set.of(join.getCorrelationId()));
  }

  boolean isReadBy(RelNode query) {
    return !Collections.disjoint(RelOptUtil.getVariablesUsed(query), variables);
  }

  boolean isReadBy(RexNode expression) {
    return !valuesIn(expression).isEmpty();
  }

  /** Whether the expression is one of the row's columns, or an attribute in one. */
  boolean isValue(RexNode expression) {
    return (expression instanceof RexCall item && item.isA(SqlKind.ITEM))
        ? isColumn(item.getOperands().getFirst())
            && item.getOperands().getLast() instanceof RexLiteral
        : isColumn(expression);
  }

  private boolean isColumn(RexNode expression) {
    return expression instanceof RexFieldAccess access
        && access.getReferenceExpr() instanceof RexCorrelVariable row
        && variables.contains(row.id);
  }

  /** The values that a query reads, each once. */
  List<RexNode> valuesIn(RelNode query) {
    Set<RexNode> values = new LinkedHashSet<>();
    var _ = Rewrite.inAllOf(query, replacingValues(value -> noted(value, values)));
    return List.copyOf(values);
  }

  private Set<RexNode> valuesIn(RexNode expression) {
    Set<RexNode> values = new LinkedHashSet<>();
    var _ = expression.accept(replacingValues(value -> noted(value, values)));
    return values;
  }

  private static RexNode noted(RexNode value, Set<RexNode> values) {
    values.add(value);
    return value;
  }

  ImmutableBitSet columnsIn(RelNode query) {
    ImmutableBitSet.Builder columns = ImmutableBitSet.builder();
    variables.forEach(id -> columns.addAll(RelOptUtil.correlationColumns(id, query)));
    return columns.build();
  }

  RexShuttle replacingValues(UnaryOperator<RexNode> replacement) {
    return new RexShuttle() {
      @Override
      public RexNode visitCall(RexCall call) {
        return isValue(call) ? replacement.apply(call) : super.visitCall(call);
      }

      @Override
      public RexNode visitFieldAccess(RexFieldAccess access) {
        return isValue(access) ? replacement.apply(access) : super.visitFieldAccess(access);
      }
    };
  }

  RexShuttle replacingColumns(RexBuilder rex, IntFunction<RexNode> replacement) {
    return new RexShuttle() {
      @Override
      public RexNode visitFieldAccess(RexFieldAccess access) {
        return isColumn(access)
            ? Rels.cast(rex, replacement.apply(access.getField().getIndex()), access.getType())
            : super.visitFieldAccess(access);
      }
    };
  }
}
