package org.seqshard.query.sql.run;

import com.google.common.collect.MoreCollectors;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.DataContext;
import org.apache.calcite.adapter.enumerable.CallImplementor;
import org.apache.calcite.adapter.enumerable.EnumUtils;
import org.apache.calcite.adapter.enumerable.NullPolicy;
import org.apache.calcite.adapter.enumerable.RexImpTable;
import org.apache.calcite.linq4j.tree.Expression;
import org.apache.calcite.linq4j.tree.Expressions;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.schema.FunctionParameter;
import org.apache.calcite.schema.ImplementableFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlUserDefinedFunction;

/**
 * Generates a call to a method of {@link RowFunctions}, {@link Casts}, {@link Numbers}, {@link
 * Texts} or {@link Faults}, or null if any operand is null.
 */
record RowFunction(Method method) implements ImplementableFunction {
  static RexNode call(RexBuilder rex, RelDataType type, String name, List<RexNode> operands) {
    if (operands.stream()
        .anyMatch(operand -> RexUtil.isNull(operand) || SqlTypeUtil.isNull(operand.getType()))) {
      return rex.makeNullLiteral(type);
    }
    Method method =
        Stream.of(RowFunctions.class, Casts.class, Numbers.class, Texts.class, Faults.class)
            .flatMap(functions -> Stream.of(functions.getMethods()))
            .filter(m -> m.getName().equals(name))
            .collect(MoreCollectors.onlyElement());
    return call(rex, type, name, new RowFunction(method), operands);
  }

  static RexNode call(
      RexBuilder rex,
      RelDataType type,
      String name,
      ImplementableFunction function,
      List<RexNode> operands) {
    var operator =
        new SqlUserDefinedFunction(
            new SqlIdentifier(name, SqlParserPos.ZERO),
            SqlKind.OTHER_FUNCTION,
            ReturnTypes.explicit(type),
            null,
            null,
            function);
    return rex.makeCall(type, operator, operands);
  }

  @Override
  public CallImplementor getImplementor() {
    return RexImpTable.createImplementor(
        (_, _, operands) -> invoke(operands), NullPolicy.SEMI_STRICT, false);
  }

  private Expression invoke(List<Expression> operands) {
    Class<?>[] parameters = method.getParameterTypes();
    List<Expression> arguments = new ArrayList<>();
    if (parameters[0] == DataContext.class) {
      arguments.add(DataContext.ROOT);
    }
    for (Expression operand : operands) {
      Class<?> parameter = parameters[arguments.size()];
      arguments.add(
          parameter == Object.class
              ? Expressions.box(operand)
              : EnumUtils.convert(operand, parameter));
    }
    return Expressions.call(method, arguments);
  }

  @Override
  public List<FunctionParameter> getParameters() {
    return List.of();
  }
}
