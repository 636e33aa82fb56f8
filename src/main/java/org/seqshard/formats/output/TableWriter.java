package org.seqshard.formats.output;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.RowBatch;

/** Aligned columns for a terminal. The first rows set the widths, so any result streams. */
final class TableWriter implements BatchWriter {
  private static final int MEASURED_ROWS = 1000;
  private static final int WIDEST_PADDING = 60;
  private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

  private final List<Heading> headings;
  private final TextBuffer out;
  private final int[] widths;
  private final List<List<String>> waiting = new ArrayList<>();
  private boolean started;

  TableWriter(List<Heading> headings, OutputStream stream) {
    this.headings = headings;
    this.out = new TextBuffer(stream);
    this.widths = new int[headings.size()];
    waiting.add(headings.stream().map(heading -> printable(heading.name())).toList());
  }

  @Override
  public void write(RowBatch batch) throws IOException {
    for (int row = 0; row < batch.rows(); row++) {
      List<String> cells = new ArrayList<>();
      for (Column column : batch.columns()) {
        cells.add(printable(CellText.of(column.get(row))));
      }
      waiting.add(cells);
    }
    if (started || waiting.size() > MEASURED_ROWS) {
      printWaiting();
    }
  }

  /** A name in a user's file must not move the cursor or retitle the window. */
  private static String printable(String text) {
    return CONTROL
        .matcher(text)
        .replaceAll(found -> "\\\\x%02x".formatted((int) found.group().charAt(0)));
  }

  private void printWaiting() throws IOException {
    if (!started) {
      started = true;
      for (List<String> cells : waiting) {
        Arrays.setAll(widths, i -> Math.clamp(cells.get(i).length(), widths[i], WIDEST_PADDING));
      }
      print(waiting.removeFirst());
      out.add(Arrays.stream(widths).mapToObj("-"::repeat).collect(joining("-+-", "", "\n")));
    }
    for (List<String> cells : waiting) {
      print(cells);
    }
    waiting.clear();
  }

  private void print(List<String> cells) throws IOException {
    var line = new StringJoiner(" | ");
    for (int i = 0; i < widths.length; i++) {
      String padding = " ".repeat(Math.max(0, widths[i] - cells.get(i).length()));
      ColumnType type = headings.get(i).type();
      boolean number = type == ColumnType.INTEGER || type == ColumnType.REAL;
      line.add(number ? padding + cells.get(i) : cells.get(i) + padding);
    }
    out.add(line.toString().stripTrailing() + "\n");
  }

  @Override
  public void finish(long rows) throws IOException {
    printWaiting();
    out.add(rows == 1 ? "(1 row)\n" : "(" + rows + " rows)\n");
    out.drain();
  }
}
