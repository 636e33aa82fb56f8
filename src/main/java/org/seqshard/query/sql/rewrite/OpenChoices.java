package org.seqshard.query.sql.rewrite;

import com.google.common.collect.ImmutableList;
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
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexFieldCollation;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.util.ImmutableIntList;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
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

  private static boolean chooses(RexOver over) {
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

  /** The operator with all its ties broken by the values of its rows, so that it has no choice. */
  static RelNode settled(RelNode operator) {
    if (!chooses(operator)) {
      return operator;
    }
    if (operator instanceof Sort sort) {
      RelCollation all =
          followedBy(sort.getCollation(), ImmutableIntList.identity(Rels.width(sort)));
      return sort.copy(sort.getTraitSet(), sort.getInput(), all);
    }
    if (operator instanceof Aggregate groups) {
      return groups.copy(
          groups.getTraitSet(),
          groups.getInput(),
          groups.getGroupSet(),
          groups.getGroupSets(),
          groups.getAggCallList().stream().map(OpenChoices::settled).toList());
    }
    List<RexNode> read =
        RelOptUtil.InputFinder.bits(((Project) operator).getProjects(), null).asList().stream()
            .map(Rels.columns(operator.getInput(0))::get)
            .toList();
    return operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver over) {
            return chooses(over) ? settled(Rels.rex(operator), over, read) : over;
          }
        });
  }

  private static AggregateCall settled(AggregateCall call) {
    if (!joinsTexts(call)) {
      return call;
    }
    refuseIf(call.hasFilter());
    return call.withCollation(followedBy(call.getCollation(), call.getArgList()));
  }

  private static RexNode settled(RexBuilder rex, RexOver over, List<RexNode> columns) {
    RexWindow window = over.getWindow();
    // More keys would move an end of the frame that lies at the last of the row's ties.
    refuseIf(
        !window.isRows()
            && !over.isA(BY_PLACE)
            && !(window.getLowerBound().isUnbounded()
                && (window.getUpperBound().isUnbounded()
                    || (over.isA(SqlKind.FIRST_VALUE) && window.getUpperBound().isCurrentRow()))));
    List<RexFieldCollation> keys = new ArrayList<>(window.orderKeys);
    columns.stream()
        .filter(column -> window.orderKeys.stream().noneMatch(key -> key.left.equals(column)))
        .forEach(column -> keys.add(new RexFieldCollation(column, Set.of())));
    return rex.makeOver(
        over.getType(),
        over.getAggOperator(),
        over.getOperands(),
        window.partitionKeys,
        ImmutableList.copyOf(keys),
        window.getLowerBound(),
        window.getUpperBound(),
        window.isRows(),
        true,
        false,
        false);
  }

  private static RelCollation followedBy(RelCollation order, List<Integer> columns) {
    // A key that comes again is dropped.
    return RelCollations.of(
        Rels.concat(
            order.getFieldCollations(), columns.stream().map(RelFieldCollation::new).toList()));
  }

  private static void refuseIf(boolean refused) {
    if (refused) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY,
          "This correlated subquery is read twice, and could order its ties in two ways. Give its window a frame of ROWS, or its string_agg a CASE in place of FILTER.");
    }
  }
}
