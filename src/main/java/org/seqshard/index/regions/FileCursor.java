package org.seqshard.index.regions;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Candidate;

/** The lists that a merge takes from one file. */
final class FileCursor implements ListCursor {
  private final RegionFile file;
  private final Retained retained;
  private final long high;
  private final RegionList list = new RegionList();
  private final Queue<BlockEntry> entries = new ArrayDeque<>();
  private int nextFamily;
  private @Nullable Block opened;
  private int nextList;
  private int nextRegion;

  FileCursor(RegionFile file, long low, long high, Retained retained) {
    this.file = file;
    this.retained = retained;
    this.high = Math.min(high, Candidate.KEYS);
    this.nextFamily = file.nextFamily(low);
  }

  @Override
  public @Nullable ListHead nextList() {
    for (BlockEntry entry = entry(); entry != null; entry = entry()) {
      if (opened == null) {
        opened = new Block(entry);
        nextList = 0;
      }
      while (nextList < opened.lists) {
        list.moveTo(opened, nextList++);
        if (retained.test(entry.track(), list.sample(), list.generation())) {
          nextRegion = 0;
          return list.head(entry);
        }
      }
      opened = null;
      entries.remove();
    }
    return null;
  }

  private @Nullable BlockEntry entry() {
    if (entries.isEmpty() && nextFamily < high) {
      entries.addAll(file.entriesOf(nextFamily));
      nextFamily = file.nextFamily(nextFamily + 1L);
    }
    return entries.peek();
  }

  @Override
  public StoredRegion nextRegion() {
    return list.stored(nextRegion++);
  }
}
