package org.seqshard.query.sql.rewrite;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexCorrelVariable;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Follows columns as {@link Lineage} does, and further: to the outer row of a subquery that runs
 * for each, and from the region nearest to a locus, which has its sample and chrom, to that locus.
 */
final class Origins {
  private final Map<CorrelationId, RelNode> outerRows = new HashMap<>();

  Origins(RelNode plan) {
    Rewrite survey =
        operator -> {
          if (operator instanceof Correlate join) {
            outerRows.put(join.getCorrelationId(), join.getLeft());
          }
          return operator;
        };
    var _ = survey.everywhere(plan);
  }

  /** Of an expression that stands in the operator; none if it computes something new. */
  List<Lineage> read(RelNode operator, RexNode value) {
    if (value instanceof RexCall call
        && (call.getOperator().equals(Functions.NEAREST)
            || RexUtil.isLosslessCast(call)
            || RexUtil.isNullabilityCast(Rels.rex(operator).getTypeFactory(), call))) {
      return read(operator, call.getOperands().getFirst());
    }
    if (value instanceof RexFieldAccess access
        && access.getReferenceExpr() instanceof RexCorrelVariable row) {
      RelNode outer = outerRows.get(row.id);
      return outer == null ? List.of() : List.of(new Lineage(outer, access.getField().getIndex()));
    }
    return Lineage.read(operator, value);
  }

  List<Lineage> sources(Lineage column) {
    return column.operator() instanceof Project project
        ? read(project, project.getProjects().get(column.column()))
        : column.sources();
  }

  Lineage of(Lineage column) {
    List<Lineage> sources = sources(column);
    return sources.size() == 1 ? of(sources.getFirst()) : column;
  }
}
