package org.seqshard.query.sql.rewrite;

import com.google.common.collect.Sets;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.language.LocusCall;
import org.seqshard.wire.Field;

/**
 * Tells the conditions that may be tried on rows for which the query did not ask them. Those cannot
 * fail, and mean no more than their operands say, as a PAM does.
 */
final class Harmless {
  private static final Set<SqlKind> KINDS =
      Sets.union(
          SqlKind.BINARY_COMPARISON,
          EnumSet.of(
              SqlKind.AND,
              SqlKind.OR,
              SqlKind.NOT,
              SqlKind.CASE,
              SqlKind.COALESCE,
              SqlKind.SEARCH,
              SqlKind.ITEM,
              SqlKind.CAST,
              SqlKind.IS_NULL,
              SqlKind.IS_NOT_NULL,
              SqlKind.IS_TRUE,
              SqlKind.IS_NOT_TRUE,
              SqlKind.IS_FALSE,
              SqlKind.IS_NOT_FALSE));
  private static final Set<SqlOperator> OPERATORS =
      Set.of(
          Functions.IN_SET,
          SqlStdOperatorTable.CHAR_LENGTH,
          SqlStdOperatorTable.LOWER,
          SqlStdOperatorTable.UPPER,
          SqlStdOperatorTable.TRIM,
          SqlLibraryOperators.REVERSE,
          SqlLibraryOperators.ENDS_WITH,
          SqlLibraryOperators.LEFT,
          SqlLibraryOperators.RIGHT,
          SqlLibraryOperators.SPLIT_PART,
          SqlLibraryOperators.STARTS_WITH);

  /**
   * A PAM belongs to its own search, letters are fetched before the condition is tried, and a
   * failure that has waited is due.
   */
  private static final Set<SqlOperator> NEVER_TRIED =
      Set.of(Functions.PAM3, Functions.PAM5, Functions.SEQUENCE_AT, Functions.RAISE);

  private Harmless() {}

  /** The expression reads the columns of the rows. */
  static boolean on(RelNode rows, RexNode expression) {
    if (!(expression instanceof RexCall call)) {
      return true;
    }
    return Set.of(Functions.TRY, Functions.FAILURE).contains(call.getOperator())
        || (cannotFail(rows, call)
            && call.getOperands().stream().allMatch(operand -> on(rows, operand)));
  }

  /** A harmless condition that keeps all rows for which this one is true, or fails. */
  static RexNode copy(RelNode rows, RexNode condition) {
    if (on(rows, condition)) {
      return condition;
    }
    RexBuilder rex = Rels.rex(rows);
    return canTry(condition)
        ? trueOrFailing(rex, Guarded.strict(condition))
        : rex.makeLiteral(true);
  }

  static RexNode trueOrFailing(RexBuilder rex, RexNode condition) {
    return rex.makeCall(SqlStdOperatorTable.IS_NOT_FALSE, rex.makeCall(Functions.TRY, condition));
  }

  /** Whether {@link Functions#TRY} can take the condition. */
  static boolean canTry(RexNode condition) {
    return NEVER_TRIED.stream().allMatch(part -> RexUtil.findOperatorCall(part, condition) == null);
  }

  /**
   * Whether the condition may be tried once more to find its failure. That fetches its letters
   * twice, which is worth it only for a flank that can fail.
   */
  static boolean canWait(RexNode condition) {
    if (!(condition instanceof RexCall call)) {
      return true;
    }
    boolean flanked = call.getOperator().equals(Functions.SEQUENCE_AT) && Guarded.is(call);
    return (flanked || !NEVER_TRIED.contains(call.getOperator()))
        && call.getOperands().stream().allMatch(Harmless::canWait);
  }

  private static boolean cannotFail(RelNode rows, RexCall call) {
    List<RexNode> operands = call.getOperands();
    if (call.isA(KINDS) || OPERATORS.contains(call.getOperator()) || RexUtil.isConstant(call)) {
      return true;
    }
    if (call.getOperator().equals(SqlStdOperatorTable.SUBSTRING) || call.isA(SqlKind.POSITION)) {
      return operands.stream().skip(2).allMatch(RexUtil::isConstant);
    }
    LocusCall locusCall = LocusCall.of(call);
    if (locusCall != null) {
      return !locusCall.hasTrack() || RexUtil.isConstant(locusCall.b());
    }
    if (call.getOperator().equals(Functions.HELD_TRACK)) {
      return RexUtil.isConstant(operands.getLast());
    }
    if (call.isA(SqlKind.MINUS)) {
      return operands.stream()
          .allMatch(
              operand ->
                  always(
                      rows,
                      operand,
                      column ->
                          column.isScanned(Field.CHROM_START)
                              || column.isScanned(Field.CHROM_END)));
    }
    // A sample's name is known and short, and constant names are checked before any row is read.
    return (call.getOperator().equals(Functions.TAGGED) || call.isA(SqlKind.LIKE))
        && always(rows, operands.getFirst(), Lineage::isSample)
        && operands.stream().skip(1).allMatch(RexUtil::isConstant);
  }

  private static boolean always(RelNode rows, RexNode value, Predicate<Lineage> origin) {
    return RexUtil.removeNullabilityCast(Rels.rex(rows).getTypeFactory(), value)
            instanceof RexInputRef column
        && new Lineage(rows, column.getIndex()).always(origin);
  }
}
