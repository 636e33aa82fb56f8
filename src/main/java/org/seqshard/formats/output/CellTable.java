package org.seqshard.formats.output;

import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Values by code as {@link Snippets}, ready to be written. Code -1 is null. Immutable. */
final class CellTable {
  /** How a column's cells are escaped, the byte after each, and the text of a null. */
  record Style(Dialect dialect, byte after, String nullText)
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

  /** The first, second and so on of every code's snippets, as far as they are padded. */
  private final long[][] padded;

  private CellTable(List<? extends @Nullable Object> values, Style style) {
    var all = new LongArrayList(values.size() + 2);
    starts = new int[values.size() + 2];
    int most = 0;
    for (int i = 0; i <= values.size(); i++) {
      Object value = i == 0 ? null : values.get(i - 1);
      String text =
          switch (value) {
            case null -> style.nullText;
            case Number number -> CellText.of(number);
            default -> style.dialect.escape(CellText.of(value));
          };
      Snippets.add(text + (char) style.after, all);
      starts[i + 1] = all.size();
      most = Math.max(most, starts[i + 1] - starts[i]);
    }
    snippets = all.buffer;
    widest = most;
    padded = new long[Math.min(widest, NARROW)][values.size() + 1];
    for (int n = 0; n < padded.length; n++) {
      for (int code = -1; code < values.size(); code++) {
        padded[n][code + 1] = snippet(code, n);
      }
    }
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

  /** Puts the nth snippet of some codes' cells, from an index on and a stride apart. */
  void put(int[] codes, int from, int to, int n, long[] target, int first, int stride) {
    if (n < padded.length) {
      long[] nth = padded[n];
      for (int row = from, at = first; row < to; row++, at += stride) {
        target[at] = nth[codes[row] + 1];
      }
    } else {
      for (int row = from, at = first; row < to; row++, at += stride) {
        target[at] = snippet(codes[row], n);
      }
    }
  }

  /** A cell's nth snippet; an empty one past its end. */
  private long snippet(int code, int n) {
    int at = starts[code + 1] + n;
    return at < starts[code + 2] ? snippets[at] : 0;
  }
}
