package org.seqshard.query.sql.run;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.DataContext;
import org.apache.calcite.adapter.enumerable.AggAddContext;
import org.apache.calcite.adapter.enumerable.AggContext;
import org.apache.calcite.adapter.enumerable.AggImplementor;
import org.apache.calcite.adapter.enumerable.StrictAggImplementor;
import org.apache.calcite.linq4j.tree.Expressions;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.schema.FunctionParameter;
import org.apache.calcite.schema.ImplementableAggFunction;
import org.apache.calcite.sql.type.SqlTypeName;
import org.seqshard.query.sql.rewrite.Rels;
import org.seqshard.query.sql.scan.Rewrite;

/**
 * Calcite adds up a frame whose start moves anew for each row, long after the last row has passed a
 * {@link Guard}. So such a window gets one more aggregate, which only checks for cancellation.
 */
final class GuardFrames implements Rewrite {
  @Override
  public RelNode apply(RelNode operator) {
    if (!(operator instanceof Project project)) {
      return operator;
    }
    RexBuilder rex = project.getCluster().getRexBuilder();
    RelDataType type = new Check().getReturnType(rex.getTypeFactory());
    Set<RexNode> checks = new LinkedHashSet<>();
    project.accept(
        new RexShuttle() {
          @Override
          public RexNode visitOver(RexOver over) {
            if (!over.getWindow().getLowerBound().isUnboundedPreceding()) {
              checks.add(
                  LowerTotals.over(
                      rex,
                      LowerAggregates.function("Check", new Check(), type),
                      type,
                      List.of(),
                      over.getWindow()));
            }
            return over;
          }
        });
    if (checks.isEmpty()) {
      return operator;
    }
    RelNode checked =
        Rels.project(
            project.getInput(),
            Stream.concat(project.getProjects().stream(), checks.stream()).toList());
    return Rels.project(checked, Rels.columns(project));
  }

  private static final class Check extends StrictAggImplementor
      implements ImplementableAggFunction {
    @Override
    protected void implementNotNullAdd(AggContext info, AggAddContext add) {
      add.currentBlock()
          .add(
              Expressions.statement(
                  Expressions.call(RowFunctions.class, "mayGoOn", DataContext.ROOT)));
    }

    @Override
    public AggImplementor getImplementor(boolean inWindow) {
      return new Check();
    }

    @Override
    public RelDataType getReturnType(RelDataTypeFactory types) {
      return types.createSqlType(SqlTypeName.INTEGER);
    }

    @Override
    public List<FunctionParameter> getParameters() {
      return List.of();
    }
  }
}
