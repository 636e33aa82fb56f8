package org.seqshard.query.sql.rewrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.calcite.linq4j.Ord;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.CorrelationId;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexSubQuery;
import org.seqshard.query.sql.scan.OnceRel;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Makes all readers of one SELECT see one choice of its rows. A WITH is written out for each
 * reader, and a subquery for each time that a function or an IN needs it. Conversion puts a {@link
 * OnceRel} on every SELECT, and this keeps just those that choose and are read again.
 */
final class ReadOnce {
  private final Map<Integer, Integer> readings = new HashMap<>();

  private ReadOnce() {}

  /** Of a query as it was converted. */
  static RelNode whereNeeded(RelNode query) {
    Set<Integer> choosing = new HashSet<>();
    Rewrite survey =
        operator -> {
          if (operator instanceof OnceRel once && hasOwn(once.getInput(), OpenChoices::chooses)) {
            choosing.add(once.number());
          }
          return operator;
        };
    var _ = survey.everywhere(query);
    RelNode marked = keeping(query, choosing::contains);
    var counts = new ReadOnce();
    counts.count(marked, 1, false);
    Rewrite settle =
        operator -> {
          if (!(operator instanceof OnceRel once)) {
            return operator;
          }
          if (!counts.isReadAgain(once.number())) {
            return once.getInput();
          }
          return isStored(once) ? once : settled(once.getInput());
        };
    return settle.everywhere(marked);
  }

  /** Drops those that were kept for a subquery that has since become a join, and so runs once. */
  static RelNode whereStillNeeded(RelNode plan, List<RelNode> feeds) {
    var counts = new ReadOnce();
    counts.count(plan, 1, false);
    // A feed is yet to be rewritten, so it keeps all that it has.
    Rewrite keep =
        operator -> {
          if (operator instanceof OnceRel once) {
            counts.readings.put(once.number(), 2);
          }
          return operator;
        };
    feeds.forEach(keep::everywhere);
    return keeping(plan, counts::isReadAgain);
  }

  private boolean isReadAgain(int number) {
    return readings.getOrDefault(number, 0) > 1;
  }

  private static RelNode keeping(RelNode query, IntPredicate numbers) {
    Rewrite drop =
        operator ->
            operator instanceof OnceRel once && !numbers.test(once.number())
                ? once.getInput()
                : operator;
    return drop.everywhere(query);
  }

  private static boolean hasOwn(RelNode operator, Predicate<RelNode> test) {
    return !(operator instanceof OnceRel)
        && (test.test(operator)
            || operator.getInputs().stream().anyMatch(input -> hasOwn(input, test)));
  }

  /**
   * Rows that differ from one outer row to the next cannot be stored, and groups must stay open to
   * the motifs that their readers name. Those lose their choice instead.
   */
  private static boolean isStored(OnceRel once) {
    return !readsOuterRow(once)
        && hasOwn(
            once.getInput(), part -> !(part instanceof Aggregate) && OpenChoices.chooses(part));
  }

  private static RelNode settled(RelNode operator) {
    return operator instanceof OnceRel
        ? operator
        : OpenChoices.settled(
            operator.getInputs().isEmpty()
                ? operator
                : operator.copy(
                    operator.getTraitSet(),
                    operator.getInputs().stream().map(ReadOnce::settled).toList()));
  }

  private static boolean readsOuterRow(RelNode query) {
    Set<CorrelationId> free = new HashSet<>(RelOptUtil.getVariablesUsed(query));
    Rewrite bind =
        operator -> {
          free.removeAll(operator.getVariablesSet());
          return operator;
        };
    var _ = bind.everywhere(query);
    return !free.isEmpty();
  }

  /**
   * @param times how often the operator is read, where all above 1 are alike
   * @param perRow whether it is part of a subquery that may run for each outer row
   */
  private void count(RelNode operator, int times, boolean perRow) {
    if (operator instanceof OnceRel once) {
      boolean stored = isStored(once);
      boolean first = !readings.containsKey(once.number());
      readings.merge(once.number(), stored && perRow ? 2 : times, Math::addExact);
      if (stored) {
        // However many read it, its input runs once.
        if (first) {
          count(once.getInput(), 1, false);
        }
        return;
      }
    }
    for (Ord<RelNode> input : Ord.zip(operator.getInputs())) {
      count(input.e, times, perRow || (operator instanceof Correlate && input.i == 1));
    }
    List<RexNode> conjuncts =
        operator instanceof Filter filter
            ? RelOptUtil.conjunctions(filter.getCondition())
            : List.of();
    operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitSubQuery(RexSubQuery subQuery) {
            boolean twice = SubQueryJoiner.readsTwice(subQuery, conjuncts.contains(subQuery));
            count(subQuery.rel, twice ? 2 : times, perRow || readsOuterRow(subQuery.rel));
            return super.visitSubQuery(subQuery);
          }
        });
  }
}
