package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.calcite.adapter.enumerable.EnumerableCalc;
import org.apache.calcite.adapter.enumerable.EnumerableHashJoin;
import org.apache.calcite.adapter.enumerable.EnumerableLimit;
import org.apache.calcite.adapter.enumerable.EnumerableRel;
import org.apache.calcite.adapter.enumerable.EnumerableRules;
import org.apache.calcite.adapter.enumerable.EnumerableSort;
import org.apache.calcite.linq4j.Linq4j;
import org.apache.calcite.plan.RelOptRule;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.convert.ConverterRule;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Intersect;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Minus;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Uncollect;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rel.core.Values;
import org.apache.calcite.rel.core.Window;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexProgram;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.rewrite.Rels;
import org.seqshard.query.sql.rewrite.Rewriter;
import org.seqshard.query.sql.scan.OnceRel;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.ScanSpec;
import org.seqshard.query.sql.scan.SmallTable;
import org.seqshard.query.sql.scan.SmallTableRel;
import org.seqshard.query.sql.scan.TriedRel;

/** Picks Calcite's implementation of each operator, and puts a {@link Guard} before it. */
public final class Compiler {

  private static final int ACCUMULATOR_BYTES = 48;

  /** A few exact sums. */
  private static final int STATISTIC_BYTES = 512;

  /** Calcite has a class for each length of key up to this one. */
  static final int SHORT_KEY_COLUMNS = 6;

  private Compiler() {}

  public static Program compile(RelNode operators) {
    Program direct = DirectProgram.of(operators);
    return direct != null ? direct : new CompiledProgram(operators);
  }

  static EnumerableRel toEnumerable(RelNode operators) {
    RelNode plan =
        Rewriter.apply(
            new LowerNtile()
                .everywhere(
                    new LowerAggregates().everywhere(LowerCalls.withSlotNumbers(operators))),
            List.of(CoreRules.AGGREGATE_EXPAND_DISTINCT_AGGREGATES));
    plan =
        Rewriter.apply(
            new GuardFrames()
                .everywhere(
                    new LowerLongKeys()
                        .everywhere(
                            new LowerKeys().everywhere(new LowerTotals().everywhere(plan)))),
            List.of(CoreRules.PROJECT_TO_LOGICAL_PROJECT_AND_WINDOW));
    return (EnumerableRel)
        implement(
            new LowerCalls()
                .everywhere(
                    new ChargeCopies()
                        .everywhere(
                            new GuardsFirst().everywhere(new LowerSequences().everywhere(plan)))));
  }

  private static RelNode implement(RelNode operator) {
    List<RelNode> inputs = operator.getInputs().stream().map(Compiler::implement).toList();
    RexBuilder rex = operator.getCluster().getRexBuilder();
    return switch (operator) {
      case ScanRel scan -> StepRel.insteadOf(scan, scanning(scan.spec()));
      case SmallTableRel small -> StepRel.insteadOf(small, listing(small.table()));
      // Left unmerged: merging writes expressions out, which a chain of WITH can double each time.
      case Project project -> calc(project, inputs.getFirst(), project.getProjects(), null);
      case Filter filter ->
          calc(
              filter,
              inputs.getFirst(),
              rex.identityProjects(filter.getRowType()),
              filter.getCondition());
      case LowerSequences.Fetch _ ->
          StepRel.after(
              inputs.getFirst(), new SequenceFetch(operator.getRowType().getFieldCount()));
      case OnceRel once ->
          StepRel.after(
              passing(inputs.getFirst()),
              new StoredRows(once.number(), once.getRowType().getFieldCount()));
      case TriedRel tried -> StepRel.trying(tried, inputs.getFirst());
      case Sort sort -> sort(sort, inputs.getFirst());
      // With no keys this is a nested loop that reads its right input once, which Calcite's is not.
      case Join join ->
          EnumerableHashJoin.create(
              passing(inputs.get(0)),
              keeping("A join", inputs.get(1)),
              checkingEachPair(withKeysThatCompile(join)),
              join.getVariablesSet(),
              join.getJoinType());
      case Aggregate groups ->
          convert(
              EnumerableRules.ENUMERABLE_AGGREGATE_RULE,
              groups,
              List.of(grouping(groups, inputs.getFirst())));
      case Window _ ->
          convert(EnumerableRules.ENUMERABLE_WINDOW_RULE, operator, keeping("OVER", inputs));
      case Intersect _ ->
          convert(
              EnumerableRules.ENUMERABLE_INTERSECT_RULE, operator, keeping("INTERSECT", inputs));
      case Minus _ ->
          convert(EnumerableRules.ENUMERABLE_MINUS_RULE, operator, keeping("EXCEPT", inputs));
      case Union union ->
          convert(
              EnumerableRules.ENUMERABLE_UNION_RULE,
              union,
              union.all ? inputs : keeping("UNION", inputs));
      case Correlate _ ->
          convert(
              EnumerableRules.ENUMERABLE_CORRELATE_RULE,
              operator,
              inputs.stream().map(Compiler::passing).toList());
      case Uncollect _ -> convert(EnumerableRules.ENUMERABLE_UNCOLLECT_RULE, operator, inputs);
      case Values _ -> convert(EnumerableRules.ENUMERABLE_VALUES_RULE, operator, inputs);
      default -> throw new UnsupportedOperationException(operator.getRelTypeName());
    };
  }

  /** Calcite's code for a long key takes no list or map, so those are compared pair by pair. */
  private static Join withKeysThatCompile(Join join) {
    if (join.analyzeCondition().leftKeys.size() <= SHORT_KEY_COLUMNS) {
      return join;
    }
    RexBuilder rex = Rels.rex(join);
    List<RexNode> parts = new ArrayList<>(RelOptUtil.conjunctions(join.getCondition()));
    parts.replaceAll(
        part ->
            (part instanceof RexCall key
                    && key.isA(SqlKind.BINARY_COMPARISON)
                    && key.getOperands().stream().anyMatch(Rels::isCollection))
                ? rex.makeCall(
                    SqlStdOperatorTable.IS_TRUE, LowerStandardCalls.comparingAsSorted(rex, key))
                : part);
    return Rels.withConditions(join, parts);
  }

  private static RexNode checkingEachPair(Join join) {
    if (join.analyzeCondition().isEqui()) {
      return join.getCondition();
    }
    RexBuilder rex = join.getCluster().getRexBuilder();
    RexNode check = RowFunction.call(rex, rex.makeLiteral(true).getType(), "mayGoOn", List.of());
    return RexUtil.composeConjunction(rex, List.of(check, join.getCondition()));
  }

  /** These two capture no operator, which would keep all of a planner's state in the plan cache. */
  private static Step scanning(ScanSpec spec) {
    return (execution, _) -> Rows.scan(spec, execution);
  }

  private static Step listing(SmallTable<?> table) {
    return (execution, _) -> Linq4j.asEnumerable(table.cells(execution)).select(Rows::of);
  }

  private static RelNode convert(RelOptRule rule, RelNode operator, List<RelNode> inputs) {
    RelNode converted =
        ((ConverterRule) rule).convert(operator.copy(operator.getTraitSet(), inputs));
    return Objects.requireNonNull(converted, operator.getRelTypeName());
  }

  private static RelNode calc(
      RelNode operator,
      RelNode input,
      List<? extends RexNode> columns,
      @Nullable RexNode condition) {
    RexBuilder rex = operator.getCluster().getRexBuilder();
    return EnumerableCalc.create(
        input,
        RexProgram.create(input.getRowType(), columns, condition, operator.getRowType(), rex));
  }

  private static RelNode sort(Sort sort, RelNode input) {
    if (sort.getSortExps().isEmpty()) {
      return EnumerableLimit.create(input, sort.offset, sort.fetch);
    }
    if (sort.fetch == null) {
      RelNode sorted =
          EnumerableSort.create(keeping("ORDER BY", input), sort.getCollation(), null, null);
      return sort.offset == null ? sorted : EnumerableLimit.create(sorted, sort.offset, null);
    }
    long top =
        RexLiteral.longValue(sort.fetch)
            + (sort.offset == null ? 0 : RexLiteral.longValue(sort.offset));
    var first =
        new TopRows(
            sort.getRowType().getFieldCount(), sort.getCollation().getFieldCollations(), top);
    return EnumerableLimit.create(StepRel.after(input, first), sort.offset, null);
  }

  private static RelNode grouping(Aggregate groups, RelNode input) {
    List<AggregateCall> calls = groups.getAggCallList();
    var guard =
        new Guard(
            "GROUP BY",
            input.getRowType().getFieldCount(),
            calls.stream().anyMatch(Compiler::growsWithRows),
            groups.getGroupSets().stream().map(ImmutableBitSet::toArray).toList(),
            calls.stream().mapToInt(Compiler::groupBytes).sum(),
            Percentile.BYTES_A_ROW
                * groups.getGroupSets().size()
                * (int)
                    calls.stream()
                        .filter(call -> LowerAggregates.runs(call, Percentile.class))
                        .count());
    return StepRel.after(input, guard);
  }

  private static int groupBytes(AggregateCall call) {
    boolean statistic =
        Stream.of(
                Variance.VarPop.class,
                Variance.VarSamp.class,
                Variance.StddevPop.class,
                Variance.StddevSamp.class,
                Correlation.class,
                Percentile.class,
                CoveredBases.class,
                JoinedTexts.DistinctTexts.class)
            .anyMatch(own -> LowerAggregates.runs(call, own));
    return statistic ? STATISTIC_BYTES : ACCUMULATOR_BYTES;
  }

  private static boolean growsWithRows(AggregateCall call) {
    return LowerAggregates.runs(call, JoinedTexts.class)
        || LowerAggregates.runs(call, CoveredBases.class)
        || LowerAggregates.runs(call, JoinedTexts.DistinctTexts.class)
        || !call.getCollation().getKeys().isEmpty();
  }

  private static RelNode passing(RelNode input) {
    return guarded("", input, false);
  }

  private static List<RelNode> keeping(String holder, List<RelNode> inputs) {
    return inputs.stream().map(input -> keeping(holder, input)).toList();
  }

  private static RelNode keeping(String holder, RelNode input) {
    return guarded(holder, input, true);
  }

  private static RelNode guarded(String holder, RelNode input, boolean holdsRows) {
    return StepRel.after(
        input, new Guard(holder, input.getRowType().getFieldCount(), holdsRows, List.of(), 0, 0));
  }
}
