package org.seqshard.index.suffix;

/** Walks some rows of a run, holding the current one as an {@link Entry}. */
final class RunCursor {
  private final Run run;
  private final RunRows rows;
  private final int endRow;
  private int nextRow;
  private int bucket;
  private int bucketEndRow;
  long high;
  long low;

  /** Starts on the first row, which must exist. */
  RunCursor(Run run, int firstRow, int endRow) {
    this.run = run;
    this.rows = new RunRows(run);
    this.nextRow = firstRow;
    this.endRow = endRow;
    this.bucket = run.bucketOf(firstRow, 0, run.layout().buckets());
    this.bucketEndRow = run.firstRow(bucket + 1);
    advance();
  }

  /** Moves to the next row, or returns false if there is none. */
  boolean advance() {
    if (nextRow == endRow) {
      return false;
    }
    while (nextRow >= bucketEndRow) {
      bucketEndRow = run.firstRow(++bucket + 1);
    }
    int place = rows.readAround(nextRow++);
    long pointer = rows.pointer(place);
    high = Entry.high(rows.key(bucket, place), pointer);
    low = Entry.low(pointer, rows.left(place));
    return true;
  }

  int family() {
    return Entry.family(Entry.pointer(high, low));
  }

  boolean precedes(RunCursor other) {
    return Entry.precedes(high, low, other.high, other.low);
  }
}
