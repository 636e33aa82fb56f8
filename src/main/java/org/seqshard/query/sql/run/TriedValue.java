package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.DataContext;
import org.apache.calcite.adapter.enumerable.CallImplementor;
import org.apache.calcite.adapter.enumerable.EnumUtils;
import org.apache.calcite.adapter.enumerable.NullPolicy;
import org.apache.calcite.adapter.enumerable.RexImpTable;
import org.apache.calcite.adapter.enumerable.RexToLixTranslator;
import org.apache.calcite.adapter.java.JavaTypeFactory;
import org.apache.calcite.linq4j.function.Function1;
import org.apache.calcite.linq4j.tree.BlockBuilder;
import org.apache.calcite.linq4j.tree.Expression;
import org.apache.calcite.linq4j.tree.Expressions;
import org.apache.calcite.linq4j.tree.ParameterExpression;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexProgram;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.schema.FunctionParameter;
import org.apache.calcite.schema.ImplementableFunction;
import org.apache.calcite.sql.validate.SqlConformanceEnum;

/**
 * Generates a call to a method of {@link Faults} that catches a value's failure. Calcite works out
 * a call's operands before the call, so the value becomes a function of its own, and the columns
 * that it reads become the operands.
 */
record TriedValue(JavaTypeFactory types, String method, RexProgram value)
    implements ImplementableFunction {
  /** The value must have been lowered. */
  static RexNode call(RexBuilder rex, RelDataType type, String method, RexNode value) {
    List<RexNode> read = new ArrayList<>();
    var toCells =
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef column) {
            return cell(column);
          }

          @Override
          public RexNode visitFieldAccess(RexFieldAccess outerColumn) {
            return cell(outerColumn);
          }

          private RexNode cell(RexNode column) {
            read.add(column);
            return rex.makeInputRef(column.getType(), read.size() - 1);
          }
        };
    RexNode ofCells = value.accept(toCells);
    var types = (JavaTypeFactory) rex.getTypeFactory();
    RelDataType cells = RexUtil.createStructType(types, read);
    var program = RexProgram.create(cells, List.of(ofCells), null, (List<String>) null, rex);
    // Calcite takes functions of one name for the same.
    String name = method + " " + ofCells;
    return RowFunction.call(rex, type, name, new TriedValue(types, method, program), read);
  }

  @Override
  public CallImplementor getImplementor() {
    return RexImpTable.createImplementor((_, _, read) -> invoke(read), NullPolicy.NONE, false);
  }

  private Expression invoke(List<Expression> read) {
    ParameterExpression row = Expressions.parameter(Object.class, "triedRow");
    Expression cells = Expressions.convert_(row, Object[].class);
    var body = new BlockBuilder();
    RexToLixTranslator.InputGetter cell =
        (_, index, _) ->
            EnumUtils.convert(
                Expressions.arrayIndex(cells, Expressions.constant(index)),
                types.getJavaClass(value.getInputRowType().getFieldList().get(index).getType()));
    List<Expression> result =
        RexToLixTranslator.translateProjects(
            value,
            types,
            SqlConformanceEnum.DEFAULT,
            body,
            null,
            null,
            DataContext.ROOT,
            cell,
            null);
    body.add(Expressions.return_(null, Expressions.box(result.getFirst())));
    return Expressions.call(
        Faults.class,
        method,
        Expressions.lambda(Function1.class, body.toBlock(), row),
        Expressions.newArrayInit(Object.class, read.stream().map(Expressions::box).toList()));
  }

  @Override
  public List<FunctionParameter> getParameters() {
    return List.of();
  }
}
