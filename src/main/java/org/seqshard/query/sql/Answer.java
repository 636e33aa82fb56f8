package org.seqshard.query.sql;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.query.sql.run.Execution;
import org.seqshard.query.sql.run.Faults;

/** The rows of an execution. It ends the execution when they end or fail, and rewords failures. */
final class Answer implements RowSource {
  private final Execution execution;
  private RowSource rows = () -> null;

  Answer(Execution execution, Supplier<RowSource> opener) {
    this.execution = execution;
    try {
      rows = opener.get();
    } catch (RuntimeException | LinkageError e) {
      throw failure(e);
    }
  }

  @Override
  public @Nullable RowBatch next() {
    try {
      RowBatch batch = rows.next();
      if (batch == null) {
        close();
      }
      return batch;
    } catch (RuntimeException | LinkageError e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    rows = () -> null;
    execution.close();
  }

  private RuntimeException failure(Throwable thrown) {
    execution.close();
    return Faults.reworded(thrown);
  }
}
