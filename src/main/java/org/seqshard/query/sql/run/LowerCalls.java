package org.seqshard.query.sql.run;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexDynamicParam;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlLikeOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.language.LocusCall;
import org.seqshard.query.sql.scan.Rewrite;
import org.seqshard.query.sql.scan.Types;

/** Replaces our functions by calls that Calcite can generate, and its unsafe ones by safe ones. */
final class LowerCalls implements Rewrite {
  private static final Map<SqlOperator, String> METHODS =
      Map.of(
          Functions.OVERLAP_LENGTH,
          "overlapLength",
          Functions.CONTIG,
          "contig",
          Functions.AT_MOST_ONE,
          "atMostOne",
          Functions.IN_SET,
          "in",
          Functions.HELD_TRACK,
          "heldTrack",
          Functions.RAISE,
          "raise",
          Functions.REVCOMP,
          "revcomp");
  private static final Map<SqlTypeName, String> CASTS =
      Map.of(
          SqlTypeName.BIGINT,
          "toBigint",
          SqlTypeName.INTEGER,
          "toInteger",
          SqlTypeName.BOOLEAN,
          "toBoolean");
  private static final Set<SqlOperator> BUILDING_TEXT =
      Set.of(
          SqlStdOperatorTable.CONCAT,
          SqlStdOperatorTable.REPLACE,
          SqlLibraryOperators.CONCAT_FUNCTION_WITH_NULL);

  @Override
  public RelNode apply(RelNode operator) {
    RexBuilder rex = operator.getCluster().getRexBuilder();
    RelNode lowered = LowerStandardCalls.in(operator).accept(new Calls(rex));
    if (lowered instanceof Project project) {
      List<RexNode> columns =
          project.getProjects().stream().map(column -> oneZero(rex, column)).toList();
      return project.copy(project.getTraitSet(), project.getInput(), columns, project.getRowType());
    }
    return lowered;
  }

  /**
   * Gives each IN list the number of its slot. Calcite moves a slot itself out of a call on a
   * window, and would read the set as one value.
   */
  static RelNode withSlotNumbers(RelNode plan) {
    RexBuilder rex = plan.getCluster().getRexBuilder();
    return Rewrite.inAllOf(
        plan,
        new RexShuttle() {
          @Override
          public RexNode visitCall(RexCall original) {
            RexCall call = (RexCall) super.visitCall(original);
            if (!call.getOperator().equals(Functions.IN_SET)) {
              return call;
            }
            int slot = ((RexDynamicParam) call.getOperands().getLast()).getIndex();
            return call.clone(
                call.getType(),
                List.of(
                    call.getOperands().getFirst(), rex.makeExactLiteral(BigDecimal.valueOf(slot))));
          }
        });
  }

  /** Groups, joins and sorts compare boxed numbers, which tell -0.0 from 0.0. */
  private static RexNode oneZero(RexBuilder rex, RexNode column) {
    return !column.isA(SqlKind.INPUT_REF) && column.getType().getSqlTypeName() == SqlTypeName.DOUBLE
        ? RowFunction.call(rex, column.getType(), "oneZero", List.of(column))
        : column;
  }

  private static final class Calls extends RexShuttle {
    private final RexBuilder rex;

    Calls(RexBuilder rex) {
      this.rex = rex;
    }

    @Override
    public RexNode visitCall(RexCall original) {
      RexCall call = (RexCall) super.visitCall(original);
      SqlOperator operator = call.getOperator();
      List<RexNode> operands = call.getOperands();
      RelDataType type = call.getType();
      LocusCall locusCall = LocusCall.of(call);
      if (locusCall != null) {
        return locusCall(call, locusCall);
      }
      if (operator.equals(Functions.TAGGED)) {
        List<RexNode> tests =
            operands.stream()
                .skip(1)
                .map(tag -> call(type, "tagged", operands.getFirst(), tag))
                .toList();
        return RexUtil.composeConjunction(rex, tests);
      }
      if (operator.equals(Functions.TRY)) {
        return TriedValue.call(rex, type, "tried", operands.getFirst());
      }
      if (operator.equals(Functions.FAILURE)) {
        return TriedValue.call(rex, type, "failure", operands.getFirst());
      }
      if (operator.equals(Functions.OR_ANYTHING)) {
        RexNode value = operands.getFirst();
        RexNode failure =
            visitCall((RexCall) rex.makeCall(Functions.FAILURE, original.getOperands()));
        RexNode works = rex.makeCall(SqlStdOperatorTable.IS_NULL, failure);
        return rex.makeCall(
            type, SqlStdOperatorTable.CASE, List.of(works, value, rex.makeZeroLiteral(type)));
      }
      if (operator.equals(Functions.SEQUENCE_AT)) {
        return call(type, "sequenceAt", LowerSequences.stretch(rex, call));
      }
      String method = METHODS.get(operator);
      if (method != null) {
        return RowFunction.call(rex, type, method, operands);
      }
      if (operator.equals(Functions.CHECKED_CAST)) {
        return RowFunction.call(
            rex, type, CASTS.getOrDefault(type.getSqlTypeName(), "toDouble"), operands);
      }
      if (operator instanceof SqlLikeOperator like) {
        RexNode escape = operands.size() > 2 ? operands.get(2) : rex.makeLiteral("");
        return call(
            type,
            "like",
            operands.get(0),
            operands.get(1),
            escape,
            rex.makeLiteral(!like.isCaseSensitive()));
      }
      if (call.isA(Set.of(SqlKind.CAST, SqlKind.SAFE_CAST))
          && Types.isText(type)
          && SqlTypeUtil.isApproximateNumeric(operands.getFirst().getType())) {
        return call(type, "textOfReal", operands.getFirst());
      }
      if (BUILDING_TEXT.contains(operator)) {
        List<RexNode> parts = operands.stream().map(this::shortText).toList();
        return operator.equals(SqlStdOperatorTable.REPLACE)
            ? RowFunction.call(rex, type, "replace", parts)
            : shortText(call.clone(type, parts));
      }
      return RexUtil.flatten(rex, call);
    }

    private RexNode locusCall(RexCall call, LocusCall parts) {
      RelDataType type = call.getType();
      RexNode strands = integer(parts.strands().getNumber());
      if (parts.relation() != null) {
        RexNode relation = integer(parts.relation().getNumber());
        RexNode distance = parts.distance() == null ? integer(0) : parts.distance();
        return parts.hasTrack()
            ? call(
                type,
                "fitsTrack",
                parts.a(),
                parts.b(),
                relation,
                distance,
                strands,
                strand(parts, 0))
            : call(
                type,
                "fitsLocus",
                parts.a(),
                parts.b(),
                relation,
                distance,
                strands,
                strand(parts, 0),
                strand(parts, 1));
      }
      if (!call.getOperator().equals(Functions.DISTANCE)) {
        String name = call.getOperator().equals(Functions.NEAREST) ? "nearest" : "nearestName";
        return call(type, name, parts.a(), parts.b(), strands, strand(parts, 0));
      }
      var types = rex.getTypeFactory();
      RelDataType locus = types.createTypeWithNullability(Types.of(ColumnType.LOCUS, types), true);
      RexNode other =
          parts.hasTrack()
              ? call(locus, "nearest", parts.a(), parts.b(), strands, strand(parts, 0))
              : parts.b();
      return call(type, "distance", parts.a(), other);
    }

    private RexNode strand(LocusCall parts, int locus) {
      return parts.strandOperands().isEmpty()
          ? rex.makeLiteral(Strand.NONE.symbol())
          : parts.strandOperands().get(locus);
    }

    private RexNode shortText(RexNode text) {
      return Types.isText(text.getType()) ? call(text.getType(), "shortText", text) : text;
    }

    private RexNode integer(int value) {
      return rex.makeExactLiteral(BigDecimal.valueOf(value));
    }

    private RexNode call(RelDataType type, String name, RexNode... operands) {
      return RowFunction.call(rex, type, name, List.of(operands));
    }
  }
}
