package org.seqshard.query.sql.run;

import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.util.ImmutableIntList;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.query.sql.scan.ScanRel;
import org.seqshard.query.sql.scan.ScanSpec;

/** Some columns of one scan, up to a limit. The engine's batches pass through untouched. */
record DirectProgram(ScanSpec spec, List<Integer> columns, long limit) implements Program {
  /** Null if the operators do anything more. */
  static @Nullable DirectProgram of(RelNode operator) {
    if (operator instanceof ScanRel scan) {
      return new DirectProgram(
          scan.spec(), ImmutableIntList.identity(scan.spec().columns().size()), Long.MAX_VALUE);
    }
    DirectProgram input = operator.getInputs().size() == 1 ? of(operator.getInput(0)) : null;
    if (input == null) {
      return null;
    }
    if (operator instanceof Project project
        && project.getProjects().stream().allMatch(RexInputRef.class::isInstance)) {
      List<Integer> columns =
          project.getProjects().stream()
              .map(ref -> input.columns.get(((RexInputRef) ref).getIndex()))
              .toList();
      return new DirectProgram(input.spec, columns, input.limit);
    }
    if (operator instanceof Sort sort
        && sort.getSortExps().isEmpty()
        && sort.offset == null
        && sort.fetch != null) {
      return new DirectProgram(
          input.spec, input.columns, Math.min(input.limit, RexLiteral.longValue(sort.fetch)));
    }
    return null;
  }

  @Override
  public RowSource open(Execution execution) {
    RowSource scan = execution.scan(spec);
    return new RowSource() {
      private long wanted = limit;

      @Override
      public @Nullable RowBatch next() {
        RowBatch batch = wanted == 0 ? null : scan.next();
        if (batch == null) {
          return null;
        }
        int rows = (int) Math.min(batch.rows(), wanted);
        wanted -= rows;
        if (wanted == 0) {
          scan.close();
        }
        return new RowBatch(rows, columns.stream().map(batch.columns()::get).toList());
      }
    };
  }
}
