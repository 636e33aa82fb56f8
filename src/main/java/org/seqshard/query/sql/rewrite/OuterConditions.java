package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.jspecify.annotations.Nullable;

/**
 * A subquery that reads the outer row only to filter.
 *
 * @param rows read no outer row. They have the subquery's columns, and then those that the
 *     conditions need.
 * @param conditions choose the rows of one outer row
 */
record OuterConditions(RelNode rows, List<RexNode> conditions) {
  /** Null if the subquery reads the outer row in another way, or guards an expression with it. */
  static @Nullable OuterConditions of(RelNode query, OuterRow outer) {
    if (!outer.isReadBy(query)) {
      return new OuterConditions(query, List.of());
    }
    OuterConditions input =
        query instanceof Filter || query instanceof Project ? of(query.getInput(0), outer) : null;
    if (input == null) {
      return null;
    }
    if (query instanceof Project project) {
      List<RexNode> columns = project.getProjects();
      return project.containsOver()
              || Guarded.inProjection(project)
              || columns.stream().anyMatch(outer::isReadBy)
          ? null
          : new OuterConditions(
              Rels.project(input.rows, Rels.concat(columns, Rels.columns(input.rows))),
              RexUtil.shift(input.conditions, columns.size()));
    }
    List<RexNode> local = new ArrayList<>();
    List<RexNode> shared = new ArrayList<>(input.conditions);
    for (RexNode conjunct : RelOptUtil.conjunctions(((Filter) query).getCondition())) {
      (outer.isReadBy(conjunct) ? shared : local).add(conjunct);
    }
    return new OuterConditions(Rels.filter(input.rows, local), shared);
  }
}
