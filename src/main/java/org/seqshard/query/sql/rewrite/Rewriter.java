package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.apache.calcite.plan.RelOptCostImpl;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.rules.AggregateReduceFunctionsRule;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.rel.rules.FilterProjectTransposeRule;
import org.apache.calcite.rel.rules.PruneEmptyRules;
import org.apache.calcite.sql.SqlKind;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * The order of the rewrites. It is fixed, not searched by cost: more work in a scan is always
 * better, and the engine makes the choices that depend on the data.
 *
 * @param pushdown false to give scans only what defines a search
 */
public record Rewriter(Slots slots, boolean pushdown, SubQueryKeys keys) {
  private static final List<RelOptRule> LOWER_FILTERS =
      List.of(
          CoreRules.FILTER_MERGE,
          // Calcite's default holds back all of a filter that reads an outer row, motifs included.
          FilterProjectTransposeRule.Config.DEFAULT
              .withOperandFor(Filter.class, _ -> true, Project.class, _ -> true)
              .toRule(),
          CoreRules.FILTER_INTO_JOIN,
          CoreRules.JOIN_CONDITION_PUSH,
          CoreRules.FILTER_SORT_TRANSPOSE,
          CoreRules.FILTER_CORRELATE,
          new FilterBeforeMerging(),
          // A condition that is never true has lost its motifs, and empties just one side.
          PruneEmptyRules.JOIN_LEFT_INSTANCE,
          PruneEmptyRules.JOIN_RIGHT_INSTANCE);

  /** Finds a motif for a side of a join through its keys, as far as {@link Metadata} lets it. */
  private static final List<RelOptRule> IMPLY_FILTERS =
      List.of(CoreRules.JOIN_PUSH_TRANSITIVE_PREDICATES);

  /** Calcite can imply the same filter for ever, if it is simplified on its way down. */
  private static final int MAX_IMPLICATIONS = 128;

  private static final List<RelOptRule> TO_SUMS_AND_COUNTS =
      List.of(
          CoreRules.UNION_TO_DISTINCT,
          AggregateReduceFunctionsRule.Config.DEFAULT
              .withFunctionsToReduce(EnumSet.of(SqlKind.AVG))
              .toRule());

  /**
   * A query's operators and then those of its feeds, and the checks of the loci that they compare.
   */
  public record Rewritten(List<RelNode> parts, List<LocusCheck> checks) {}

  /** The rewrites that must see a query whole, before feeds are taken out of it. */
  private static RelNode prepare(RelNode query) {
    return DropUnseenSorts.in(
        ReadOnce.whereNeeded(everywhere(query, new JoinAfterComma(), new GuardByFilter())));
  }

  public Rewritten rewrite(RelNode query) {
    List<RelNode> parts = new ArrayList<>();
    List<LocusCheck> checks = new ArrayList<>();
    while (parts.size() <= slots.feeds().size()) {
      RelNode part = parts.isEmpty() ? prepare(query) : slots.feeds().get(parts.size() - 1);
      RelNode filtered = withFilteredScans(part);
      // Both modes must refuse the same queries, and only one gives scans their samples.
      RelNode checked =
          pushdown ? filtered : new Rewriter(slots, true, keys).withFilteredScans(part);
      parts.add(withWiderScans(filtered));
      checks.addAll(LocusCheck.findIn(checked));
    }
    return new Rewritten(
        PushProjection.in(parts).stream().map(this::withFewerRows).toList(),
        checks.stream().distinct().toList());
  }

  private RelNode withFilteredScans(RelNode query) {
    RelNode plan =
        everywhere(
            query,
            new RefuseMiscomputed(),
            new KeepTotalRow(),
            new FeedFromSubQuery(slots),
            new RemoveSubQueries(),
            new Decorrelate(false, keys));
    // An outer table must have its motifs before it is copied.
    plan = lowerFilters(plan);
    if (Rels.contains(plan, Correlate.class::isInstance)) {
      plan = lowerFilters(everywhere(plan, new Decorrelate(true, keys)));
    }
    if (!slots.feeds().contains(query)) {
      plan = ReadOnce.whereStillNeeded(plan, slots.feeds());
    }
    plan = apply(plan, TO_SUMS_AND_COUNTS);
    if (pushdown) {
      plan = new FeedFromSampleNames(slots).in(plan, false);
    }
    return everywhere(plan, new PushFilter(slots, !pushdown), new RefuseUnpushed());
  }

  private RelNode withWiderScans(RelNode filtered) {
    RelNode plan = filtered;
    if (pushdown) {
      plan =
          everywhere(
              plan,
              new PushLocusJoin(slots),
              new JoinLociFirst(slots),
              new SplitLocusJoin(slots),
              new PushTrackTests(slots),
              new PushNearest(slots),
              new PushAggregate());
    }
    return everywhere(plan, new KeyLocusJoin());
  }

  private RelNode withFewerRows(RelNode trimmed) {
    RelNode plan = pushdown ? everywhere(trimmed, new DropRepeats(), new PushCounts()) : trimmed;
    return FailAfterJoins.in(everywhere(plan, new HoldSmallerSide()));
  }

  private RelNode lowerFilters(RelNode plan) {
    RelNode implied =
        everywhere(
            apply(apply(plan, LOWER_FILTERS), IMPLY_FILTERS, MAX_IMPLICATIONS),
            new ImplyFromOr(),
            FilterBeforeMerging.COPY_GUARDED);
    RelNode keyed = apply(apply(implied, LOWER_FILTERS), List.of(CoreRules.JOIN_PUSH_EXPRESSIONS));
    return apply(everywhere(keyed, new FeedFromJoin(slots, pushdown)), LOWER_FILTERS);
  }

  private static RelNode everywhere(RelNode query, Rewrite... rewrites) {
    RelNode plan = query;
    for (Rewrite rewrite : rewrites) {
      plan = rewrite.everywhere(plan);
    }
    return plan;
  }

  /** Applies some of Calcite's rules until none applies any more. */
  public static RelNode apply(RelNode plan, List<RelOptRule> rules) {
    return apply(plan, rules, HepProgram.MATCH_UNTIL_FIXPOINT);
  }

  private static RelNode apply(RelNode plan, List<RelOptRule> rules, int mostTimes) {
    var planner =
        new HepPlanner(
            HepProgram.builder().addMatchLimit(mostTimes).addRuleCollection(rules).build(),
            null,
            true,
            null,
            RelOptCostImpl.FACTORY);
    planner.setRoot(plan);
    return planner.findBestExp();
  }
}
