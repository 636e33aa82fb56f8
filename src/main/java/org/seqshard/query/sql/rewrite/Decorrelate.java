package org.seqshard.query.sql.rewrite;

import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.logical.LogicalCorrelate;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.rewrite.SubQueryKeys.Choice;
import org.seqshard.query.sql.scan.OnceRel;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Turns a subquery that runs for each outer row into a join, or else leaves it to run so. Both of
 * Calcite's ways to do this give wrong answers.
 *
 * @param mayCopy whether the outer rows may be read a second time, to list their values
 */
record Decorrelate(boolean mayCopy, SubQueryKeys wanted) implements Rewrite {
  /** Each copy can double a plan. */
  private static final int MAX_COPYING_OPERATORS = 500;

  static Correlate correlate(RelNode left, RelNode right, CorrelationId id, JoinRelType type) {
    return LogicalCorrelate.create(
        left, right, List.of(), id, new OuterRow(Set.of(id)).columnsIn(right), type);
  }

  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Correlate join)) {
      return operator;
    }
    var failing = new FailingSubQuery(join);
    if (!mayCopy && failing.failsInCondition()) {
      // Like outer rows, the subquery's own must have their conditions before they are copied.
      return operator;
    }
    RelNode joined = mayCopy && !wanted.are(Choice.ASKED) ? failing.joined() : null;
    if (joined == null || Rels.size(joined) > MAX_COPYING_OPERATORS) {
      joined = join(join, join.getRight());
    } else {
      wanted.noteOther(Choice.ASKED);
    }
    if (joined == null
        && mayCopy
        && (wanted.are(Choice.ASKED) || Rels.contains(join.getRight(), Guarded::inProjection))) {
      joined = join(withStoredOuterRows(join), join.getRight());
    }
    return joined == null ? operator : withColumnsOf(join, joined);
  }

  /** Null if the subquery must be given the outer rows' values. */
  static @Nullable RelNode withoutCopy(Correlate join) {
    RelNode joined =
        new Decorrelate(false, new SubQueryKeys(Choice.USUAL)).join(join, join.getRight());
    return joined == null ? null : withColumnsOf(join, joined);
  }

  private static RelNode withColumnsOf(Correlate join, RelNode joined) {
    return Rels.project(joined, Rels.typedAs(join, Rels.columns(joined)));
  }

  /** A subquery that can fail, and was not split, needs the outer rows' values first. */
  private static Correlate withStoredOuterRows(Correlate join) {
    if (Rels.isCorrelated(join.getLeft())) {
      return join;
    }
    // The query's own SELECTs have the numbers above 0.
    var stored = new OnceRel(join.getLeft(), -join.getCluster().createCorrel().getId());
    return join.copy(join.getTraitSet(), List.of(stored, join.getRight()));
  }

  /** Has the columns of the outer rows and of the query, and perhaps more after them. */
  private @Nullable RelNode join(Correlate join, RelNode query) {
    OuterRow outer = OuterRow.of(join);
    RelNode left = join.getLeft();
    int width = Rels.width(left);
    RexShuttle toLeft = outer.replacingColumns(Rels.rex(left), Rels.columns(left)::get);
    OuterConditions filtered = OuterConditions.of(query, outer);
    if (filtered != null) {
      return Rels.join(
          left,
          filtered.rows(),
          join.getJoinType(),
          toLeft.apply(RexUtil.shift(filtered.conditions(), width)));
    }
    if (join.getJoinType() == JoinRelType.INNER
        && (query instanceof Filter
            || (query instanceof Project project && !project.containsOver()))) {
      RelNode input = join(join, query.getInput(0));
      if (input == null) {
        return null;
      }
      return query instanceof Filter filter
          ? Rels.filter(input, List.of(toLeft.apply(RexUtil.shift(filter.getCondition(), width))))
          : Rels.project(
              input,
              Rels.concat(
                  Rels.columns(left),
                  toLeft.apply(RexUtil.shift(((Project) query).getProjects(), width))));
    }
    List<RexNode> values = outer.valuesIn(query);
    List<RexNode> keys = toLeft.apply(values);
    if (!KeyedSubQuery.canKey(query, outer) || keys.stream().anyMatch(Rels::isCollection)) {
      return null;
    }
    RelNode domain = OuterValues.of(sourceOf(Rels.project(left, keys)));
    var keyed = new KeyedSubQuery(outer, values, domain, wanted);
    RelNode joined = keyed.join(left, keys, query, join.getJoinType());
    if (!keyed.readsDomain()) {
      wanted.noteOther(Choice.ASKED);
      return joined;
    }
    if (!mayCopy
        || !OpenChoices.isRepeatable(domain)
        || Rels.size(joined) > MAX_COPYING_OPERATORS) {
      return null;
    }
    if (Rels.contains(query, Guarded::inProjection)) {
      wanted.noteOther(Choice.ALL);
    }
    if (wanted.are(Choice.ALL) || !Rels.contains(query, Guarded::inFilter)) {
      return joined;
    }
    // The values are listed anyway, so a join with them can guard the subquery's conditions.
    RelNode guarded =
        new KeyedSubQuery(outer, values, domain, new SubQueryKeys(Choice.ASKED))
            .join(left, keys, query, join.getJoinType());
    return Rels.size(guarded) > MAX_COPYING_OPERATORS ? joined : guarded;
  }

  /** Leaves out the joins that only add other columns, as earlier subqueries do. */
  private static RelNode sourceOf(RelNode keys) {
    if (!(keys instanceof Project project)) {
      return keys;
    }
    RelNode input = project.getInput();
    if (input instanceof Project below && !below.containsOver()) {
      return sourceOf(
          Rels.project(below.getInput(), RelOptUtil.pushPastProject(project.getProjects(), below)));
    }
    return input instanceof Join join
            && join.getJoinType() == JoinRelType.LEFT
            && RelOptUtil.InputFinder.bits(project.getProjects(), null).length()
                <= Rels.width(join.getLeft())
        ? sourceOf(Rels.project(join.getLeft(), project.getProjects()))
        : keys;
  }
}
