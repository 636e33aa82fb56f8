package org.seqshard.index.filter;

import com.carrotsearch.hppc.ObjectIntHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.TextTable;
import org.seqshard.wire.Field;
import org.seqshard.wire.Output;

/** One output column of the batch being made. It turns each value into a number. */
final class ColumnBuilder {
  private static final int NULL_CODE = -1;
  private static final int BYTES_PER_OBJECT = 64;

  private final Field field;
  private final boolean ofRight;
  private final int nearest;
  private final boolean isNumber;
  private final boolean mergesEqualValues;
  private final List<Object> values = new ArrayList<>();
  private final ObjectIntHashMap<Object> codes = new ObjectIntHashMap<>();
  private final WorkMemory.Peak valueMemory = new WorkMemory.Peak();
  private final LongConsumer take = WorkMemory.taker();
  private @Nullable Object lastValue;
  private int lastCode = NULL_CODE;
  private long heldBytes;

  private long[] cells = new long[16];

  ColumnBuilder(Output output, boolean isGroupKey) {
    this.field = output.getField();
    this.ofRight = output.getRight();
    this.nearest = output.getNearest();
    this.isNumber = Row.isNumber(field);
    // Equal maps may list their keys in different orders, which a listing keeps.
    this.mergesEqualValues = isGroupKey || field != Field.ATTRIBUTES;
  }

  @SuppressWarnings("ReferenceEquality") // Neighbouring rows mostly share the very same object.
  long encode(Row left, Row right) {
    Row row = ofRight ? right.nearest(nearest) : left;
    if (isNumber) {
      return row.number(field);
    }
    Object value = row.value(field);
    if (value != lastValue) {
      lastValue = value;
      lastCode = value == null ? NULL_CODE : code(value);
    }
    return lastCode;
  }

  private int code(Object value) {
    if (mergesEqualValues) {
      int slot = codes.indexOf(value);
      if (codes.indexExists(slot)) {
        return codes.indexGet(slot);
      }
      codes.indexInsert(slot, value, values.size());
    }
    values.add(value);
    heldBytes += bytes(value);
    valueMemory.reach(2 * heldBytes);
    return values.size() - 1;
  }

  private static long bytes(Object value) {
    return switch (value) {
      case String text -> BYTES_PER_OBJECT + text.length();
      case Map<?, ?> map ->
          map.entrySet().stream().mapToLong(e -> bytes(e.getKey()) + bytes(e.getValue())).sum();
      default -> BYTES_PER_OBJECT;
    };
  }

  /** A rough size of the distinct values in the batch. */
  long heldBytes() {
    return heldBytes;
  }

  void set(int row, long cell) {
    if (row == cells.length) {
      take.accept(2L * 3 * row * Long.BYTES);
      cells = Arrays.copyOf(cells, 4 * row);
    }
    cells[row] = cell;
  }

  long get(int row) {
    return cells[row];
  }

  /** Ends the batch. Codes given so far lose their meaning. */
  Column take(int rows) {
    Column column = isNumber ? new Column.Longs(Arrays.copyOf(cells, rows)) : decode(rows);
    values.clear();
    codes.clear();
    lastValue = null;
    lastCode = NULL_CODE;
    heldBytes = 0;
    return column;
  }

  private Column decode(int rows) {
    if (field == Field.SCORE || field == Field.ATTRIBUTES) {
      @Nullable Object[] boxed = new Object[rows];
      for (int row = 0; row < rows; row++) {
        boxed[row] = cells[row] == NULL_CODE ? null : values.get((int) cells[row]);
      }
      return new Column.Boxed(boxed);
    }
    int[] textCodes = new int[rows];
    Arrays.setAll(textCodes, row -> (int) cells[row]);
    return new Column.Coded(
        textCodes, new TextTable(values.stream().map(String.class::cast).toList()));
  }
}
