package org.seqshard.index.filter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.TextTable;
import org.seqshard.common.engine.Dataset;
import org.seqshard.wire.Field;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** Turns the sample ids and motif numbers in a scan's batches into text. */
public final class NamedColumns {
  private final Map<Integer, TextTable> namesByColumn = new HashMap<>();

  public NamedColumns(Scan scan, Dataset dataset) {
    for (int column = 0; column < scan.getOutputsCount(); column++) {
      Output output = scan.getOutputs(column);
      Source source = output.getRight() ? scan.getJoin().getRight() : scan.getLeft();
      if (output.getField() == Field.SAMPLE) {
        namesByColumn.put(column, dataset.names());
      } else if (output.getField() == Field.MOTIF) {
        namesByColumn.put(column, new TextTable(source.getMatches().getMotifsList()));
      }
    }
  }

  public RowBatch apply(RowBatch batch) {
    List<Column> columns = new ArrayList<>(batch.columns());
    namesByColumn.forEach(
        (column, names) -> {
          long[] numbers = ((Column.Longs) columns.get(column)).values();
          columns.set(column, Column.Coded.of(numbers, batch.rows(), names));
        });
    return new RowBatch(batch.rows(), columns);
  }
}
