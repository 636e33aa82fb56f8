package org.seqshard.query.join;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.carrotsearch.hppc.LongStack;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.filter.Row;
import org.seqshard.index.spill.Bisect;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.RecordSorter;
import org.seqshard.index.spill.Spill;

/**
 * A side's rows on disk, sorted by contig and start, with one search under way at a time.
 *
 * <p>As in SuperIntervals, each entry links to the nearest earlier one that ends later. A search
 * walks back from the last start that could fit and follows the link from each entry that ends too
 * early, so one very long row costs one step. Unlike an interval tree, this is built in a single
 * pass.
 *
 * <p>Contigs are told apart by a hash, because a cohort may have more names than fit in the heap.
 * Every row found is checked against the name itself.
 */
final class LocusIndex implements AutoCloseable {
  // An entry's cells.
  private static final int START = 0;
  private static final int END = 1;
  private static final int LINK = 2;
  private static final int ROW_AT = 3;
  private static final int CELLS = 4;
  private static final long NONE = -1;

  /** What a {@link RecordSorter} holds at most, and for each record beside its bytes. */
  private static final int SORTER_BYTES = 16 << 20;

  private static final int RECORD_BYTES = 24;

  /** What the files' buffers keep at most. */
  private static final int BUFFER_BYTES = 3 << 19;

  private final MemoryBudget.Lease memory = MemoryBudget.OF_HEAP.new Lease("A join");

  /** Each contig's hash and first entry. */
  private final Spill contigFile;

  private final Spill entryFile;
  private final Spill rowFile;
  private final KeptRow found;
  private MemorySegment contigs = MemorySegment.NULL;
  private MemorySegment entries = MemorySegment.NULL;
  private MemorySegment rows = MemorySegment.NULL;
  private long size;

  // The entries of the contig last sought, and the search's next entry.
  private int sample = -1;
  private String chrom = "";
  private long first;
  private long limit;
  private long next = NONE;

  private LocusIndex(Side side, JoinWorkspace workspace) {
    this.contigFile = new Spill(workspace.scratch());
    this.entryFile = new Spill(workspace.scratch());
    this.rowFile = new Spill(workspace.scratch());
    this.found = new KeptRow(side);
  }

  /** Fetches all of the side's rows, and shows each to the observer. */
  static LocusIndex load(Side side, JoinWorkspace workspace, Consumer<Row> observer) {
    var index = new LocusIndex(side, workspace);
    try (var sorter = new RecordSorter(workspace.scratch());
        var row = new FetchedRows(side, workspace)) {
      var bytes = new ByteWriter();
      long paidBytes = 0;
      for (long count = 0; row.next(); count++) {
        if (count == workspace.maxRows()) {
          throw tooManyRows(count);
        }
        observer.accept(row);
        MemorySegment record = index.found.encode(row, bytes.clear()).segment();
        if (paidBytes < SORTER_BYTES) {
          long more = 2 * (RECORD_BYTES + record.byteSize());
          index.memory.take(more);
          paidBytes += more;
        }
        sorter.add(contigHash(row), row.start, record);
      }
      index.write(sorter.sorted(), workspace);
      index.memory.give(Math.max(0, paidBytes - BUFFER_BYTES));
      return index;
    } catch (RuntimeException e) {
      index.close();
      throw e;
    }
  }

  private static SeqshardException tooManyRows(long limit) {
    return new SeqshardException(
        ErrorCode.TOO_LARGE,
        "The query brings more than %,d rows together on one node. Select fewer samples or rows."
            .formatted(limit));
  }

  private static long contigHash(Row row) {
    return (long) row.sample << Integer.SIZE | Integer.toUnsignedLong(row.chrom.hashCode());
  }

  private void write(RecordSorter.Cursor sorted, JoinWorkspace workspace) {
    // The entries that a later one may still link to, as pairs of place and end.
    var open = new LongStack();
    long[] entry = new long[CELLS];
    long[] contig = {NONE, 0};
    for (; sorted.next(); size++) {
      workspace.cancellation().check();
      if (contig[0] != sorted.major()) {
        contig = new long[] {sorted.major(), size};
        contigFile.write(MemorySegment.ofArray(contig));
        open.elementsCount = 0;
      }
      long end = KeptRow.end(sorted.payload());
      while (!open.isEmpty() && open.peek() <= end) {
        open.discard(2);
      }
      entry[START] = sorted.minor();
      entry[END] = end;
      entry[LINK] = open.isEmpty() ? NONE : open.get(open.size() - 2);
      entry[ROW_AT] = rowFile.size();
      entryFile.write(MemorySegment.ofArray(entry));
      rowFile.write(sorted.payload());
      open.push(size, end);
    }
    contigFile.write(MemorySegment.ofArray(new long[] {Long.MAX_VALUE, size}));
    contigs = contigFile.read();
    entries = entryFile.read();
    rows = rowFile.read();
  }

  /** Starts a search of the row's contig. The window must stay as it is until the search ends. */
  void find(Row a, FitWindow window) {
    next = lastStartingBy(a, window.maxStart());
  }

  /** The search's next row that fits, by falling start; null at the end. */
  @Nullable Row next(FitWindow window) {
    while (next >= first && cell(next, START) >= window.minStart()) {
      long entry = next;
      if (cell(entry, END) < window.minEnd()) {
        next = cell(entry, LINK);
        continue;
      }
      next--;
      found.decode(cell(entry, START), new ByteReader(rows, cell(entry, ROW_AT)));
      if (window.fits(found.start, found.end, found.strand.code()) && found.chrom.equals(chrom)) {
        return found;
      }
    }
    return null;
  }

  /** No row of the contig, on any strand, has a smaller gap to a. {@code FAR} if it has none. */
  long leastGap(Row a) {
    long before = lastStartingBy(a, a.end);
    long gap = before + 1 < limit ? cell(before + 1, START) - a.end : FitWindow.FAR;
    for (long entry = before; entry >= first && gap > 0; entry = cell(entry, LINK)) {
      gap = Math.min(gap, Math.max(0, a.start - cell(entry, END)));
    }
    return gap;
  }

  private long lastStartingBy(Row a, long position) {
    if (a.sample != sample || !a.chrom.equals(chrom)) {
      sample = a.sample;
      chrom = a.chrom;
      long hash = contigHash(a);
      long contig =
          Bisect.first(0, contigs.byteSize() / Long.BYTES / 2, i -> contigCell(2 * i) >= hash);
      first = contigCell(2 * contig + 1);
      limit = contigCell(2 * contig) == hash ? contigCell(2 * contig + 3) : first;
    }
    return Bisect.first(first, limit, entry -> cell(entry, START) > position) - 1;
  }

  private long contigCell(long index) {
    return contigs.getAtIndex(JAVA_LONG_UNALIGNED, index);
  }

  private long cell(long entry, int cell) {
    return entries.getAtIndex(JAVA_LONG_UNALIGNED, entry * CELLS + cell);
  }

  @Override
  public void close() {
    try (memory;
        contigFile;
        entryFile) {
      rowFile.close();
    }
  }
}
