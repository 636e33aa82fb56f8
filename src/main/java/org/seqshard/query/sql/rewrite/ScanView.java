package org.seqshard.query.sql.rewrite;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.scan.ScanColumn;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.ScanSpec;

/**
 * A scan that is not yet grouped, with the filters and projections on top of it flattened into one
 * of each. All expressions read the scan's columns.
 */
record ScanView(ScanRel scan, List<RexNode> conjuncts, List<RexNode> projects) {
  /** Flattening copies expressions, and a chain of WITH can double them at each step. */
  private static final int MAX_NODES = 5000;

  /** Null if the operator is anything else. */
  static @Nullable ScanView of(RelNode operator) {
    if (operator instanceof ScanRel scan) {
      return scan.spec().grouped() ? null : new ScanView(scan, List.of(), Rels.columns(scan));
    }
    boolean flat =
        operator instanceof Filter || (operator instanceof Project p && !p.containsOver());
    ScanView input = flat ? of(operator.getInput(0)) : null;
    if (input == null || input.projects.stream().mapToInt(RexNode::nodeCount).sum() > MAX_NODES) {
      return null;
    }
    if (operator instanceof Filter filter) {
      return input.where(input.inline(Rels.conjuncts(filter, filter.getCondition())));
    }
    return new ScanView(
        input.scan, input.conjuncts, input.inline(((Project) operator).getProjects()));
  }

  ScanSpec spec() {
    return scan.spec();
  }

  /** The scan's column that the expression merely reads; null if it does more. */
  @Nullable ScanColumn column(RexNode expression) {
    return switch (expression) {
      case RexInputRef ref -> spec().columns().get(ref.getIndex());
      case RexCall cast when cast.isA(SqlKind.CAST) && onlyAllowsNull(cast) ->
          column(cast.getOperands().getFirst());
      default -> null;
    };
  }

  private static boolean onlyAllowsNull(RexCall cast) {
    return SqlTypeUtil.equalSansNullability(
        cast.getType(), cast.getOperands().getFirst().getType());
  }

  ScanView where(List<RexNode> more) {
    return new ScanView(
        scan, ImmutableList.<RexNode>builder().addAll(conjuncts).addAll(more).build(), projects);
  }

  /** Expressions on this view's rows, as expressions on the scan's. */
  List<RexNode> inline(List<RexNode> expressions) {
    return new RexShuttle() {
      @Override
      public RexNode visitInputRef(RexInputRef ref) {
        return projects.get(ref.getIndex());
      }
    }.apply(expressions);
  }

  /** The operators, with a column of the scan in place of each call for which one is given. */
  RelNode withColumnsFor(Function<RexCall, @Nullable ScanColumn> columnFor) {
    List<ScanColumn> columns = new ArrayList<>(spec().columns());
    var toColumns =
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            ScanColumn column = columnFor.apply(call);
            if (column == null) {
              return super.visitCall(call);
            }
            if (!columns.contains(column)) {
              columns.add(column);
            }
            return new RexInputRef(columns.indexOf(column), call.getType());
          }
        };
    List<RexNode> newConjuncts = toColumns.apply(conjuncts);
    List<RexNode> newProjects = toColumns.apply(projects);
    var wider = new ScanRel(scan.getCluster(), spec().withColumns(columns));
    return new ScanView(wider, newConjuncts, newProjects).toOperators();
  }

  RelNode toOperators() {
    return Rels.project(Rels.filter(scan, conjuncts), projects);
  }
}
