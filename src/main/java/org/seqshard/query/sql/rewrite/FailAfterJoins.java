package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.query.sql.language.Functions;

/**
 * Lets a join guard a {@link Guarded} condition that was moved below it. The condition still drops
 * rows there, but a row for which it fails goes on, and fails only if the joins keep it.
 */
final class FailAfterJoins {
  private FailAfterJoins() {}

  static RelNode in(RelNode operator) {
    RelNode rows = pending(operator, false);
    return Rels.project(
        Rels.filter(rows, raising(failures(operator, rows), rows)),
        Rels.columns(rows).subList(0, Rels.width(operator)));
  }

  /** The operator's rows, with a further column for each {@link Functions#FAILURE} that waits. */
  private static RelNode pending(RelNode operator, boolean belowJoin) {
    return switch (operator) {
      case Filter filter -> {
        RelNode input = throughProjects(filter.getInput(), belowJoin);
        List<RexNode> guarded = belowJoin ? guardedIn(filter.getCondition()) : List.of();
        yield noting(
            guarded, Rels.filter(input, List.of(lenient(filter.getCondition(), guarded, input))));
      }
      case Project project when belowJoin && !project.containsOver() -> {
        RelNode input = pending(project.getInput(), true);
        yield Rels.project(
            input, Rels.concat(project.getProjects(), failures(project.getInput(), input)));
      }
      case Aggregate groups
          when belowJoin
              && groups.getAggCallList().isEmpty()
              && Aggregate.isSimple(groups)
              && groups.getGroupCount() > 0 -> {
        RelNode input = pending(groups.getInput(), true);
        ImmutableBitSet keys =
            groups
                .getGroupSet()
                .union(ImmutableBitSet.range(Rels.width(groups.getInput()), Rels.width(input)));
        yield groups.copy(groups.getTraitSet(), input, keys, null, List.of());
      }
      case Join join when join.getJoinType() != JoinRelType.FULL -> joined(join, belowJoin);
      case Correlate join -> {
        RelNode left = pending(join.getLeft(), true);
        RelNode rows = join.copy(join.getTraitSet(), List.of(left, in(join.getRight())));
        List<RexNode> columns = new ArrayList<>(Rels.columns(rows));
        int own = Rels.width(join.getLeft());
        Collections.rotate(columns.subList(own, columns.size()), own - Rels.width(left));
        yield Rels.project(rows, columns);
      }
      default -> {
        List<RelNode> inputs = operator.getInputs().stream().map(FailAfterJoins::in).toList();
        yield inputs.isEmpty() ? operator : operator.copy(operator.getTraitSet(), inputs);
      }
    };
  }

  /** The filter above may test a subquery's value, and so is a part of the join with it. */
  private static RelNode throughProjects(RelNode operator, boolean belowJoin) {
    if (belowJoin || !(operator instanceof Project project) || project.containsOver()) {
      return pending(operator, belowJoin);
    }
    RelNode input = throughProjects(project.getInput(), false);
    List<RexNode> failures = failures(project.getInput(), input);
    return failures.isEmpty()
        ? project.copy(project.getTraitSet(), List.of(input))
        : Rels.project(input, Rels.concat(project.getProjects(), failures));
  }

  private static List<RexNode> guardedIn(RexNode condition) {
    return RelOptUtil.conjunctions(condition).stream()
        .filter(part -> Guarded.is(part) && Harmless.canWait(part))
        .toList();
  }

  /** The condition, but true where its guarded parts fail. */
  private static RexNode lenient(RexNode condition, List<RexNode> guarded, RelNode rows) {
    if (guarded.isEmpty()) {
      return condition;
    }
    RexBuilder rex = Rels.rex(rows);
    List<RexNode> parts = new ArrayList<>(RelOptUtil.conjunctions(condition));
    parts.removeAll(guarded);
    parts.add(Harmless.trueOrFailing(rex, Guarded.allTrue(rex, guarded)));
    return RexUtil.composeConjunction(rex, parts);
  }

  private static RelNode noting(List<RexNode> guarded, RelNode rows) {
    RexBuilder rex = Rels.rex(rows);
    return guarded.isEmpty()
        ? rows
        : Rels.append(
            rows, List.of(rex.makeCall(Functions.FAILURE, Guarded.allTrue(rex, guarded))));
  }

  /** A row that may decide whether another has a partner must fail as soon as it fits one. */
  private static RelNode joined(Join join, boolean belowJoin) {
    JoinRelType type = join.getJoinType();
    RelNode left = pending(join.getLeft(), true);
    RelNode right = pending(join.getRight(), true);
    int leftOwn = Rels.width(join.getLeft());
    int leftAll = Rels.width(left);
    List<RexNode> waiting = new ArrayList<>();
    List<RexNode> due = new ArrayList<>();
    (type.generatesNullsOnLeft() ? due : waiting).addAll(failures(join.getLeft(), left));
    (type == JoinRelType.INNER || type == JoinRelType.RIGHT ? waiting : due)
        .addAll(RexUtil.shift(failures(join.getRight(), right), leftAll));
    List<RexNode> guarded =
        belowJoin && type == JoinRelType.INNER ? guardedIn(join.getCondition()) : List.of();
    RexNode condition =
        RexUtil.shift(lenient(join.getCondition(), guarded, join), leftOwn, leftAll - leftOwn);
    RelNode rows =
        Rels.join(left, right, type, Rels.concat(List.of(condition), raising(due, join)));
    List<RexNode> all = Rels.columns(rows);
    List<RexNode> columns = new ArrayList<>(all.subList(0, leftOwn));
    columns.addAll(all.subList(leftAll, leftAll + Rels.width(join) - leftOwn));
    return noting(guarded, Rels.project(rows, Rels.concat(columns, waiting)));
  }

  private static List<RexNode> failures(RelNode operator, RelNode pending) {
    return Rels.columns(pending).subList(Rels.width(operator), Rels.width(pending));
  }

  private static List<RexNode> raising(List<RexNode> failures, RelNode rows) {
    return failures.stream().map(failure -> Guarded.raise(Rels.rex(rows), failure)).toList();
  }
}
