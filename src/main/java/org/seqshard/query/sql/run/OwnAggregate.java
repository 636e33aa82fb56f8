package org.seqshard.query.sql.run;

import java.util.List;
import java.util.Objects;
import org.apache.calcite.DataContext;
import org.apache.calcite.adapter.enumerable.AggContext;
import org.apache.calcite.adapter.enumerable.AggImplementor;
import org.apache.calcite.adapter.enumerable.AggResetContext;
import org.apache.calcite.adapter.enumerable.RexImpTable;
import org.apache.calcite.linq4j.tree.Expression;
import org.apache.calcite.linq4j.tree.Expressions;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.FunctionParameter;
import org.apache.calcite.schema.ImplementableAggFunction;
import org.apache.calcite.schema.impl.AggregateFunctionImpl;

/**
 * An aggregate whose class has static methods named init, add and result. Unlike with Calcite's own
 * binding, init may take the {@link DataContext}, through which it reaches the memory budget.
 */
record OwnAggregate(AggregateFunctionImpl methods) implements ImplementableAggFunction {
  static OwnAggregate of(Class<?> implementation) {
    return new OwnAggregate(Objects.requireNonNull(AggregateFunctionImpl.create(implementation)));
  }

  @Override
  public AggImplementor getImplementor(boolean inWindow) {
    if (methods.initMethod.getParameterCount() == 0) {
      return methods.getImplementor(inWindow);
    }
    return new RexImpTable.UserDefinedAggReflectiveImplementor(methods) {
      @Override
      protected void implementNotNullReset(AggContext info, AggResetContext reset) {
        Expression fresh = Expressions.call(methods.initMethod, DataContext.ROOT);
        reset
            .currentBlock()
            .add(Expressions.statement(Expressions.assign(reset.accumulator().getFirst(), fresh)));
      }
    };
  }

  @Override
  public RelDataType getReturnType(RelDataTypeFactory types) {
    return methods.getReturnType(types);
  }

  @Override
  public List<FunctionParameter> getParameters() {
    return methods.getParameters();
  }
}
