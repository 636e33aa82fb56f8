package org.seqshard.index.regions;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.store.BitPacking;

/**
 * Packs columns of numbers so that any row can be read alone. Related samples give a column a few
 * tight clusters and some strays. So a value may be coded as one of a few <i>pages</i> and its low
 * bits within that page, and strays as exceptions. With no low bits, that is a dictionary.
 *
 * <pre>
 * number   a bit for each column that has a value other than zero; then for each of those
 * signed   its least value, which all below are less
 * number   twice its greatest value, plus one if it is paged; if so
 * numbers  low bits, pages, exceptions
 * packed   for each row, its page and low bits: all ones if it is an exception. Or just its value.
 * packed   each page's first value
 * packed   each exception's row and value, by row
 * </pre>
 */
final class ColumnWriter {
  private static final int FEWEST_PAGED_ROWS = 16;

  /** Pages take longer to read, so they must save a tenth. */
  private static final double PAGED_SHARE = 0.9;

  private final ByteWriter out;
  private long word;
  private int filled;

  // The column at hand: its distinct values less the least, and how many rows are below each.
  private long[] distinct = {};
  private int[] rowsBelow = {};
  private int distinctCount;

  /** Of the pages last tried, each one's rows in the high half and its first value's index. */
  private long[] tried = {};

  private int lowBits;
  private long[] pages = {};

  ColumnWriter(ByteWriter out) {
    this.out = out;
  }

  /** Appends a table of the columns, and empties them. */
  void takeTable(LongArrayList... columns) {
    long stored = 0;
    for (int i = 0; i < columns.length; i++) {
      long any = 0;
      for (int row = 0; row < columns[i].size(); row++) {
        any |= columns[i].buffer[row];
      }
      stored |= any == 0 ? 0 : 1L << i;
    }
    out.number(stored);
    for (int i = 0; i < columns.length; i++) {
      if ((stored >>> i & 1) != 0) {
        write(columns[i].buffer, columns[i].size());
      }
      columns[i].elementsCount = 0;
    }
  }

  private void write(long[] values, int rows) {
    long least = values[0];
    long most = least;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, values[row]);
      most = Math.max(most, values[row]);
    }
    for (int row = 0; row < rows; row++) {
      values[row] -= least;
    }
    int spreadBits = BitPacking.bitsFor(most - least);
    boolean paged =
        rows >= FEWEST_PAGED_ROWS && spreadBits > 0 && choosePages(values, rows, spreadBits);
    out.signed(least).number(2 * (most - least) + (paged ? 1 : 0));
    if (paged) {
      writePaged(values, rows, spreadBits);
      return;
    }
    for (int row = 0; row < rows && spreadBits > 0; row++) {
      put(values[row], spreadBits);
    }
    endBits();
  }

  /** Tries each number of low bits with each number of the fullest pages. */
  private boolean choosePages(long[] values, int rows, int spreadBits) {
    findDistinct(values, rows);
    long best = (long) (PAGED_SHARE * rows * spreadBits) - 3 * Byte.SIZE;
    int bestPages = 0;
    for (int low = 0; low < spreadBits && (long) rows * low < best; low++) {
      int count = tryPages(low);
      long strays = rows;
      for (int kept = 1; kept <= count; kept++) {
        strays -= tried[count - kept] >>> Integer.SIZE;
        long cost =
            (long) rows * (low + BitPacking.bitsFor(kept - 1L))
                + (long) kept * spreadBits
                + strays * (BitPacking.bitsFor(rows) + spreadBits);
        if (cost < best) {
          best = cost;
          bestPages = kept;
          lowBits = low;
        }
      }
    }
    if (bestPages > 0) {
      int count = tryPages(lowBits);
      pages = new long[bestPages];
      Arrays.setAll(pages, page -> distinct[(int) tried[count - 1 - page]]);
      Arrays.sort(pages);
    }
    return bestPages > 0;
  }

  private void findDistinct(long[] values, int rows) {
    if (distinct.length < rows) {
      distinct = new long[rows];
      tried = new long[rows];
      rowsBelow = new int[rows + 1];
    }
    System.arraycopy(values, 0, distinct, 0, rows);
    Arrays.sort(distinct, 0, rows);
    distinctCount = 0;
    for (int row = 0; row < rows; row++) {
      if (row == 0 || distinct[row] != distinct[distinctCount - 1]) {
        rowsBelow[distinctCount] = row;
        distinct[distinctCount++] = distinct[row];
      }
    }
    rowsBelow[distinctCount] = rows;
  }

  /**
   * Covers the values with pages from the lowest up, sorts those by their rows, and counts them.
   */
  private int tryPages(int low) {
    int count = 0;
    for (int first = 0, end = 0; first < distinctCount; first = end) {
      while (end < distinctCount && (distinct[end] - distinct[first]) >>> low == 0) {
        end++;
      }
      tried[count++] = (long) (rowsBelow[end] - rowsBelow[first]) << Integer.SIZE | first;
    }
    Arrays.sort(tried, 0, count);
    return count;
  }

  private void writePaged(long[] values, int rows, int spreadBits) {
    int bits = lowBits + BitPacking.bitsFor(pages.length - 1L);
    long[] codes = distinct;
    var strays = new IntArrayList();
    for (int row = 0; row < rows; row++) {
      int found = Arrays.binarySearch(pages, values[row]);
      int page = found < 0 ? -found - 2 : found;
      if (page < 0 || (values[row] - pages[page]) >>> lowBits != 0) {
        strays.add(row);
        codes[row] = BitPacking.mask(bits);
      } else {
        codes[row] = (long) page << lowBits | (values[row] - pages[page]);
      }
    }
    out.number(lowBits).number(pages.length).number(strays.size());
    for (int row = 0; row < rows; row++) {
      put(codes[row], bits);
    }
    endBits();
    for (long page : pages) {
      put(page, spreadBits);
    }
    endBits();
    for (var stray : strays) {
      put(stray.value, BitPacking.bitsFor(rows));
      put(values[stray.value], spreadBits);
    }
    endBits();
  }

  private void put(long value, int bits) {
    word |= value << filled;
    for (filled += bits; filled >= Byte.SIZE; filled -= Byte.SIZE, word >>>= Byte.SIZE) {
      out.raw((byte) word);
    }
  }

  private void endBits() {
    put(0, -filled & 7);
  }
}
