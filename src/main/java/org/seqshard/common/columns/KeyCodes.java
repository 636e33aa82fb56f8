package org.seqshard.common.columns;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Turns one key column's values into numbers that agree across batches, and back. */
final class KeyCodes {
  private static final int NULL = -1;

  /** A value's entries in the map and the lists, and the headers of its text and its UTF-8. */
  private static final long VALUE_BYTES = 128;

  /** The map's part of that. */
  private static final long ENTRY_BYTES = 56;

  private final LongConsumer hold;
  private Map<Object, Integer> codeByValue = new HashMap<>();
  private final List<Object> values = new ArrayList<>();
  private Class<? extends Column> shape = Column.Longs.class;
  private TextTable table = new TextTable(List.of());

  KeyCodes(LongConsumer hold) {
    this.hold = hold;
  }

  long[] encode(Column column, int rows) {
    shape = column.getClass();
    if (column instanceof Column.Longs longs) {
      return longs.values();
    }
    long[] codes = new long[rows];
    for (int row = 0; row < rows; row++) {
      Object value = column.get(row);
      codes[row] = value == null ? NULL : codeByValue.computeIfAbsent(value, this::append);
    }
    return codes;
  }

  private int append(Object value) {
    hold.accept(VALUE_BYTES + 2L * value.toString().length());
    values.add(value);
    return values.size() - 1;
  }

  /** Nothing can be encoded afterwards. Returns the bytes that this frees. */
  long keepOnlyValues() {
    codeByValue = Map.of();
    return ENTRY_BYTES * values.size();
  }

  Column decode(long[] codes) {
    if (shape == Column.Longs.class) {
      return new Column.Longs(codes);
    }
    if (shape == Column.Coded.class) {
      if (table.texts().size() != values.size()) {
        table = new TextTable(values.stream().map(String.class::cast).toList());
      }
      return Column.Coded.of(codes, codes.length, table);
    }
    @Nullable Object[] boxed = new Object[codes.length];
    for (int row = 0; row < codes.length; row++) {
      if (codes[row] != NULL) {
        boxed[row] = values.get((int) codes[row]);
      }
    }
    return new Column.Boxed(boxed);
  }
}
