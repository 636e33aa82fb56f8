package org.seqshard.index.filter;

import java.util.List;
import java.util.function.Consumer;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.wire.Scan;

/** Collects the rows of a scan that has no measures. */
final class RowListing extends RowCollector {
  RowListing(Scan scan, Consumer<RowBatch> sink) {
    super(scan, sink);
  }

  @Override
  public void add(Row left, Row right) {
    for (ColumnBuilder column : columns) {
      column.set(rows, column.encode(left, right));
    }
    rows++;
    if (isFull(RowBatch.USUAL_ROWS)) {
      finish();
    }
  }

  @Override
  List<Column> takeMeasures() {
    return List.of();
  }
}
