package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Works out the {@link Guarded} operand of an aggregate only for the rows that its FILTER keeps.
 */
record GuardByFilter() implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Aggregate groups
        && groups.getInput() instanceof Project project
        && Guarded.inProjection(project))) {
      return operator;
    }
    RexBuilder rex = Rels.rex(groups);
    List<RexNode> columns = new ArrayList<>(project.getProjects());
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : groups.getAggCallList()) {
      List<Integer> operands = new ArrayList<>(call.getArgList());
      for (int i = 0; i < operands.size(); i++) {
        RexNode value = columns.get(operands.get(i));
        if (call.hasFilter() && Guarded.is(value)) {
          operands.set(i, columns.size());
          columns.add(
              rex.makeCall(
                  SqlStdOperatorTable.CASE,
                  columns.get(call.filterArg),
                  value,
                  rex.makeNullLiteral(value.getType())));
        }
      }
      calls.add(call.withArgList(operands));
    }
    // The unguarded columns are dropped later, with all others that nothing reads.
    return groups.copy(
        groups.getTraitSet(),
        Rels.project(project.getInput(), columns),
        groups.getGroupSet(),
        groups.getGroupSets(),
        calls);
  }
}
