package org.seqshard.index.marks;

import com.carrotsearch.hppc.IntArrayList;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.Section;

/**
 * One track's sections in a range. Their cells decide most candidates, so once requests have opened
 * as many blocks as there are, the cells of all families are kept on the heap. Thread-safe.
 */
final class TrackMarks {
  private record Cells(int[] keys, long[][] byFamily) {
    int bytes() {
      return Arrays.stream(byFamily).mapToInt(cells -> 32 + Long.BYTES * cells.length).sum();
    }
  }

  /** Enough for one track of a gigabase. A range's go when it is no longer open. */
  private static final Cache<TrackMarks, Cells> CELLS =
      Caffeine.newBuilder()
          .weakKeys()
          .maximumWeight(16 << 20)
          .weigher((TrackMarks _, Cells cells) -> cells.bytes())
          .executor(Runnable::run)
          .build();

  /** By number. */
  final List<Section> sections;

  private final int blocks;
  private final AtomicInteger opened = new AtomicInteger();

  TrackMarks(List<Section> sections) {
    this.sections = sections;
    this.blocks = sections.stream().mapToInt(Section::blocks).sum();
  }

  /** The marks by family key, for one request and one thread. */
  IntFunction<Marks> reader() {
    List<BlockCursor> cursors = new ArrayList<>(sections.size());
    sections.forEach(section -> cursors.add(new BlockCursor(section)));
    Cells kept = CELLS.getIfPresent(this);
    if (kept == null && opened.get() > blocks) {
      opened.set(0);
      kept = readCells(cursors);
      CELLS.put(this, kept);
    }
    Cells cells = kept;
    return key -> {
      if (cells == null) {
        List<MarkBlock> its = open(cursors, key);
        opened.addAndGet(its.size());
        return new Marks(Marks.cells(its), () -> its);
      }
      int family = Arrays.binarySearch(cells.keys, key);
      return family < 0 ? Marks.NONE : new Marks(cells.byFamily[family], () -> open(cursors, key));
    };
  }

  private static Cells readCells(List<BlockCursor> cursors) {
    var keys = new IntArrayList();
    List<long[]> byFamily = new ArrayList<>();
    for (int key = BlockCursor.nextFamily(cursors, 0);
        key < Candidate.KEYS;
        key = BlockCursor.nextFamily(cursors, key + 1)) {
      keys.add(key);
      byFamily.add(Marks.cells(open(cursors, key)));
    }
    return new Cells(keys.toArray(), byFamily.toArray(long[][]::new));
  }

  static List<MarkBlock> open(List<BlockCursor> cursors, int key) {
    List<MarkBlock> blocks = new ArrayList<>();
    for (BlockCursor cursor : cursors) {
      for (cursor.seek(key); cursor.family() == key; cursor.next()) {
        blocks.add(new MarkBlock(cursor.section, cursor.entry()));
      }
    }
    return blocks;
  }
}
