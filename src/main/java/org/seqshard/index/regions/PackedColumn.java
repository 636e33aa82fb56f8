package org.seqshard.index.regions;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.spill.Bisect;
import org.seqshard.index.store.BitPacking;

/** Reads one column of a table that {@link ColumnWriter} wrote. For one thread. */
final class PackedColumn {
  /** A read of eight bytes may begin at the last bit of the first. */
  private static final int BITS_A_READ = Long.SIZE - (Byte.SIZE - 1);

  private static final PackedColumn ZEROS =
      new PackedColumn(new Varints(MemorySegment.ofArray(new byte[3 * Long.BYTES]), 0), 0);

  /** Unpacking so many paged rows takes about as long as reading one alone. */
  private static final int ROWS_A_READ = 16;

  /** Bounds the heap that a block takes. */
  private static final int MOST_KEPT_ROWS = 1 << 14;

  private final MemorySegment file;
  private final int rows;
  private final long least;
  private final long spread;
  private final int spreadBits;
  private final int lowBits;
  private final int bits;
  private final long mask;
  private final int pages;
  private final int exceptions;
  private final int rowBits;

  // Where each part begins, in bits.
  private final long codesAt;
  private final long pagesAt;
  private final long exceptionsAt;

  private int reads;
  private long @Nullable [] unpacked;

  private PackedColumn(Varints in, int rows) {
    this.rows = rows;
    file = in.file;
    least = in.signed();
    long head = in.next();
    spread = head >>> 1;
    spreadBits = BitPacking.bitsFor(spread);
    boolean paged = (head & 1) != 0;
    lowBits = paged ? (int) in.next() : spreadBits;
    pages = paged ? (int) in.next() : 0;
    exceptions = paged ? (int) in.next() : 0;
    bits = lowBits + (paged ? BitPacking.bitsFor(pages - 1) : 0);
    mask = BitPacking.mask(bits);
    rowBits = BitPacking.bitsFor(rows);
    codesAt = in.take((long) rows * bits);
    pagesAt = in.take((long) pages * spreadBits);
    exceptionsAt = in.take((long) exceptions * (rowBits + spreadBits));
  }

  /** The caller checks all of the table. Leaves the reader after it. */
  static PackedColumn[] readTable(Varints in, int columns, int rows) {
    long stored = in.next();
    var table = new PackedColumn[columns];
    for (int i = 0; i < columns; i++) {
      table[i] = (stored >>> i & 1) == 0 ? ZEROS : new PackedColumn(in, rows);
    }
    return table;
  }

  long get(int row) {
    if (pages == 0) {
      return spread == 0 ? least : least + BitPacking.read(file, codesAt + (long) row * bits, mask);
    }
    return unpacked != null ? unpacked[row] : getPaged(row);
  }

  private long getPaged(int row) {
    if (rows <= MOST_KEPT_ROWS && ++reads > rows / ROWS_A_READ) {
      unpacked = unpack(0, rows, new long[rows + 3]);
      return unpacked[row];
    }
    long code = BitPacking.read(file, codesAt + (long) row * bits, mask);
    if (code == mask && exceptions > 0) {
      int index = firstExceptionFrom(row);
      if (index < exceptions && exceptionRow(index) == row) {
        return exceptionValue(index);
      }
    }
    return page(code >>> lowBits) + (code & BitPacking.mask(lowBits));
  }

  private long page(long number) {
    return least
        + BitPacking.read(file, pagesAt + number * spreadBits, BitPacking.mask(spreadBits));
  }

  private int exceptionRow(int index) {
    long at = exceptionsAt + (long) index * (rowBits + spreadBits);
    return (int) BitPacking.read(file, at, BitPacking.mask(rowBits));
  }

  private long exceptionValue(int index) {
    long at = exceptionsAt + (long) index * (rowBits + spreadBits) + rowBits;
    return least + BitPacking.read(file, at, BitPacking.mask(spreadBits));
  }

  private int firstExceptionFrom(int row) {
    return row == 0 ? 0 : (int) Bisect.first(0, exceptions, i -> exceptionRow((int) i) >= row);
  }

  /**
   * Puts some rows' values at the front of the array, or of a new one if that is too short. Up to
   * three cells after them are spoiled.
   */
  long[] unpack(int firstRow, int count, long[] reusable) {
    long[] values = reusable;
    if (values.length < count + 3) {
      int size = count + count / 4 + 3;
      WorkMemory.take((long) (size - values.length) * Long.BYTES);
      values = new long[size];
    }
    unpackCodes(firstRow, count, pages > 1 ? 0 : pages == 1 ? page(0) : least, values);
    if (pages > 1) {
      addPages(count, values);
    }
    for (int i = exceptions == 0 ? 0 : firstExceptionFrom(firstRow); i < exceptions; i++) {
      int row = exceptionRow(i) - firstRow;
      if (row >= count) {
        break;
      }
      values[row] = exceptionValue(i);
    }
    return values;
  }

  private void unpackCodes(int firstRow, int count, long base, long[] values) {
    long bit = codesAt + (long) firstRow * bits;
    if (bits == 0) {
      Arrays.fill(values, 0, count, base);
    } else if (4 * bits <= BITS_A_READ) {
      for (int i = 0; i < count; i += 4, bit += 4L * bits) {
        long word = BitPacking.read(file, bit, -1);
        values[i] = base + (word & mask);
        values[i + 1] = base + (word >>> bits & mask);
        values[i + 2] = base + (word >>> (2 * bits) & mask);
        values[i + 3] = base + (word >>> (3 * bits) & mask);
      }
    } else if (2 * bits <= BITS_A_READ) {
      for (int i = 0; i < count; i += 2, bit += 2L * bits) {
        long word = BitPacking.read(file, bit, -1);
        values[i] = base + (word & mask);
        values[i + 1] = base + (word >>> bits & mask);
      }
    } else {
      for (int i = 0; i < count; i++, bit += bits) {
        values[i] = base + BitPacking.read(file, bit, mask);
      }
    }
  }

  private void addPages(int count, long[] codes) {
    long[] steps = new long[1 << (bits - lowBits)];
    for (int page = 0; page < pages; page++) {
      steps[page] = page(page) - ((long) page << lowBits);
    }
    for (int i = 0; i < count; i++) {
      codes[i] += steps[(int) (codes[i] >>> lowBits) & (steps.length - 1)];
    }
  }

  long least() {
    return least;
  }

  long most() {
    return least + spread;
  }
}
