package org.seqshard.query.sql;

import com.google.common.base.Throwables;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.calcite.runtime.CalciteException;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.query.sql.run.Execution;
import org.seqshard.query.sql.run.RowFunctions;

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

  /** Generated code works constants out in static fields, so 1 / 0 comes as a linkage error. */
  private RuntimeException failure(Throwable thrown) {
    execution.close();
    if (thrown instanceof SeqshardException known) {
      return known;
    }
    Throwable cause = Throwables.getRootCause(thrown);
    String detail = Objects.requireNonNullElse(cause.getMessage(), "");
    String problem =
        switch (cause) {
          case ArithmeticException _ when detail.contains("by zero") ->
              "The query divides by zero. NULLIF(divisor, 0) gives NULL instead.";
          case ArithmeticException _ ->
              "A number is too large for its type. CAST it to BIGINT or DOUBLE.";
          // From the second run of such a plan on, only the words of the first failure are left.
          case ExceptionInInitializerError _ -> "A constant cannot be worked out. " + detail;
          case CalciteException _ -> detail;
          case IllegalArgumentException _ when detail.contains("logarithm") -> detail + ".";
          case IllegalStateException _ when detail.contains("SINGLE_VALUE") ->
              RowFunctions.SEVERAL_ROWS;
          default -> null;
        };
    return problem == null
        ? new SeqshardException(ErrorCode.INTERNAL, "The query failed: " + cause, thrown)
        : new SeqshardException(ErrorCode.BAD_QUERY, problem, thrown);
  }
}
