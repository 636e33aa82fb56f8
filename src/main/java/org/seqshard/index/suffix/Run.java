package org.seqshard.index.suffix;

import static org.seqshard.index.store.FileFormat.BYTE;
import static org.seqshard.index.suffix.RunLayout.BLOCK_ENTRIES;
import static org.seqshard.index.suffix.RunLayout.BLOCK_LINES;
import static org.seqshard.index.suffix.RunLayout.LINE_ENTRIES;

import java.lang.foreign.MemorySegment;
import org.seqshard.index.spill.Bisect;
import org.seqshard.index.store.StoredFile;

/** Where the parts of a file of sorted entries are. For one request, on one thread. */
final class Run {
  private static final int RIGHT_SIEVES = 0;
  private static final int LEFT_SIEVES = 1;
  private static final int RESTS = 2;

  private final StoredFile file;
  private final MemorySegment body;
  private final RunLayout layout;
  private final Lines table;
  private final long blocksAt;
  private final long blockBytes;
  private final long tableAt;
  private final int lines;

  /** Keeps the compiler from dropping the touches. */
  @SuppressWarnings("unused")
  private int touched;

  Run(StoredFile file) {
    this(file, RunLayout.read(file));
  }

  Run(StoredFile file, RunLayout layout) {
    this.file = file;
    this.body = file.unchecked();
    this.layout = layout;
    this.table = new Lines(file);
    this.blocksAt = RunLayout.HEADER_BYTES + Lines.bytesFor(layout.families());
    this.blockBytes =
        RESTS * BLOCK_LINES * Lines.BYTES
            + Lines.bytesFor((long) BLOCK_ENTRIES / Integer.SIZE * layout.restBits());
    this.tableAt = file.size() - Lines.bytesFor(layout.buckets() + 1);
    this.lines = Math.ceilDiv(layout.entries(), LINE_ENTRIES);
  }

  RunLayout layout() {
    return layout;
  }

  int entries() {
    return layout.entries();
  }

  /** A new reader of the file. */
  Lines lines() {
    return new Lines(file);
  }

  int firstRow(int bucket) {
    return table.get(tableAt, bucket);
  }

  /** The bucket of a row, which is one of those from first up to end. */
  int bucketOf(int row, int first, int end) {
    return (int) Bisect.first(first + 1, end, bucket -> firstRow((int) bucket) > row) - 1;
  }

  /** Where the line with a bucket's first row is. */
  long bucketAt(int bucket) {
    return Lines.lineAt(tableAt, bucket);
  }

  /** Where one side's sieves are for the entries of a line. */
  long sievesAt(int line, boolean ofLeft) {
    return columnAt(line, ofLeft ? LEFT_SIEVES : RIGHT_SIEVES)
        + (line & (BLOCK_LINES - 1L)) * Lines.BYTES;
  }

  /** Where the rests of a line's block start. */
  long restsAt(int line) {
    return columnAt(line, RESTS);
  }

  /** Where the line is in which a row's rest starts. */
  long restAt(int row) {
    int bit = row % BLOCK_ENTRIES * layout.restBits();
    return Lines.lineAt(restsAt(row / LINE_ENTRIES), bit / Integer.SIZE);
  }

  private long columnAt(int line, int column) {
    long columnBytes = (long) Math.min(BLOCK_LINES, lines - (line & -BLOCK_LINES)) * Lines.BYTES;
    return blocksAt + Integer.divideUnsigned(line, BLOCK_LINES) * blockBytes + column * columnBytes;
  }

  long restBytes() {
    return tableAt - blocksAt - (long) RESTS * lines * Lines.BYTES;
  }

  /** Brings all but the rests into the system's cache. */
  long loadSieves() {
    long missing = file.load(0, blocksAt);
    for (int line = 0; line < lines; line += BLOCK_LINES) {
      missing += file.load(sievesAt(line, false), restsAt(line));
    }
    return missing + file.load(tableAt, file.size());
  }

  long loadRests() {
    long missing = 0;
    for (int line = 0; line < lines; line += BLOCK_LINES) {
      missing += file.load(restsAt(line), Math.min(tableAt, sievesAt(line, false) + blockBytes));
    }
    return missing;
  }

  /** Loads some lines into the cache, all at once. */
  void touch(long[] places, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += body.get(BYTE, places[i]);
    }
    touched = sum;
  }
}
