package org.seqshard.query.sql.run;

import java.lang.reflect.Method;
import java.util.List;
import org.apache.calcite.DataContext;
import org.apache.calcite.adapter.enumerable.EnumerableConvention;
import org.apache.calcite.adapter.enumerable.EnumerableRel;
import org.apache.calcite.adapter.enumerable.EnumerableRelImplementor;
import org.apache.calcite.adapter.enumerable.JavaRowFormat;
import org.apache.calcite.adapter.enumerable.PhysType;
import org.apache.calcite.adapter.enumerable.PhysTypeImpl;
import org.apache.calcite.linq4j.Enumerable;
import org.apache.calcite.linq4j.Linq4j;
import org.apache.calcite.linq4j.function.Function0;
import org.apache.calcite.linq4j.tree.BlockBuilder;
import org.apache.calcite.linq4j.tree.Expression;
import org.apache.calcite.linq4j.tree.Expressions;
import org.apache.calcite.linq4j.tree.Types;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.seqshard.query.sql.scan.TriedRel;

/** Generates the call to a {@link Step}. */
final class StepRel extends AbstractRelNode implements EnumerableRel {
  private static final Method BIND =
      Types.lookupMethod(Step.class, "bind", DataContext.class, Enumerable.class);

  private final Step step;
  private final List<RelNode> inputs;

  private StepRel(RelNode like, Step step, List<RelNode> inputs) {
    super(like.getCluster(), like.getCluster().traitSetOf(EnumerableConvention.INSTANCE));
    this.rowType = like.getRowType();
    this.step = step;
    this.inputs = inputs;
  }

  static StepRel insteadOf(RelNode leaf, Step step) {
    return new StepRel(leaf, step, List.of());
  }

  static StepRel trying(TriedRel tried, RelNode input) {
    return new StepRel(tried, new TriedRow(input.getRowType().getFieldCount()), List.of(input));
  }

  static StepRel after(RelNode input, Step step) {
    return new StepRel(input, step, List.of(input));
  }

  @Override
  public List<RelNode> getInputs() {
    return inputs;
  }

  @Override
  public RelWriter explainTerms(RelWriter writer) {
    inputs.forEach(input -> writer.input("input", input));
    return writer.item("step", step);
  }

  @Override
  public Result implement(EnumerableRelImplementor implementor, Prefer prefer) {
    var code = new BlockBuilder();
    PhysType type =
        PhysTypeImpl.of(implementor.getTypeFactory(), getRowType(), JavaRowFormat.ARRAY);
    Expression input = Expressions.call(Linq4j.class, "emptyEnumerable");
    if (!inputs.isEmpty()) {
      input = step instanceof TriedRow ? deferredInput(implementor) : input(implementor, code);
    }
    code.add(Expressions.call(implementor.stash(step, Step.class), BIND, DataContext.ROOT, input));
    return implementor.result(type, code.toBlock());
  }

  private Expression input(EnumerableRelImplementor implementor, BlockBuilder code) {
    Result child = implementor.visitChild(this, 0, (EnumerableRel) inputs.getFirst(), Prefer.ARRAY);
    JavaRowFormat format = JavaRowFormat.ARRAY.optimize(inputs.getFirst().getRowType());
    return child.physType.convertTo(code.append("input", child.block), format);
  }

  private Expression deferredInput(EnumerableRelImplementor implementor) {
    var code = new BlockBuilder();
    code.add(Expressions.return_(null, input(implementor, code)));
    return Expressions.call(
        TriedRow.class, "deferred", Expressions.lambda(Function0.class, code.toBlock()));
  }
}
