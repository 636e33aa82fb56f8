package org.seqshard.query.sql.rewrite;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexDynamicParam;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Operand;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.Types;

/**
 * The slots of one plan. After those of its lifted literals come those of its feeds: small queries
 * of one column that run first, each filling a slot with its set of values.
 */
public final class Slots {
  private final RelOptCluster cluster;
  private final int lifted;
  private final List<RelNode> feeds = new ArrayList<>();

  public Slots(RelOptCluster cluster, int lifted) {
    this.cluster = cluster;
    this.lifted = lifted;
  }

  /** In the order of their slots. Rewriting one may add more. */
  public List<RelNode> feeds() {
    return feeds;
  }

  /** Whether the text is among the values that the feed gives. */
  RexNode in(RexNode text, RelNode feed) {
    var rex = cluster.getRexBuilder();
    RexNode slot =
        rex.makeDynamicParam(
            Types.of(ColumnType.TEXT, cluster.getTypeFactory()),
            slotOf(Rels.contains(feed, ScanRel.class::isInstance) ? Rels.distinct(feed) : feed));
    return rex.makeCall(Functions.IN_SET, text, slot);
  }

  /** Null unless the expression is text or an integer, the same for all rows, and never null. */
  @Nullable Operand operand(RexNode expression) {
    boolean text = Types.isText(expression.getType());
    if (!text && !SqlTypeUtil.isIntType(expression.getType())) {
      return null;
    }
    return switch (expression) {
      case RexDynamicParam parameter -> new Operand.Slot(parameter.getIndex());
      case RexLiteral literal when literal.isNull() -> null;
      case RexLiteral literal when text ->
          new Operand.Literal(Objects.requireNonNull(literal.getValueAs(String.class)));
      case RexLiteral literal ->
          new Operand.Literal(
              Objects.requireNonNull(literal.getValueAs(BigDecimal.class)).longValue());
      case RexCall cast
          when cast.isA(SqlKind.CAST)
              && RexUtil.isLosslessCast(cast)
              && Types.isText(cast.getOperands().getFirst().getType()) == text ->
          operand(cast.getOperands().getFirst());
      case RexCall call when isConstant(call) ->
          new Operand.Slot(
              slotOf(Rels.project(LogicalValues.createOneRow(cluster), List.of(call))));
      default -> null;
    };
  }

  private static boolean isConstant(RexCall call) {
    return !call.getType().isNullable()
        && RexUtil.SubQueryFinder.find(call) == null
        && RexUtil.isConstant(call);
  }

  private int slotOf(RelNode feed) {
    for (int i = 0; i < feeds.size(); i++) {
      if (feeds.get(i).deepEquals(feed)) {
        return lifted + i;
      }
    }
    feeds.add(feed);
    return lifted + feeds.size() - 1;
  }
}
