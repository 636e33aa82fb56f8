package org.seqshard.index.bins;

import java.lang.foreign.MemorySegment;
import org.seqshard.index.spill.Bisect;
import org.seqshard.index.store.StoredFile;

/** Reads a STAGED_GENOME file, whose layout {@link GenomeStager} gives. Thread-safe. */
public final class StagedGenome {
  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  private final StoredFile file;
  private final long bins;
  private final long tableStart;

  public StagedGenome(StoredFile file) {
    this.file = file;
    this.bins = file.readLong(file.size() - Long.BYTES);
    this.tableStart = file.size() - Long.BYTES - (bins + 1) * ENTRY_BYTES;
  }

  /** The {@link BinRecords} with keys from {@code low} to {@code high - 1}, in order of key. */
  public MemorySegment slice(int low, int high) {
    long from = offset(firstFrom(low));
    return file.read(from, offset(firstFrom(high)) - from);
  }

  /** What {@link Directory#read} takes. */
  public MemorySegment directory() {
    return file.read(offset(bins), tableStart - offset(bins));
  }

  private long firstFrom(int key) {
    return Bisect.first(0, bins, entry -> file.readLong(tableStart + entry * ENTRY_BYTES) >= key);
  }

  private long offset(long entry) {
    return file.readLong(tableStart + entry * ENTRY_BYTES + Long.BYTES);
  }
}
