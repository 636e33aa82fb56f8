package org.seqshard.query.sql.run;

import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.schema.AggregateFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.validate.SqlUserDefinedAggFunction;
import org.apache.calcite.util.Optionality;
import org.seqshard.query.sql.language.Functions;
import org.seqshard.query.sql.scan.Rewrite;

/** Gives their classes to the aggregates that Calcite lacks, or works out badly. */
final class LowerAggregates implements Rewrite {
  private static final Map<SqlKind, Class<?>> SPREADS =
      Map.of(
          SqlKind.VAR_POP,
          Variance.VarPop.class,
          SqlKind.VAR_SAMP,
          Variance.VarSamp.class,
          SqlKind.STDDEV_POP,
          Variance.StddevPop.class,
          SqlKind.STDDEV_SAMP,
          Variance.StddevSamp.class);

  @Override
  public RelNode apply(RelNode operator) {
    return operator instanceof Aggregate groups
        ? withCalls(groups, LowerAggregates::lowered)
        : operator;
  }

  static Aggregate withCalls(Aggregate groups, UnaryOperator<AggregateCall> lower) {
    return groups.copy(
        groups.getTraitSet(),
        groups.getInput(),
        groups.getGroupSet(),
        groups.getGroupSets(),
        groups.getAggCallList().stream().map(lower).toList());
  }

  private static AggregateCall lowered(AggregateCall call) {
    if (call.getAggregation().equals(Functions.COVERED_BASES)) {
      return callTo(CoveredBases.class, call, false);
    }
    if (call.getAggregation().equals(Functions.MEDIAN)
        || call.getAggregation().equals(Functions.PERCENTILE_CONT)) {
      return callTo(Percentile.class, call, call.isDistinct());
    }
    if (call.getAggregation().equals(Functions.CORR)) {
      return callTo(Correlation.class, call, call.isDistinct());
    }
    Class<?> spread = SPREADS.get(call.getAggregation().getKind());
    if (spread != null) {
      return callTo(spread, call, call.isDistinct());
    }
    if (call.getAggregation().getKind() == SqlKind.LISTAGG) {
      // The first is itself blind to repeated rows, as CoveredBases is.
      return callTo(
          call.isDistinct() ? JoinedTexts.DistinctTexts.class : JoinedTexts.class, call, false);
    }
    return call;
  }

  static boolean runs(AggregateCall lowered, Class<?> implementation) {
    return lowered.getAggregation().getName().equals(implementation.getSimpleName());
  }

  static SqlUserDefinedAggFunction function(Class<?> implementation, RelDataType type) {
    return function(implementation.getSimpleName(), OwnAggregate.of(implementation), type);
  }

  static SqlUserDefinedAggFunction function(
      String name, AggregateFunction implementation, RelDataType type) {
    return new SqlUserDefinedAggFunction(
        new SqlIdentifier(name, SqlParserPos.ZERO),
        SqlKind.OTHER_FUNCTION,
        ReturnTypes.explicit(type),
        null,
        null,
        implementation,
        false,
        false,
        Optionality.OPTIONAL);
  }

  static AggregateCall callTo(Class<?> implementation, AggregateCall call, boolean distinct) {
    return AggregateCall.create(
        call.getParserPosition(),
        function(implementation, call.getType()),
        distinct,
        false,
        false,
        call.rexList,
        call.getArgList(),
        call.filterArg,
        null,
        call.getCollation(),
        call.getType(),
        call.getName());
  }
}
