package org.seqshard.query.sql.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelCollation;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableBitSet;
import org.seqshard.query.sql.scan.OnceRel;

/** The operators whose rows depend on the order of their input, which scans do not fix. */
final class OpenChoices {
  private static final Set<SqlKind> BY_PLACE =
      Set.of(SqlKind.ROW_NUMBER, SqlKind.NTILE, SqlKind.LAG, SqlKind.LEAD);
  private static final Set<SqlKind> BY_ORDER_IN_FRAME =
      Set.of(SqlKind.FIRST_VALUE, SqlKind.LAST_VALUE, SqlKind.LISTAGG, SqlKind.STRING_AGG);

  private OpenChoices() {}

  /** Whether a second reading gives the same rows. */
  static boolean isRepeatable(RelNode rows) {
    return rows instanceof OnceRel
        || (!chooses(rows) && rows.getInputs().stream().allMatch(OpenChoices::isRepeatable));
  }

  static boolean chooses(RelNode operator) {
    return switch (operator) {
      case Sort sort -> sort.fetch != null || sort.offset != null;
      case Aggregate groups -> groups.getAggCallList().stream().anyMatch(OpenChoices::joinsTexts);
      case Project project -> windowsOf(project).stream().anyMatch(OpenChoices::chooses);
      default -> false;
    };
  }

  static boolean chooses(RexOver over) {
    RexWindow window = over.getWindow();
    boolean whole = window.getLowerBound().isUnbounded() && window.getUpperBound().isUnbounded();
    return over.isA(BY_PLACE)
        || over.isA(BY_ORDER_IN_FRAME)
        || (window.isRows() && !whole && over.getAggOperator().allowsFraming());
  }

  private static boolean joinsTexts(AggregateCall call) {
    return call.getAggregation().getKind() == SqlKind.LISTAGG;
  }

  private static List<RexOver> windowsOf(Project project) {
    List<RexOver> windows = new ArrayList<>();
    project.accept(
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver over) {
            windows.add(over);
            return over;
          }
        });
    return windows;
  }

  /**
   * The operator with its ties broken by the values of its rows, so that it has no choice. Its
   * input must have been settled. Sorts and windows keep the order of the ties that they are given.
   */
  static RelNode settled(RelNode operator) {
    if (operator instanceof Sort sort && !sort.getSortExps().isEmpty()) {
      return sort.copy(
          sort.getTraitSet(),
          sort.getInput(),
          followedBy(sort.getCollation(), ImmutableBitSet.range(Rels.width(sort))));
    }
    if (!chooses(operator) || isOrdered(operator.getInput(0))) {
      return operator;
    }
    RelNode input = operator.getInput(0);
    ImmutableBitSet read =
        operator instanceof Project project
            ? RelOptUtil.InputFinder.bits(project.getProjects(), null)
            : ImmutableBitSet.range(Rels.width(input));
    RelNode sorted =
        read.isEmpty()
            ? input
            : LogicalSort.create(input, followedBy(RelCollations.EMPTY, read), null, null);
    return operator.copy(operator.getTraitSet(), List.of(sorted));
  }

  private static boolean isOrdered(RelNode rows) {
    return switch (rows) {
      case Sort sort when !sort.getSortExps().isEmpty() -> true;
      // Rows are not stored after all if the window that chose among them is never read.
      case OnceRel _, Sort _, Project _, Filter _ -> isOrdered(rows.getInput(0));
      default -> false;
    };
  }

  private static RelCollation followedBy(RelCollation order, ImmutableBitSet columns) {
    // A key that comes again is dropped.
    return RelCollations.of(
        Rels.concat(
            order.getFieldCollations(),
            columns.asList().stream().map(RelFieldCollation::new).toList()));
  }
}
