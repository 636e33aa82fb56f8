package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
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
          columns.add(Guarded.onlyIf(rex, columns.get(call.filterArg), value));
        }
      }
      calls.add(call.withArgList(operands));
    }
    Aggregate guarded =
        groups.copy(
            groups.getTraitSet(),
            with(project, columns),
            groups.getGroupSet(),
            groups.getGroupSets(),
            calls);
    // Not every column that nothing reads is dropped later.
    Set<Integer> read = RelOptUtil.getAllFields(guarded);
    for (int i = 0; i < columns.size(); i++) {
      if (!read.contains(i) && Guarded.is(columns.get(i))) {
        columns.set(i, rex.makeLiteral(true));
      }
    }
    return guarded.copy(guarded.getTraitSet(), List.of(with(project, columns)));
  }

  private static RelNode with(Project project, List<RexNode> columns) {
    return LogicalProject.create(
        project.getInput(), List.of(), columns, (List<String>) null, project.getVariablesSet());
  }
}
