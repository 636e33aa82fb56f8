package org.seqshard.index.regions;

import static org.seqshard.index.store.FileFormat.INT;
import static org.seqshard.index.store.FileFormat.LONG;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.store.BitPacking;

/**
 * Numbers stored as in {@link BitPacking}. Columns with the same rows are written together as a
 * table:
 *
 * <pre>
 * a bit for each column that has a value other than zero (4 bytes)
 * for each of those  its least value times 64, plus its bits, which are at most 57 (8 bytes)
 * for each of those  its values, padded to a byte
 * </pre>
 */
final class PackedColumn {
  private static final int WIDTH_BITS = 6;

  /** A read of eight bytes may begin at the last bit of the first. */
  private static final int BITS_A_READ = Long.SIZE - (Byte.SIZE - 1);

  private final MemorySegment file;
  private final long least;
  private final int bits;
  private final long mask;
  private final long firstBit;

  private PackedColumn(MemorySegment file, long least, int bits, long firstBit) {
    this.firstBit = firstBit;
    this.file = file;
    this.least = least;
    this.bits = bits;
    this.mask = BitPacking.mask(bits);
  }

  long get(int row) {
    return least + BitPacking.read(file, firstBit + (long) row * bits, mask);
  }

  /**
   * Puts some rows' values at the front of the array, or of a new one if that is too short. Up to
   * three cells after them are spoiled.
   */
  long[] unpack(int firstRow, int rows, long[] reusable) {
    long[] values = reusable;
    if (values.length < rows + 3) {
      int size = rows + rows / 4 + 3;
      WorkMemory.take((long) (size - values.length) * Long.BYTES);
      values = new long[size];
    }
    long bit = firstBit + (long) firstRow * bits;
    if (bits == 0) {
      Arrays.fill(values, 0, rows, least);
    } else if (4 * bits <= BITS_A_READ) {
      for (int i = 0; i < rows; i += 4, bit += 4L * bits) {
        long word = BitPacking.read(file, bit, -1);
        values[i] = least + (word & mask);
        values[i + 1] = least + (word >>> bits & mask);
        values[i + 2] = least + (word >>> (2 * bits) & mask);
        values[i + 3] = least + (word >>> (3 * bits) & mask);
      }
    } else if (2 * bits <= BITS_A_READ) {
      for (int i = 0; i < rows; i += 2, bit += 2L * bits) {
        long word = BitPacking.read(file, bit, -1);
        values[i] = least + (word & mask);
        values[i + 1] = least + (word >>> bits & mask);
      }
    } else {
      for (int i = 0; i < rows; i++) {
        values[i] = get(firstRow + i);
      }
    }
    return values;
  }

  long least() {
    return least;
  }

  /** No value is larger. */
  long ceiling() {
    return least + mask;
  }

  /** Where a table ends, given its last column. */
  long end(int rows) {
    return Math.ceilDiv(firstBit + (long) rows * bits, Byte.SIZE);
  }

  /** The caller checks all of the table. */
  static PackedColumn[] readTable(MemorySegment file, long offset, int columns, int rows) {
    int stored = file.get(INT, offset);
    long headerAt = offset + Integer.BYTES;
    long valuesAt = headerAt + (long) Integer.bitCount(stored) * Long.BYTES;
    var table = new PackedColumn[columns];
    for (int i = 0; i < columns; i++) {
      long header = 0;
      if ((stored >>> i & 1) != 0) {
        header = file.get(LONG, headerAt);
        headerAt += Long.BYTES;
      }
      int bits = (int) (header & BitPacking.mask(WIDTH_BITS));
      table[i] = new PackedColumn(file, header >> WIDTH_BITS, bits, valuesAt * Byte.SIZE);
      valuesAt = table[i].end(rows);
    }
    return table;
  }

  /** Makes a table of the columns, and empties them. */
  static MemorySegment takeTable(LongArrayList[] columns) {
    var packings = new BitPacking[columns.length];
    long bytes = Integer.BYTES;
    for (int i = 0; i < columns.length; i++) {
      packings[i] = BitPacking.of(columns[i]);
      bytes += Long.BYTES + packings[i].bytes(columns[i].size());
    }
    var table =
        ByteBuffer.allocate(Math.toIntExact(bytes)).order(ByteOrder.LITTLE_ENDIAN).putInt(0);
    for (int i = 0; i < columns.length; i++) {
      long header = packings[i].least() << WIDTH_BITS | packings[i].bits();
      if (header != 0) {
        table.putInt(0, table.getInt(0) | 1 << i).putLong(header);
      }
    }
    for (int i = 0; i < columns.length; i++) {
      packings[i].write(columns[i], table::putLong, last -> table.put((byte) last));
      columns[i].elementsCount = 0;
    }
    return MemorySegment.ofBuffer(table.flip());
  }
}
