package org.seqshard.query.sql.rewrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Correlate;
import org.apache.calcite.rel.core.Intersect;
import org.apache.calcite.rel.core.Minus;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.ScanSpec;
import org.seqshard.query.sql.scan.Side;
import org.seqshard.query.sql.scan.SourceBinder;
import org.seqshard.wire.Field;

/**
 * Refuses a PAM that did not reach its scan, and a test of mismatches whose search has no bound.
 * That search is exact, so the test would quietly see only exact hits.
 */
public final class RefuseUnpushed implements Rewrite {
  /** Each is followed once, since a chain of WITH can double the ways to it at each step. */
  private final Set<Lineage> followed = new HashSet<>();

  RefuseUnpushed() {}

  @Override
  public RelNode apply(RelNode operator) {
    if (operator instanceof Correlate join) {
      join.getRequiredColumns().forEach(column -> requireBound(new Lineage(join, column)));
    }
    if (operator instanceof Intersect || operator instanceof Minus) {
      IntStream.range(0, Rels.width(operator))
          .mapToObj(column -> new Lineage(operator, column))
          // Whole hits may be compared with one another.
          .filter(value -> !value.always(origin -> origin.isScanned(Field.MISMATCHES)))
          .forEach(this::requireBound);
    }
    return operator.accept(
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall call) {
            if (call.getOperator().equals(Functions.PAM3)
                || call.getOperator().equals(Functions.PAM5)) {
              throw new SeqshardException(
                  ErrorCode.BAD_QUERY,
                  "A search of matches takes one pam = '...' and one pam5 = '...', each joined to its motifs by AND.");
            }
            if (call.isA(SqlKind.COMPARISON)
                || call.isA(
                    Set.of(SqlKind.SEARCH, SqlKind.LIKE, SqlKind.STARTS_WITH, SqlKind.ENDS_WITH))
                || (call.isA(SqlKind.CAST) && SqlTypeUtil.isBoolean(call.getType()))
                || call.getOperator().equals(Functions.IN_SET)) {
              requireBound(operator, call);
            }
            return super.visitCall(call);
          }
        });
  }

  /**
   * Follows a value down to all that it is computed from. A plain count of a column counts only
   * rows.
   */
  private void requireBound(Lineage value) {
    if (!followed.add(value)) {
      return;
    }
    switch (value.operator()) {
      case ScanRel scan -> {
        if (value.isScanned(Field.MISMATCHES) && !scan.spec().left().inexact()) {
          throw SourceBinder.unboundedMismatches();
        }
      }
      case Project project -> requireBound(project, project.getProjects().get(value.column()));
      case Aggregate groups when value.column() >= groups.getGroupCount() -> {
        AggregateCall call = groups.getAggCallList().get(value.column() - groups.getGroupCount());
        if (call.getAggregation().getKind() != SqlKind.COUNT || call.isDistinct()) {
          call.getArgList().forEach(column -> requireBound(Lineage.ofInputs(groups, column)));
        }
      }
      default -> value.sources().forEach(this::requireBound);
    }
  }

  private void requireBound(RelNode operator, RexNode value) {
    if (value instanceof RexInputRef column) {
      requireBound(Lineage.ofInputs(operator, column.getIndex()));
    }
    // A rank tells whether its keys differ. A row's number, like a LIMIT, only picks among rows.
    if (value instanceof RexOver over && !OpenChoices.chooses(over)) {
      over.getWindow().orderKeys.forEach(key -> requireBound(operator, key.left));
    }
    if (value instanceof RexCall call && !call.isA(SqlKind.COUNT)) {
      call.getOperands().forEach(operand -> requireBound(operator, operand));
    }
  }

  /** A WITH is written out for each reader, whose bound would then decide which rows it has. */
  public static void checkSharedSearches(List<ScanSpec> scans) {
    Map<Integer, Boolean> inexactByPlace = new HashMap<>();
    for (ScanSpec scan : scans) {
      for (Side side : List.of(scan.left(), scan.side(scan.join() != null))) {
        if (side.matches()
            && inexactByPlace.computeIfAbsent(side.place(), _ -> side.inexact())
                != side.inexact()) {
          throw new SeqshardException(
              ErrorCode.BAD_QUERY,
              "Only some readers of a WITH table bound its mismatches, so they would see different rows. Put a bound such as mismatches <= 2 in the WITH, beside the motif.");
        }
      }
    }
  }
}
