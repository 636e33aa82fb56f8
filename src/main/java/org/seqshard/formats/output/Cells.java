package org.seqshard.formats.output;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.TextTable;

/** Some rows of one column as {@link Snippets}. */
sealed interface Cells {
  static Cells of(Column column, int from, int to, CellTable.Style style) {
    if (column instanceof Column.Longs(long[] values)) {
      long allBits = 0;
      for (int row = from; row < to; row++) {
        allBits |= values[row];
      }
      int width = Snippets.forNumbersUpTo(allBits);
      if (width > 0) {
        return new Numbers(values, from, to, width, style.after());
      }
    }
    if (column instanceof Column.Coded(int[] codes, TextTable texts)) {
      return Texts.of(codes, from, to, texts.encoded(style));
    }
    List<@Nullable Object> values = new ArrayList<>(to - from);
    for (int row = from; row < to; row++) {
      values.add(column.get(row));
    }
    return Texts.of(IntStream.range(0, to - from).toArray(), 0, to - from, style.apply(values));
  }

  /** The snippets that the longest cell takes. */
  int width();

  /** Fills {@link #width} snippets for each row, from an index on and a stride apart. */
  void put(long[] snippets, int first, int stride);

  record Numbers(long[] values, int from, int to, int width, byte after) implements Cells {
    @Override
    public void put(long[] snippets, int first, int stride) {
      for (int row = from, at = first; row < to; row++, at += stride) {
        Snippets.putNumber(values[row], after, snippets, at, width);
      }
    }
  }

  record Texts(int[] codes, int from, int to, int width, CellTable table) implements Cells {
    static Texts of(int[] codes, int from, int to, CellTable table) {
      return new Texts(codes, from, to, table.width(codes, from, to), table);
    }

    @Override
    public void put(long[] snippets, int first, int stride) {
      for (int n = 0; n < width; n++) {
        table.put(codes, from, to, n, snippets, first + n, stride);
      }
    }
  }
}
