package org.seqshard.index.regions;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.spill.RecordSorter;

/** Gathers the {@link Labels} of one sample's track, and gives back their entries key by key. */
final class LabelSorter implements AutoCloseable {
  /** Bounds the heap that a list takes. */
  private static final int MAX_LIST_ENTRIES = 1 << 13;

  private final RecordSorter entries;
  private RecordSorter.@Nullable Cursor sorted;
  private boolean ended;

  LabelSorter(Path scratch) {
    this.entries = new RecordSorter(scratch);
  }

  /** Notes a region, and the bins that have a copy of it. */
  void addRegion(@Nullable String name, List<Bin> bins) {
    if (name != null) {
      long label = Labels.ofName(name);
      bins.forEach(bin -> add(label, bin));
    }
  }

  /** Notes a bin whose list has regions. Call it after the last {@link #addRegion}. */
  void addBin(Bin bin) {
    Labels.ofTiles(bin.chrom(), bin.start(), bin.end()).forEach(label -> add(label, bin));
  }

  private void add(long label, Bin bin) {
    entries.add(Labels.entry(label, bin.key()), 0, MemorySegment.NULL);
  }

  /** Ends the adding. The key of the next list, or {@link Candidate#KEYS} if there is none. */
  int nextKey() {
    long entry = cursor().major();
    return ended ? Candidate.KEYS : Labels.key(Labels.label(entry));
  }

  /** The next list's entries, each once. */
  long[] nextList() {
    var list = new LongArrayList();
    for (int key = nextKey(); nextKey() == key && list.size() < MAX_LIST_ENTRIES; ) {
      long entry = cursor().major();
      if (list.isEmpty() || list.get(list.size() - 1) != entry) {
        list.add(entry);
      }
      ended = !cursor().next();
    }
    return list.toArray();
  }

  private RecordSorter.Cursor cursor() {
    if (sorted == null) {
      sorted = entries.sorted();
      ended = !sorted.next();
    }
    return sorted;
  }

  @Override
  public void close() {
    entries.close();
  }
}
