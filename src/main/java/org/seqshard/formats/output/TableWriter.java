package org.seqshard.formats.output;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.RowBatch;

/** Aligned columns for a terminal. The first rows set the widths, so any result streams. */
final class TableWriter implements BatchWriter {
  private static final int MEASURED_ROWS = 1000;
  private static final int WIDEST_PADDING = 60;

  /** No budget knows of the rows that wait to be measured, or of a line on its way out. */
  private static final int MEASURED_BYTES = 1 << 20;

  private static final int PIECE_CHARS = 1 << 14;
  private static final int ESCAPE_CHARS = 4;

  private final List<Heading> headings;
  private final TextBuffer out;
  private final int[] widths;
  private final List<List<String>> waiting = new ArrayList<>();
  private final StringBuilder piece = new StringBuilder();
  private long waitingBytes;
  private boolean started;

  TableWriter(List<Heading> headings, OutputStream stream) {
    this.headings = headings;
    this.out = new TextBuffer(stream);
    this.widths = new int[headings.size()];
    waiting.add(headings.stream().map(Heading::name).toList());
  }

  @Override
  public void write(RowBatch batch) throws IOException {
    for (int row = 0; row < batch.rows(); row++) {
      List<String> cells = new ArrayList<>();
      for (Column column : batch.columns()) {
        cells.add(CellText.of(column.get(row)));
        waitingBytes += started ? 0 : WorkMemory.bytesOf(cells.getLast());
      }
      waiting.add(cells);
      if (started || waitingBytes > MEASURED_BYTES) {
        printWaiting();
      }
    }
    if (waiting.size() > MEASURED_ROWS) {
      printWaiting();
    }
  }

  /** As printed, or at least the widest padding. */
  private static int width(String cell) {
    long escapes = cell.chars().limit(WIDEST_PADDING).filter(Character::isISOControl).count();
    return cell.length() + (ESCAPE_CHARS - 1) * (int) escapes;
  }

  private void printWaiting() throws IOException {
    if (!started) {
      started = true;
      for (List<String> cells : waiting) {
        Arrays.setAll(widths, i -> Math.clamp(width(cells.get(i)), widths[i], WIDEST_PADDING));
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
    for (int i = 0; i < widths.length; i++) {
      int padding = Math.max(0, widths[i] - width(cells.get(i)));
      ColumnType type = headings.get(i).type();
      boolean number = type == ColumnType.INTEGER || type == ColumnType.REAL;
      piece.append(i == 0 ? "" : " | ").repeat(' ', number ? padding : 0);
      print(cells.get(i));
      piece.repeat(' ', number ? 0 : padding);
    }
    out.add(piece.toString().stripTrailing() + "\n");
    piece.setLength(0);
  }

  private void print(String cell) throws IOException {
    for (int at = 0; at < cell.length(); at++) {
      char letter = cell.charAt(at);
      if (piece.length() > PIECE_CHARS && letter != ' ' && !Character.isLowSurrogate(letter)) {
        out.add(piece.toString());
        piece.setLength(0);
      }
      // A name in a user's file must not move the cursor or retitle the window.
      if (Character.isISOControl(letter)) {
        piece.append("\\x").append(HexFormat.of().toHexDigits((byte) letter));
      } else {
        piece.append(letter);
      }
    }
  }

  @Override
  public void finish(long rows) throws IOException {
    printWaiting();
    out.add(rows == 1 ? "(1 row)\n" : "(" + rows + " rows)\n");
    out.drain();
  }
}
