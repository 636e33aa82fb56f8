package org.seqshard.index.suffix;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.Bound;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/** Merges and slices sorted runs, staged or not, in one streaming pass. */
public final class SuffixRuns {
  /** A typical entry with its share of the bucket table. */
  private static final int ENTRY_BYTES = 11;

  private SuffixRuns() {}

  public static long entries(StoredFile file) {
    return RunLayout.read(file).entries();
  }

  /** About how many entries runs of this total size hold. */
  public static long entriesIn(long bytes) {
    return bytes / ENTRY_BYTES;
  }

  /** About how large runs of this many entries are. */
  public static long bytesFor(long entries) {
    return entries * ENTRY_BYTES;
  }

  /** A SUFFIXES run of the entries from low up to high, or nothing if there are none. */
  public static Optional<FileRef> merge(
      List<StoredFile> files, Bound low, Bound high, FileStore out) {
    return write(files, low, high, FileKind.SUFFIXES, out);
  }

  /** Like {@link #merge}, but makes a STAGED_SUFFIXES file, to send towards a range's builder. */
  public static Optional<FileRef> slice(
      List<StoredFile> files, Bound low, Bound high, FileStore scratch) {
    return write(files, low, high, FileKind.STAGED_SUFFIXES, scratch);
  }

  /** Reads a whole run, to see that its entries are in order and from low up to high. */
  public static boolean ascendsWithin(StoredFile file, Bound low, Bound high) {
    var run = new Run(file);
    var behind = new RunCursor(run, 0, run.entries());
    for (var ahead = new RunCursor(run, 0, run.entries()); ahead.advance(); behind.advance()) {
      // A variant can repeat an entry of the text that it replaces.
      if (ahead.precedes(behind)) {
        return false;
      }
    }
    var rows = new RunRows(run);
    return rows.rank(low) == 0 && rows.rank(high) == run.entries();
  }

  private record Slice(Run run, RunRows rows, int firstRow, int endRow) {}

  private static Optional<FileRef> write(
      List<StoredFile> files, Bound low, Bound high, FileKind kind, FileStore store) {
    List<Slice> slices = new ArrayList<>();
    for (StoredFile file : files) {
      var run = new Run(file);
      var rows = new RunRows(run);
      var slice = new Slice(run, rows, rows.rank(low), rows.rank(high));
      if (slice.firstRow < slice.endRow) {
        slices.add(slice);
      }
    }
    if (slices.isEmpty()) {
      return Optional.empty();
    }
    var keys = new BitSet();
    slices.forEach(slice -> slice.rows.addFamilies(slice.firstRow, slice.endRow, keys));
    var families = new FamilyNumbers(keys);
    try (var out = store.create(kind)) {
      var writer = new RunWriter(layoutFor(slices, families), families, out);
      var heap =
          new CursorHeap(
              slices.stream().map(s -> new RunCursor(s.run, s.firstRow, s.endRow)).toList());
      for (; !heap.isEmpty(); heap.advance()) {
        writer.add(heap.least().high, heap.least().low);
      }
      return Optional.of(writer.finish());
    }
  }

  private static RunLayout layoutFor(List<Slice> slices, FamilyNumbers families) {
    int maxOffset = 0;
    long entries = 0;
    long firstKey = Long.MAX_VALUE;
    long lastKey = 0;
    for (Slice slice : slices) {
      maxOffset = Math.max(maxOffset, slice.run.layout().maxOffset());
      entries += slice.endRow - slice.firstRow;
      firstKey = Math.min(firstKey, slice.rows.bound(slice.firstRow).getKey());
      lastKey = Math.max(lastKey, slice.rows.bound(slice.endRow - 1).getKey());
    }
    int stride = slices.getFirst().run.layout().stride();
    return RunLayout.choose(stride, families.count(), maxOffset, entries, firstKey, lastKey);
  }
}
