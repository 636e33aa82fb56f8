package org.seqshard.query.sql.run;

import java.util.List;
import java.util.Objects;
import org.apache.calcite.linq4j.AbstractEnumerable;
import org.apache.calcite.linq4j.Enumerable;
import org.apache.calcite.linq4j.Enumerator;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.query.sql.scan.ScanSpec;

/**
 * Rows as Calcite's operators hold them: an array or a list, but a lone column is its bare value.
 */
final class Rows {
  private Rows() {}

  static @Nullable Object cell(@Nullable Object row, int column, int columns) {
    if (columns == 1) {
      return row;
    }
    return row instanceof List<?> list
        ? list.get(column)
        : ((Object[]) Objects.requireNonNull(row))[column];
  }

  static @Nullable Object of(@Nullable Object[] cells) {
    return cells.length == 1 ? cells[0] : cells;
  }

  static Enumerable<@Nullable Object> scan(ScanSpec spec, Execution execution) {
    return new AbstractEnumerable<>() {
      @Override
      public Enumerator<@Nullable Object> enumerator() {
        return new Boxer(execution.scan(spec));
      }
    };
  }

  private static final class Boxer implements Enumerator<@Nullable Object> {
    private final RowSource source;
    private RowBatch batch = new RowBatch(0, List.of());
    private int nextRow;
    private @Nullable Object current;

    Boxer(RowSource source) {
      this.source = source;
    }

    @Override
    public boolean moveNext() {
      while (nextRow == batch.rows()) {
        RowBatch next = source.next();
        if (next == null) {
          return false;
        }
        batch = next;
        nextRow = 0;
      }
      @Nullable Object[] cells = new Object[batch.columns().size()];
      for (int column = 0; column < cells.length; column++) {
        cells[column] = batch.columns().get(column).get(nextRow);
      }
      current = of(cells);
      nextRow++;
      return true;
    }

    @Override
    public @Nullable Object current() {
      return current;
    }

    @Override
    public void reset() {
      throw new UnsupportedOperationException("a scan is opened again, not reset");
    }

    @Override
    public void close() {
      source.close();
    }
  }
}
