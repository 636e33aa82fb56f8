package org.seqshard.query.sql;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;

/** The rows of one plan or, if that needs too much memory before its first row, of another. */
final class SecondTry implements RowSource {
  private RowSource rows = () -> null;
  private @Nullable Supplier<RowSource> second;

  SecondTry(Supplier<RowSource> first, Supplier<RowSource> second) {
    this.second = second;
    try {
      rows = first.get();
    } catch (SeqshardException e) {
      rows = insteadOf(e);
    }
  }

  @Override
  public @Nullable RowBatch next() {
    try {
      RowBatch batch = rows.next();
      second = null;
      return batch;
    } catch (SeqshardException e) {
      rows = insteadOf(e);
      return rows.next();
    }
  }

  private RowSource insteadOf(SeqshardException failure) {
    Supplier<RowSource> other = second;
    second = null;
    if (other == null || failure.code() != ErrorCode.TOO_LARGE) {
      throw failure;
    }
    try {
      return other.get();
    } catch (SeqshardException e) {
      // The query is valid, whatever keeps it from being planned in the other way.
      throw e.code() == ErrorCode.BAD_QUERY ? failure : e;
    }
  }

  @Override
  public void close() {
    rows.close();
  }
}
