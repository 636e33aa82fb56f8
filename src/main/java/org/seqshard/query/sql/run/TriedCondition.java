package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.List;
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
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexProgram;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.schema.FunctionParameter;
import org.apache.calcite.schema.ImplementableFunction;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.seqshard.query.sql.language.Functions;

/**
 * Generates {@link Functions#TRY}. Calcite works out a call's operands before the call, so the
 * condition becomes a function of its own, and the columns that it reads become the operands.
 */
record TriedCondition(JavaTypeFactory types, RexProgram condition)
    implements ImplementableFunction {
  /** The call's condition must have been lowered. */
  static RexNode call(RexBuilder rex, RexCall call) {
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
    RexNode ofCells = call.getOperands().getFirst().accept(toCells);
    var types = (JavaTypeFactory) rex.getTypeFactory();
    RelDataType cells = RexUtil.createStructType(types, read);
    var program = RexProgram.create(cells, rex.identityProjects(cells), ofCells, cells, rex);
    // Calcite takes functions of one name for the same.
    String name = "try " + ofCells;
    return RowFunction.call(rex, call.getType(), name, new TriedCondition(types, program), read);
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
                types.getJavaClass(
                    condition.getInputRowType().getFieldList().get(index).getType()));
    Expression holds =
        RexToLixTranslator.translateCondition(
            condition, types, body, cell, null, SqlConformanceEnum.DEFAULT, false);
    body.add(Expressions.return_(null, Expressions.box(holds)));
    return Expressions.call(
        RowFunctions.class,
        "tried",
        Expressions.lambda(Function1.class, body.toBlock(), row),
        Expressions.newArrayInit(Object.class, read.stream().map(Expressions::box).toList()));
  }

  @Override
  public List<FunctionParameter> getParameters() {
    return List.of();
  }
}
