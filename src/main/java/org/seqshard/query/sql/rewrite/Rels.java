package org.seqshard.query.sql.rewrite;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.RelFactories;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.tools.RelBuilder;

/** Short ways to make and to inspect Calcite's operators. */
public final class Rels {
  private Rels() {}

  public static RexBuilder rex(RelNode operator) {
    return operator.getCluster().getRexBuilder();
  }

  /** A builder that holds the operator. */
  static RelBuilder builder(RelNode operator) {
    return RelFactories.LOGICAL_BUILDER.create(operator.getCluster(), null).push(operator);
  }

  public static RelNode project(RelNode input, List<RexNode> columns) {
    List<String> inputNames = input.getRowType().getFieldNames();
    List<String> names =
        columns.stream()
            .map(
                column ->
                    column instanceof RexInputRef ref ? inputNames.get(ref.getIndex()) : "value")
            .toList();
    return RexUtil.isIdentity(columns, input.getRowType())
        ? input
        : LogicalProject.create(input, List.of(), columns, names, Set.of());
  }

  public static RelNode filter(RelNode input, List<RexNode> conjuncts) {
    RexNode condition =
        RexUtil.removeNullabilityCast(
            rex(input).getTypeFactory(), RexUtil.composeConjunction(rex(input), conjuncts));
    return condition.isAlwaysTrue() ? input : LogicalFilter.create(input, condition);
  }

  static RelNode join(RelNode left, RelNode right, JoinRelType type, List<RexNode> conjuncts) {
    RexNode condition = RexUtil.composeConjunction(rex(left), conjuncts);
    return LogicalJoin.create(left, right, List.of(), condition, Set.of(), type);
  }

  /** The same join on other conditions. */
  public static Join withConditions(Join join, List<RexNode> conjuncts) {
    return join.copy(
        join.getTraitSet(),
        RexUtil.composeConjunction(rex(join), conjuncts),
        join.getLeft(),
        join.getRight(),
        join.getJoinType(),
        false);
  }

  /** The input's columns, and then these. */
  public static RelNode append(RelNode input, List<RexNode> columns) {
    return project(input, concat(columns(input), columns));
  }

  /** The expression with exactly this type. */
  static RexNode cast(RexBuilder rex, RexNode value, RelDataType type) {
    return value.getType().equals(type) ? value : rex.makeAbstractCast(type, value, false);
  }

  /** As many of the expressions as the operator has columns, with the types of those. */
  static List<RexNode> typedAs(RelNode operator, List<RexNode> expressions) {
    return operator.getRowType().getFieldList().stream()
        .map(field -> cast(rex(operator), expressions.get(field.getIndex()), field.getType()))
        .toList();
  }

  /** Calcite can neither sort nor group lists and maps reliably. */
  public static boolean isCollection(RexNode value) {
    return SqlTypeUtil.isCollection(value.getType()) || SqlTypeUtil.isMap(value.getType());
  }

  static int width(RelNode operator) {
    return operator.getRowType().getFieldCount();
  }

  static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  static RelNode distinct(RelNode input) {
    return builder(input).distinct().build();
  }

  /** A reference to each of the operator's columns. */
  public static List<RexNode> columns(RelNode operator) {
    return List.copyOf(rex(operator).identityProjects(operator.getRowType()));
  }

  /** The parts of an AND, with Calcite's range sets written out as comparisons. */
  static List<RexNode> conjuncts(RelNode operator, RexNode condition) {
    return RelOptUtil.conjunctions(RexUtil.expandSearch(rex(operator), null, condition));
  }

  /** Whether the query is an aggregate without keys, and so has exactly one row. */
  static boolean isTotal(RelNode query) {
    return query instanceof Project project
        ? isTotal(project.getInput())
        : query instanceof Aggregate total && total.getGroupCount() == 0;
  }

  /** Whether the operator reads a row of an enclosing query. */
  static boolean isCorrelated(RelNode operator) {
    return !RelOptUtil.getVariablesUsed(operator).isEmpty();
  }

  /** How many operators the plan has, with each use of a shared one. */
  static int size(RelNode plan) {
    return 1 + plan.getInputs().stream().mapToInt(Rels::size).sum();
  }

  static boolean contains(RelNode root, Predicate<RelNode> test) {
    return test.test(root) || root.getInputs().stream().anyMatch(input -> contains(input, test));
  }
}
