package org.seqshard.index.regions;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.seqshard.spill.ByteReader;
import org.seqshard.spill.ByteWriter;
import org.seqshard.store.BitPacking;
import org.seqshard.store.FileOutput;

/**
 * Numbers stored as in {@link BitPacking}. Columns with the same rows are written together as a
 * table:
 *
 * <pre>
 * for each column  its least value (signed varint) and its bits (varint, at most 57)
 * for each column  its values, padded to a byte
 * </pre>
 */
final class PackedColumn {
  private final MemorySegment file;
  private final long least;
  private final int bits;
  private final long mask;
  private long firstBit;

  private PackedColumn(MemorySegment file, long least, int bits) {
    this.file = file;
    this.least = least;
    this.bits = bits;
    this.mask = BitPacking.mask(bits);
  }

  long get(int row) {
    return least + BitPacking.read(file, firstBit + (long) row * bits, mask);
  }

  /** Puts some rows' values at the front of the array, or of a new one if that is too short. */
  long[] unpack(int firstRow, int rows, long[] reusable) {
    long[] values = reusable.length < rows ? new long[rows + rows / 4] : reusable;
    if (bits == 0) {
      Arrays.fill(values, 0, rows, least);
      return values;
    }
    for (int i = 0; i < rows; i++) {
      values[i] = get(firstRow + i);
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

  /** Leaves the reader at the table's end. The caller checks all of the table. */
  static PackedColumn[] readTable(MemorySegment file, ByteReader header, int columns, int rows) {
    var table = new PackedColumn[columns];
    for (int i = 0; i < columns; i++) {
      table[i] = new PackedColumn(file, header.signed(), header.smallNumber());
    }
    long bit = header.position() * Byte.SIZE;
    for (PackedColumn column : table) {
      column.firstBit = bit;
      bit += ((long) rows * column.bits + 7) & ~7L;
    }
    var _ = header.raw(bit / Byte.SIZE - header.position());
    return table;
  }

  /** Writes the columns and empties them. Returns the table's offset. */
  static long writeTable(LongArrayList[] columns, FileOutput out) {
    long offset = out.position();
    var header = new ByteWriter();
    BitPacking[] packings = Arrays.stream(columns).map(BitPacking::of).toArray(BitPacking[]::new);
    for (BitPacking packing : packings) {
      header.signed(packing.least()).number(packing.bits());
    }
    out.write(header.segment());
    for (int i = 0; i < columns.length; i++) {
      packings[i].write(columns[i], out);
      columns[i].elementsCount = 0;
    }
    return offset;
  }
}
