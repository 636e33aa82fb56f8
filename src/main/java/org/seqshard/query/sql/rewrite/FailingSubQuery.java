package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Types;
import org.seqshard.wire.Field;

/**
 * Splits a correlated subquery that can fail into some that cannot: one that passes over failures,
 * and for each {@link Guarded} step one that gives its failure. All can then run for rows that no
 * outer row asks for, and an outer row that finds a failure raises it.
 */
final class FailingSubQuery {
  private final Correlate join;
  private final OuterRow outer;
  private final RexBuilder rex;
  private final List<RelNode> failures = new ArrayList<>();
  private final RelNode lenient;
  private boolean failsInCondition;

  FailingSubQuery(Correlate join) {
    this.join = join;
    this.outer = OuterRow.of(join);
    this.rex = Rels.rex(join);
    RelNode query = join.getRight();
    int read = join.getJoinType().projectsRight() ? Rels.width(query) : 0;
    this.lenient = canSplit() ? lenient(query, ImmutableBitSet.range(read)) : query;
  }

  private boolean canSplit() {
    RelNode query = join.getRight();
    // An enclosing subquery would raise the failures of rows that its own outer rows never ask for.
    boolean nested = Rels.isCorrelated(join.getLeft());
    // The search for failures would see rows that the subquery's own joins drop.
    boolean joins = Rels.contains(query, part -> part.getInputs().size() > 1);
    // Nothing tells yet which of several columns are read.
    boolean wide =
        join.getJoinType().projectsRight()
            && Rels.width(query) > 1
            && !Rels.contains(query, Rels::isTotal);
    // A search that takes its motifs from the subquery must get their true values.
    boolean namesMotifs =
        !Rels.isTotal(query)
            && outer.columnsIn(query).asList().stream()
                .anyMatch(column -> new Lineage(join.getLeft(), column).comesFrom(Field.MOTIF));
    return !(nested || joins || wide || namesMotifs);
  }

  boolean failsInCondition() {
    return failsInCondition;
  }

  /** Null if nothing fails, or if some part must be given the outer rows' values after all. */
  @Nullable RelNode joined() {
    if (failures.isEmpty()) {
      return null;
    }
    RelNode rows = join.getLeft();
    List<RexNode> checks = new ArrayList<>();
    for (RelNode failure : failures) {
      rows = joined(rows, failure, JoinRelType.INNER);
      if (rows == null) {
        return null;
      }
      checks.add(Guarded.raise(rex, Rels.columns(rows).getLast()));
    }
    // A subquery of just one row fails only if its value is read.
    boolean oneRow = join.getJoinType().projectsRight() && Rels.isTotal(lenient);
    RelNode all = joined(oneRow ? rows : Rels.filter(rows, checks), lenient, join.getJoinType());
    if (all == null) {
      return null;
    }
    List<RexNode> columns = new ArrayList<>(Rels.columns(join.getLeft()));
    for (RexNode value : Rels.columns(all).subList(Rels.width(rows), Rels.width(all))) {
      columns.add(oneRow ? Guarded.onlyIf(rex, Guarded.allTrue(rex, checks), value) : value);
    }
    return Rels.project(all, columns);
  }

  private @Nullable RelNode joined(RelNode rows, RelNode query, JoinRelType type) {
    Correlate part = Decorrelate.correlate(rows, query, join.getCorrelationId(), type);
    return Decorrelate.withoutCopy(part);
  }

  private RelNode lenient(RelNode operator, ImmutableBitSet read) {
    if (!outer.isReadBy(operator)) {
      return operator;
    }
    return switch (operator) {
      case Project project -> lenient(project, read);
      case Filter filter -> lenient(filter, read);
      case Aggregate groups ->
          withInput(groups, ImmutableBitSet.of(RelOptUtil.getAllFields(groups)));
      case Sort sort ->
          withInput(sort, read.union(ImmutableBitSet.of(sort.getCollation().getKeys())));
      default -> operator;
    };
  }

  private RelNode withInput(RelNode operator, ImmutableBitSet read) {
    return operator.copy(operator.getTraitSet(), List.of(lenient(operator.getInput(0), read)));
  }

  private RelNode lenient(Project project, ImmutableBitSet read) {
    List<RexNode> columns = new ArrayList<>(project.getProjects());
    RelNode input =
        lenient(
            project.getInput(),
            RelOptUtil.InputFinder.bits(read.asList().stream().map(columns::get).toList(), null));
    for (int i = 0; i < columns.size(); i++) {
      RexNode value = columns.get(i);
      if (canWait(value, input)) {
        columns.set(i, read.get(i) ? noted(value, input) : Guarded.orAnything(rex, value));
      }
    }
    return project.copy(project.getTraitSet(), input, columns, project.getRowType());
  }

  private RelNode lenient(Filter filter, ImmutableBitSet read) {
    RelNode input =
        lenient(filter.getInput(), read.union(RelOptUtil.InputFinder.bits(filter.getCondition())));
    List<RexNode> kept = new ArrayList<>();
    List<RexNode> own = new ArrayList<>();
    List<RexCall> keys = new ArrayList<>();
    for (RexNode part : RelOptUtil.conjunctions(filter.getCondition())) {
      if (!Guarded.canBeHeldBack(input, part)) {
        kept.add(part);
      } else if (isOwn(part, input)) {
        own.add(part);
      } else if (part instanceof RexCall equals
          && equals.isA(SqlKind.EQUALS)
          && equals.getOperands().stream().anyMatch(side -> isOwn(side, input))) {
        keys.add(equals);
      } else {
        kept.add(part);
      }
    }
    failsInCondition |= !own.isEmpty() || !keys.isEmpty();
    if (!own.isEmpty()) {
      kept.add(noted(Guarded.allTrue(rex, own), Rels.filter(input, kept)));
    }
    RelNode keyless = Rels.filter(input, kept);
    for (RexCall key : keys) {
      List<RexNode> sides = new ArrayList<>(key.getOperands());
      sides.replaceAll(side -> isOwn(side, input) ? noted(side, keyless) : side);
      kept.add(key.clone(key.getType(), sides));
    }
    return Rels.filter(input, kept);
  }

  private boolean isOwn(RexNode value, RelNode rows) {
    return !outer.isReadBy(value) && canWait(value, rows);
  }

  /** The search for a failure must see the rows that the subquery sees. */
  private static boolean canWait(RexNode value, RelNode rows) {
    RelDataType type = value.getType();
    return Guarded.canBeHeldBack(rows, value)
        && !RexOver.containsOver(value)
        && (SqlTypeUtil.isNumeric(type) || SqlTypeUtil.isBoolean(type) || Types.isText(type))
        && OpenChoices.isRepeatable(rows);
  }

  /** Adds a query for the failure that sorts first, and gives what stands in for the value. */
  private RexNode noted(RexNode value, RelNode rows) {
    RelNode tried = Rels.project(rows, List.of(rex.makeCall(Functions.FAILURE, value)));
    RexNode failure = Rels.columns(tried).getFirst();
    RelBuilder builder =
        Rels.builder(
            Rels.filter(tried, List.of(rex.makeCall(SqlStdOperatorTable.IS_NOT_NULL, failure))));
    failures.add(builder.aggregate(builder.groupKey(), builder.min(failure)).build());
    return Guarded.orAnything(rex, value);
  }
}
