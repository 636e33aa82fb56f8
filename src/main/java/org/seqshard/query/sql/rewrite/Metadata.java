package org.seqshard.query.sql.rewrite;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptPredicateList;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Intersect;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.metadata.RelMetadataQuery;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.query.sql.scan.OnceRel;

/** What Calcite's rules may learn about an operator. */
public final class Metadata extends RelMetadataQuery {
  /**
   * Calcite would list each way to name a sort order. With repeated columns that fills the heap.
   */
  @Override
  public ImmutableList<RelCollation> collations(RelNode operator) {
    return ImmutableList.of();
  }

  /**
   * Calcite drops a DISTINCT, or groups no more, by what these three say. Its own answers are wrong
   * for some joins and aggregates, so they give only what is plain to see.
   */
  @Override
  public Double getMaxRowCount(RelNode vertex) {
    return Rels.isTotal(vertex.stripped()) ? 1 : Double.POSITIVE_INFINITY;
  }

  @Override
  public Double getMinRowCount(RelNode vertex) {
    return Rels.isTotal(vertex.stripped()) ? 1.0 : 0.0;
  }

  @Override
  public Boolean areColumnsUnique(RelNode vertex, ImmutableBitSet columns, boolean ignoreNulls) {
    return switch (vertex.stripped()) {
      case Aggregate groups ->
          Aggregate.isSimple(groups)
              && columns.contains(ImmutableBitSet.range(groups.getGroupCount()));
      case Filter filter -> areColumnsUnique(filter.getInput(), columns, ignoreNulls);
      case Project project ->
          areColumnsUnique(
              project.getInput(),
              RelOptUtil.InputFinder.bits(
                  columns.asList().stream()
                      .map(project.getProjects()::get)
                      .filter(RexInputRef.class::isInstance)
                      .toList(),
                  null),
              ignoreNulls);
      default -> false;
    };
  }

  /** A join's keys carry only a {@link Harmless} copy of a condition to its other side. */
  @Override
  public RelOptPredicateList getPulledUpPredicates(RelNode vertex) {
    RelNode operator = vertex.stripped();
    RexBuilder rex = Rels.rex(operator);
    return switch (operator) {
      case OnceRel once -> getPulledUpPredicates(once.getInput());
      // On the rows themselves, a difference from their copy would seem to keep their loci apart.
      case Aggregate values when OuterValues.are(values) ->
          RelOptPredicateList.of(
              rex,
              super.getPulledUpPredicates(values).pulledUpPredicates.stream()
                  .filter(
                      known ->
                          !known.isA(KeptApart.DIFFERENCES)
                              || RelOptUtil.InputFinder.bits(known).cardinality() < 2)
                  .toList());
      // Calcite's own runs the conditions to find those that imply others, and cannot run ours.
      case Intersect common ->
          RelOptPredicateList.of(
              rex,
              common.getInputs().stream()
                  .flatMap(input -> getPulledUpPredicates(input).pulledUpPredicates.stream())
                  .distinct()
                  .toList());
      // Calcite's own fails on a subquery and on a comparison with NULL.
      case Filter filter ->
          getPulledUpPredicates(filter.getInput())
              .union(
                  rex,
                  RelOptPredicateList.of(
                      rex, plain(RelOptUtil.conjunctions(filter.getCondition()))));
      case Join join
          when plain(RelOptUtil.conjunctions(join.getCondition())).size()
              < RelOptUtil.conjunctions(join.getCondition()).size() ->
          RelOptPredicateList.EMPTY;
      case Join join -> {
        RelOptPredicateList known = super.getPulledUpPredicates(join);
        // Calcite gives FALSE to the left side, even one that keeps its rows without a partner.
        boolean keepsLeft =
            join.getJoinType().generatesNullsOnRight() || join.getJoinType() == JoinRelType.ANTI;
        yield RelOptPredicateList.of(
            rex,
            known.pulledUpPredicates,
            keepsLeft ? List.of() : harmless(join.getLeft(), known.leftInferredPredicates),
            join.getJoinType().generatesNullsOnLeft()
                ? List.of()
                : harmless(join.getRight(), known.rightInferredPredicates));
      }
      default -> super.getPulledUpPredicates(operator);
    };
  }

  private static List<RexNode> plain(List<RexNode> conditions) {
    return conditions.stream()
        .filter(condition -> RexUtil.SubQueryFinder.find(condition) == null)
        .filter(
            condition ->
                !(condition instanceof RexCall call
                    && call.isA(SqlKind.BINARY_COMPARISON)
                    && call.getOperands().stream().anyMatch(RexUtil::isNull)))
        .toList();
  }

  /** Generated code unboxes a CASE that is typed as never NULL, such as that of greatest. */
  private static RexNode withNullableCases(RelNode side, RexNode condition) {
    RelDataTypeFactory types = side.getCluster().getTypeFactory();
    return condition.accept(
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall original) {
            RexCall call = (RexCall) super.visitCall(original);
            boolean alwaysKnown =
                call.getOperator().getSyntax() == SqlSyntax.POSTFIX
                    || call.isA(Set.of(SqlKind.IS_DISTINCT_FROM, SqlKind.IS_NOT_DISTINCT_FROM));
            return (!alwaysKnown
                    && RexUtil.findOperatorCall(SqlStdOperatorTable.CASE, call) != null
                    && call.getOperands().stream().anyMatch(part -> part.getType().isNullable()))
                ? call.clone(
                    types.createTypeWithNullability(call.getType(), true), call.getOperands())
                : call;
          }
        });
  }

  private List<RexNode> harmless(RelNode side, List<RexNode> conditions) {
    // They come with the types of other columns, which may be shorter or not allow NULL.
    var ownTypes =
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef column) {
            return RexInputRef.of(column.getIndex(), side.getRowType());
          }
        };
    List<RexNode> copies = new ArrayList<>(ownTypes.apply(conditions));
    copies.replaceAll(condition -> Harmless.copy(side, withNullableCases(side, condition)));
    copies.removeIf(RexNode::isAlwaysTrue);
    if (!copies.isEmpty()) {
      // Calcite does not see that a condition implies its copy, and would add it again and again.
      for (RexNode known : getPulledUpPredicates(side).pulledUpPredicates) {
        copies.removeIf(Harmless.copy(side, known)::equals);
      }
    }
    return copies;
  }
}
