package org.seqshard.formats.output;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.RowBatch;

/**
 * TSV or CSV with a header line. A null is an empty cell.
 *
 * <p>Rows are first laid out at a fixed width, a column at a time, and then closed up. Written
 * directly, each cell's place would wait for the reads of the cell before it.
 */
final class DelimitedWriter implements BatchWriter {
  private static final int ROWS_AT_ONCE = 256;

  /** Rows that would take more are halved, so that one long text does not widen many. */
  private static final int MOST_SNIPPETS = 1 << 13;

  private final TextBuffer out;
  private final CellTable.Style[] styles;
  private long[] snippets = {};

  DelimitedWriter(List<Heading> headings, Dialect dialect, OutputStream stream) throws IOException {
    this.out = new TextBuffer(stream);
    this.styles = new CellTable.Style[headings.size()];
    // Readers of CSV skip a blank line.
    String nullText = headings.size() == 1 ? dialect.escape("") : "";
    for (int i = 0; i < headings.size(); i++) {
      styles[i] =
          new CellTable.Style(
              dialect, i + 1 < styles.length ? dialect.separator : (byte) '\n', nullText);
      out.add(dialect.escape(headings.get(i).name()));
      out.add(styles[i].after());
    }
  }

  @Override
  public void write(RowBatch batch) throws IOException {
    for (int from = 0; from < batch.rows(); from += ROWS_AT_ONCE) {
      write(batch.columns(), from, Math.min(batch.rows(), from + ROWS_AT_ONCE));
    }
  }

  private void write(List<Column> columns, int from, int to) throws IOException {
    var cells = new Cells[columns.size()];
    int width = 0;
    for (int column = 0; column < cells.length; column++) {
      cells[column] = Cells.of(columns.get(column), from, to, styles[column]);
      width += cells[column].width();
    }
    int rows = to - from;
    if (rows > 1 && width > MOST_SNIPPETS / rows) {
      write(columns, from, from + rows / 2);
      write(columns, from + rows / 2, to);
      return;
    }
    if (snippets.length < rows * width) {
      snippets = new long[rows * width];
    }
    for (int column = 0, first = 0; column < cells.length; first += cells[column++].width()) {
      cells[column].put(snippets, first, width);
    }
    out.addSnippets(snippets, rows * width);
  }

  @Override
  public void finish(long rows) throws IOException {
    out.drain();
  }
}
