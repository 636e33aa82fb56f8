package org.seqshard.index.suffix;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.seqshard.index.dna.Candidate;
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

  /** The bytes that a seek reads only for entries that have passed their sieves. */
  public static long restBytes(StoredFile run) {
    return new Run(run).restBytes();
  }

  /** Brings those into the system's cache, as {@link StoredFile#load} does. */
  public static long loadRests(StoredFile run) {
    return new Run(run).loadRests();
  }

  /** The same for all the others. */
  public static long loadSieves(StoredFile run) {
    return new Run(run).loadSieves();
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
    return write(slices(files, low, high), 0, Candidate.KEYS, FileKind.SUFFIXES, out);
  }

  /** Like {@link #merge}, but makes a STAGED_SUFFIXES file, to send towards a range's builder. */
  public static Optional<FileRef> slice(
      List<StoredFile> files, Bound low, Bound high, FileStore scratch) {
    return write(slices(files, low, high), 0, Candidate.KEYS, FileKind.STAGED_SUFFIXES, scratch);
  }

  /** A run of the files' own kind, of the entries that point to families from low up to high. */
  public static Optional<FileRef> mergeFamilies(
      List<StoredFile> files, int lowKey, int highKey, FileStore out) {
    List<Slice> whole = slices(files, SuffixCuts.START, SuffixCuts.END);
    return whole.isEmpty()
        ? Optional.empty()
        : write(whole, lowKey, highKey, files.getFirst().ref().getKind(), out);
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

  private record Slice(Run run, RunRows rows, int firstRow, int endRow) {
    RunCursor cursor() {
      return new RunCursor(run, firstRow, endRow);
    }
  }

  private static List<Slice> slices(List<StoredFile> files, Bound low, Bound high) {
    List<Slice> slices = new ArrayList<>();
    for (StoredFile file : files) {
      var run = new Run(file);
      var rows = new RunRows(run);
      var slice = new Slice(run, rows, rows.rank(low), rows.rank(high));
      if (slice.firstRow < slice.endRow) {
        slices.add(slice);
      }
    }
    return slices;
  }

  private static Optional<FileRef> write(
      List<Slice> slices, int lowKey, int highKey, FileKind kind, FileStore store) {
    var keys = new BitSet();
    slices.forEach(slice -> slice.rows.addFamilies(slice.firstRow, slice.endRow, keys));
    int allFamilies = keys.cardinality();
    keys.clear(0, lowKey);
    keys.clear(highKey, Candidate.KEYS);
    boolean keepsAll = keys.cardinality() == allFamilies;
    long entries = 0;
    for (Slice slice : slices) {
      entries += keepsAll ? slice.endRow - slice.firstRow : count(slice.cursor(), keys);
    }
    if (entries == 0) {
      return Optional.empty();
    }
    var families = new FamilyNumbers(keys);
    try (var out = store.create(kind)) {
      var writer = new RunWriter(layoutFor(slices, families, entries), families, out);
      var heap = new CursorHeap(slices.stream().map(Slice::cursor).toList());
      for (; !heap.isEmpty(); heap.advance()) {
        if (keepsAll || keys.get(heap.least().family())) {
          writer.add(heap.least().high, heap.least().low);
        }
      }
      return Optional.of(writer.finish());
    }
  }

  private static long count(RunCursor cursor, BitSet families) {
    long count = 0;
    do {
      count += families.get(cursor.family()) ? 1 : 0;
    } while (cursor.advance());
    return count;
  }

  private static RunLayout layoutFor(List<Slice> slices, FamilyNumbers families, long entries) {
    int maxOffset = 0;
    long firstKey = Long.MAX_VALUE;
    long lastKey = 0;
    for (Slice slice : slices) {
      maxOffset = Math.max(maxOffset, slice.run.layout().maxOffset());
      firstKey = Math.min(firstKey, slice.rows.bound(slice.firstRow).getKey());
      lastKey = Math.max(lastKey, slice.rows.bound(slice.endRow - 1).getKey());
    }
    int stride = slices.getFirst().run.layout().stride();
    return RunLayout.choose(stride, families.count(), maxOffset, entries, firstKey, lastKey);
  }
}
