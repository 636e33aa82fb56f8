package org.seqshard.output;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Values by code as {@link Snippets}, ready to be written. Code -1 is null. Immutable. */
final class CellTable {
  /** How a column's cells are escaped, and the byte after each. */
  record Style(Dialect dialect, byte after)
      implements Function<List<? extends @Nullable Object>, CellTable> {
    @Override
    public CellTable apply(List<? extends @Nullable Object> values) {
      return new CellTable(values, this);
    }
  }

  /** Padding every cell to this many snippets costs less than looking for the widest in use. */
  private static final int NARROW = 4;

  private final long[] snippets;

  /** Where the snippets of each code start, from code -1 on, and then where the last end. */
  private final int[] starts;

  private final int widest;

  private CellTable(List<? extends @Nullable Object> values, Style style) {
    var all = new LongArrayList(values.size() + 2);
    starts = new int[values.size() + 2];
    int most = 0;
    for (int i = 0; i <= values.size(); i++) {
      Object value = i == 0 ? null : values.get(i - 1);
      String text = value == null ? "" : style.dialect.escape(CellText.of(value));
      Snippets.add(text + (char) style.after, all);
      starts[i + 1] = all.size();
      most = Math.max(most, starts[i + 1] - starts[i]);
    }
    snippets = all.buffer;
    widest = most;
  }

  /** Enough snippets for any of some codes. */
  int width(int[] codes, int from, int to) {
    if (widest <= NARROW) {
      return widest;
    }
    int width = 0;
    for (int row = from; row < to; row++) {
      width = Math.max(width, starts[codes[row] + 2] - starts[codes[row] + 1]);
    }
    return width;
  }

  /** A cell's nth snippet; an empty one past its end. */
  long snippet(int code, int n) {
    int at = starts[code + 1] + n;
    return n == 0 || at < starts[code + 2] ? snippets[at] : 0;
  }
}
