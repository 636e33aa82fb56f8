package org.seqshard.index.text;

import static org.seqshard.index.store.FileFormat.BLOCK_BYTES;
import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.seqshard.index.store.StoredFile;

/**
 * Some columns of numbers at one place in a file, as {@link PartWriter} laid them out. It checks
 * each of the file's blocks when it is first read, so it serves one request, on one thread. Here
 * those blocks are called pages, since a {@link Block} is made of bins.
 */
public final class Part {
  static final int COLUMN_HEADER_BYTES = 16;

  private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(BLOCK_BYTES);

  private final StoredFile file;
  private final long start;
  private final long end;
  private final long firstPageAt;
  private final int lastWholePage;
  private final long[] checkedPages;

  Part(StoredFile file, long start, long end) {
    Objects.checkFromToIndex(start, end, file.size());
    this.file = file;
    this.start = start;
    this.end = end;
    this.firstPageAt = start & -BLOCK_BYTES;
    this.lastWholePage = page(Math.min(end, file.size() - BLOCK_BYTES));
    this.checkedPages = new long[(page(end) >>> 6) + 1];
  }

  public Packed column(int number) {
    long coding = header(number, 0);
    long extent = header(number, Long.BYTES);
    return new Packed(
        this,
        body(),
        start + (int) extent,
        (int) (extent >>> 32),
        (int) coding & 0xff,
        coding >> 8);
  }

  /** The number in a column that has only one. It lies in the column's header. */
  long constant(int column) {
    return header(column, 0) >> 8;
  }

  /** Where in the {@link #body} a column's data starts. Its reader must {@link #check} it. */
  long dataStart(int column) {
    return start + (int) header(column, Long.BYTES);
  }

  private long header(int column, int at) {
    long place = start + (long) COLUMN_HEADER_BYTES * column + at;
    check(place, place + Long.BYTES - 1);
    return body().get(LONG, place);
  }

  MemorySegment body() {
    return file.unchecked();
  }

  void fetchHeaders(int columns, Prefetch prefetch) {
    fetch(start, start + (long) COLUMN_HEADER_BYTES * columns - 1, prefetch);
  }

  StoredFile file() {
    return file;
  }

  MemorySegment bytes() {
    return file.read(start, end - start);
  }

  /** Like the next, takes the file's bytes from one to another, both included. */
  void check(long first, long last) {
    int page = page(first);
    check(page);
    while (page < page(last)) {
      check(++page);
    }
  }

  void fetch(long first, long last, Prefetch prefetch) {
    for (int page = page(first); page <= Math.min(page(last), lastWholePage); page++) {
      if (!Bits.get(checkedPages, page)) {
        prefetch.add(this, page);
      }
    }
  }

  void check(int page) {
    if (!Bits.get(checkedPages, page)) {
      file.check(pageAt(page), 1);
      passed(page);
    }
  }

  void passed(int page) {
    checkedPages[page >>> 6] |= 1L << page;
  }

  private int page(long place) {
    return (int) ((place - firstPageAt) >> PAGE_SHIFT);
  }

  long pageAt(int page) {
    return firstPageAt + ((long) page << PAGE_SHIFT);
  }
}
