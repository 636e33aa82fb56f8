package org.seqshard.index.filter;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.wire.Scan;

/**
 * Turns the rows that a scan finds into batches of its outputs and measures, in bounded memory.
 * Samples and motifs stay numbers, and a group may come in several parts.
 */
public abstract sealed class RowCollector permits RowListing, RowGroups {
  /** Keeps a batch of long names or attributes within a message. */
  private static final long BATCH_BYTES = 1 << 20;

  final ColumnBuilder[] columns;
  private final Consumer<RowBatch> sink;
  int rows;

  RowCollector(Scan scan, Consumer<RowBatch> sink) {
    this.sink = sink;
    this.columns =
        scan.getOutputsList().stream()
            .map(output -> new ColumnBuilder(output, scan.getMeasuresCount() > 0))
            .toArray(ColumnBuilder[]::new);
  }

  public static RowCollector of(Scan scan, Consumer<RowBatch> sink) {
    return scan.getMeasuresCount() == 0 ? new RowListing(scan, sink) : new RowGroups(scan, sink);
  }

  /** Adds a row of a scan that has no join. */
  public final void add(Row row) {
    add(row, row);
  }

  public abstract void add(Row left, Row right);

  /** Sends whatever is held. */
  public final void finish() {
    if (rows == 0) {
      return;
    }
    List<Column> taken = new ArrayList<>();
    for (ColumnBuilder column : columns) {
      taken.add(column.take(rows));
    }
    taken.addAll(takeMeasures());
    var batch = new RowBatch(rows, taken);
    rows = 0;
    sink.accept(batch);
  }

  abstract List<Column> takeMeasures();

  final boolean isFull(int maxRows) {
    long bytes = 0;
    for (ColumnBuilder column : columns) {
      bytes += column.heldBytes();
    }
    return rows >= maxRows || bytes > BATCH_BYTES;
  }
}
