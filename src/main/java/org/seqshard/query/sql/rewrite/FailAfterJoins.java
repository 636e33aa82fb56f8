package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.seqshard.query.sql.language.Functions;

/**
 * Lets a join guard a {@link Guarded} condition that was moved below it. The condition still drops
 * rows there, but a row for which it fails goes on, and fails only if the joins keep it.
 */
final class FailAfterJoins {
  /**
   * An operator's rows, with further columns after its own.
   *
   * @param checks conditions on those further columns, which fail for the rows that are to fail
   */
  private record Pending(RelNode rows, List<RexNode> checks) {}

  private FailAfterJoins() {}

  static RelNode in(RelNode operator) {
    Pending pending = pending(operator, false);
    return Rels.project(
        Rels.filter(pending.rows, pending.checks),
        Rels.columns(pending.rows).subList(0, Rels.width(operator)));
  }

  private static Pending pending(RelNode operator, boolean belowJoin) {
    return switch (operator) {
      case Filter filter -> filtered(filter, pending(filter.getInput(), belowJoin), belowJoin);
      case Project project when belowJoin && !project.containsOver() -> {
        Pending input = pending(project.getInput(), true);
        int own = Rels.width(project.getInput());
        yield input.checks.isEmpty()
            ? new Pending(project.copy(project.getTraitSet(), List.of(input.rows)), List.of())
            : new Pending(
                Rels.project(input.rows, Rels.concat(project.getProjects(), from(own, input.rows))),
                RexUtil.shift(input.checks, Rels.width(project) - own));
      }
      case Join join -> joined(join);
      default -> {
        List<RelNode> inputs = operator.getInputs().stream().map(FailAfterJoins::in).toList();
        yield new Pending(
            inputs.isEmpty() ? operator : operator.copy(operator.getTraitSet(), inputs), List.of());
      }
    };
  }

  private static Pending filtered(Filter filter, Pending input, boolean belowJoin) {
    List<RexNode> kept = new ArrayList<>(RelOptUtil.conjunctions(filter.getCondition()));
    List<RexNode> guarded =
        kept.stream()
            .filter(part -> belowJoin && Guarded.is(part) && Harmless.canTry(part))
            .toList();
    if (guarded.isEmpty()) {
      return new Pending(filter.copy(filter.getTraitSet(), List.of(input.rows)), input.checks);
    }
    kept.removeAll(guarded);
    RexBuilder rex = Rels.rex(filter);
    RexNode condition = RexUtil.composeConjunction(rex, guarded);
    RelNode tried =
        Rels.append(Rels.filter(input.rows, kept), List.of(rex.makeCall(Functions.TRY, condition)));
    RexNode outcome = Rels.columns(tried).getLast();
    RexNode failed = rex.makeCall(SqlStdOperatorTable.IS_NULL, outcome);
    // Only a row that fails takes along what the condition reads, so a join holds no more.
    List<RexNode> values = new ArrayList<>();
    RexNode again =
        condition.accept(
            new RexShuttle() {
              @Override
              public RexNode visitInputRef(RexInputRef column) {
                RexNode value =
                    rex.makeCall(
                        SqlStdOperatorTable.CASE,
                        failed,
                        column,
                        rex.makeNullLiteral(column.getType()));
                values.add(value);
                return rex.makeInputRef(value.getType(), Rels.width(tried) + values.size() - 1);
              }
            });
    RelNode rows =
        Rels.filter(tried, List.of(rex.makeCall(SqlStdOperatorTable.IS_NOT_FALSE, outcome)));
    RexNode check = rex.makeCall(SqlStdOperatorTable.CASE, failed, again, rex.makeLiteral(true));
    return new Pending(Rels.append(rows, values), Rels.concat(input.checks, List.of(check)));
  }

  /** A row that only decides whether another has a partner must fail at once. */
  private static Pending joined(Join join) {
    JoinRelType type = join.getJoinType();
    Pending left = side(join.getLeft(), !type.generatesNullsOnLeft());
    Pending right = side(join.getRight(), type.projectsRight() && !type.generatesNullsOnRight());
    int leftOwn = Rels.width(join.getLeft());
    int leftAll = Rels.width(left.rows);
    RelNode rows =
        join.copy(
            join.getTraitSet(),
            RexUtil.shift(join.getCondition(), leftOwn, leftAll - leftOwn),
            left.rows,
            right.rows,
            type,
            false);
    int rightOwn = Rels.width(join) - leftOwn;
    List<RexNode> all = Rels.columns(rows);
    List<RexNode> columns = new ArrayList<>(all.subList(0, leftOwn));
    columns.addAll(all.subList(leftAll, leftAll + rightOwn));
    columns.addAll(all.subList(leftOwn, leftAll));
    columns.addAll(from(leftAll + rightOwn, rows));
    return new Pending(
        Rels.project(rows, columns),
        Rels.concat(RexUtil.shift(left.checks, rightOwn), RexUtil.shift(right.checks, leftAll)));
  }

  private static Pending side(RelNode rows, boolean mayWait) {
    return mayWait ? pending(rows, true) : new Pending(in(rows), List.of());
  }

  private static List<RexNode> from(int column, RelNode rows) {
    return Rels.columns(rows).subList(column, Rels.width(rows));
  }
}
