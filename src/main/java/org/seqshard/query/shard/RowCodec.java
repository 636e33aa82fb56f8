package org.seqshard.query.shard;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.TextTable;
import org.seqshard.wire.PackedColumn;
import org.seqshard.wire.PackedNumbers;
import org.seqshard.wire.PackedRows;
import org.seqshard.wire.PackedValue;

/** Row batches as they travel between nodes. */
public final class RowCodec {
  private static final int OBJECT_BYTES = 56;

  private RowCodec() {}

  /** About the heap that the rows take as they are. */
  public static long heapBytes(PackedRows packed) {
    long bytes = 0;
    for (PackedColumn column : packed.getColumnsList()) {
      bytes += column.getNumbers().getOffsets().size() + column.getCodes().getOffsets().size();
      bytes += heapBytes(column.getTextsList());
      for (PackedValue value : column.getValuesList()) {
        bytes += OBJECT_BYTES;
        if (value.hasPairs()) {
          bytes +=
              heapBytes(value.getPairs().getKeysList())
                  + heapBytes(value.getPairs().getTextsList());
        }
      }
    }
    return bytes;
  }

  private static long heapBytes(List<String> texts) {
    long bytes = OBJECT_BYTES;
    for (String text : texts) {
      bytes += OBJECT_BYTES + text.length();
    }
    return bytes;
  }

  public static PackedRows pack(RowBatch batch) {
    var packed = PackedRows.newBuilder().setRows(batch.rows());
    for (Column column : batch.columns()) {
      packed.addColumns(
          switch (column) {
            case Column.Longs longs ->
                PackedColumn.newBuilder().setNumbers(pack(longs.values(), batch.rows()));
            case Column.Coded coded -> pack(coded, batch.rows());
            case Column.Boxed _, Column.Loci _ -> packBoxed(column, batch.rows());
          });
    }
    return packed.build();
  }

  public static RowBatch unpack(PackedRows packed) {
    int rows = packed.getRows();
    List<Column> columns = new ArrayList<>(packed.getColumnsCount());
    for (PackedColumn column : packed.getColumnsList()) {
      columns.add(
          switch (column.getKindCase()) {
            case NUMBERS -> unpackNumbers(Offsets.of(column.getNumbers()), rows);
            case CODES -> unpackCoded(Offsets.of(column.getCodes()), rows, column.getTextsList());
            case KIND_NOT_SET -> unpackBoxed(column.getValuesList());
          });
    }
    return new RowBatch(rows, columns);
  }

  private static PackedNumbers pack(long[] values, int rows) {
    long min = rows == 0 ? 0 : values[0];
    long max = min;
    for (int row = 0; row < rows; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
    }
    var numbers = Offsets.between(min, max, rows);
    for (int row = 0; row < rows; row++) {
      numbers.put(row, values[row]);
    }
    return numbers.packed();
  }

  private static Column unpackNumbers(Offsets numbers, int rows) {
    long[] values = new long[rows];
    for (int row = 0; row < rows; row++) {
      values[row] = numbers.get(row);
    }
    return new Column.Longs(values);
  }

  /** Sends only the texts that the batch uses, since its table may be a whole file's. */
  private static PackedColumn.Builder pack(Column.Coded column, int rows) {
    var packed = PackedColumn.newBuilder();
    var sent = new IntIntHashMap();
    var places = Offsets.between(-1, Math.min(rows, column.table().texts().size()) - 1, rows);
    int[] codes = column.codes();
    for (int row = 0; row < rows; ) {
      int code = codes[row];
      int place = code < 0 ? -1 : sent.getOrDefault(code, sent.size());
      if (place == sent.size()) {
        sent.put(code, place);
        packed.addTexts(column.table().text(code));
      }
      do {
        places.put(row++, place);
      } while (row < rows && codes[row] == code);
    }
    return packed.setCodes(places.packed());
  }

  private static Column unpackCoded(Offsets places, int rows, List<String> texts) {
    int[] codes = new int[rows];
    for (int row = 0; row < rows; row++) {
      codes[row] = (int) places.get(row);
    }
    return new Column.Coded(codes, new TextTable(texts));
  }

  private static PackedColumn.Builder packBoxed(Column column, int rows) {
    var packed = PackedColumn.newBuilder();
    for (int row = 0; row < rows; row++) {
      var value = PackedValue.newBuilder();
      switch (column.get(row)) {
        case null -> {}
        case Double real -> value.setReal(real);
        case Map<?, ?> map -> {
          var pairs = PackedValue.Pairs.newBuilder();
          map.forEach((key, text) -> pairs.addKeys((String) key).addTexts((String) text));
          value.setPairs(pairs);
        }
        case Object other -> throw new IllegalArgumentException("no scan gives " + other);
      }
      packed.addValues(value);
    }
    return packed;
  }

  private static Column unpackBoxed(List<PackedValue> packed) {
    @Nullable Object[] values = new Object[packed.size()];
    for (int row = 0; row < values.length; row++) {
      PackedValue value = packed.get(row);
      if (value.hasReal()) {
        values[row] = value.getReal();
      } else if (value.hasPairs()) {
        var pairs = value.getPairs();
        Map<String, String> map = LinkedHashMap.newLinkedHashMap(pairs.getKeysCount());
        for (int i = 0; i < pairs.getKeysCount(); i++) {
          map.put(pairs.getKeys(i), pairs.getTexts(i));
        }
        values[row] = map;
      }
    }
    return new Column.Boxed(values);
  }
}
