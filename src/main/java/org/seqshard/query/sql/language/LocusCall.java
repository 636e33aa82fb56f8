package org.seqshard.query.sql.language;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlOperator;
import org.jspecify.annotations.Nullable;
import org.seqshard.query.sql.scan.Types;
import org.seqshard.wire.Fit;

/**
 * The parts of a call that relates a locus to a track or to another locus.
 *
 * @param relation null for the functions that are not predicates
 * @param b a locus, or a track's name
 * @param strandOperands none if strands play no part; else that of a, and that of b if it is a
 *     locus
 */
public record LocusCall(
    Fit.@Nullable Relation relation,
    RexNode a,
    RexNode b,
    @Nullable RexNode distance,
    Fit.Strands strands,
    List<RexNode> strandOperands) {

  private static final Map<SqlOperator, Fit.Relation> PREDICATES =
      Map.of(
          Functions.INSIDE, Fit.Relation.INSIDE,
          Functions.OVERLAPPING, Fit.Relation.OVERLAPPING,
          Functions.NEAR, Fit.Relation.NEAR);
  private static final Set<SqlOperator> SCALARS =
      Set.of(Functions.DISTANCE, Functions.NEAREST, Functions.NEAREST_NAME);

  /** Null if the expression is anything else. */
  public static @Nullable LocusCall of(RexNode expression) {
    if (!(expression instanceof RexCall call && relatesLoci(call.getOperator()))) {
      return null;
    }
    List<RexNode> operands = call.getOperands();
    int plain = plainOperands(call.getOperator());
    boolean stranded = operands.size() > plain;
    return new LocusCall(
        PREDICATES.get(call.getOperator()),
        operands.get(0),
        withoutHolder(operands.get(1)),
        plain > 2 ? operands.get(2) : null,
        stranded ? strands(operands.get(plain)) : Fit.Strands.ANY,
        stranded ? operands.subList(plain + 1, operands.size()) : List.of());
  }

  private static RexNode withoutHolder(RexNode b) {
    return b instanceof RexCall held && held.getOperator().equals(Functions.HELD_TRACK)
        ? held.getOperands().get(1)
        : b;
  }

  static boolean isPredicate(SqlOperator operator) {
    return PREDICATES.containsKey(operator);
  }

  static boolean relatesLoci(SqlOperator operator) {
    return isPredicate(operator) || SCALARS.contains(operator);
  }

  /** How many operands come before any 'same' or 'opposite'. */
  static int plainOperands(SqlOperator operator) {
    return operator.equals(Functions.NEAR) ? 3 : 2;
  }

  private static Fit.Strands strands(RexNode word) {
    return Fit.Strands.valueOf(
        Objects.requireNonNull(RexLiteral.stringValue(word)).toUpperCase(Locale.ROOT));
  }

  public boolean hasTrack() {
    return !Types.isLocus(b.getType());
  }

  public boolean isPairPredicate() {
    return relation != null && !hasTrack();
  }
}
