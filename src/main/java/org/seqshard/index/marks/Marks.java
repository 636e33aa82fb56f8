package org.seqshard.index.marks;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.filter.FitWindow;

/** One track's marks in one family, from all of a range's files. For one request and one thread. */
public final class Marks {
  /** The offsets that share a bit of {@link #touchedCells}. */
  public static final int CELL_BASES = Bases.WINDOW;

  /** The offsets of a tile, which one word of cells covers. */
  public static final int WORD_BASES = 1 << Mark.PLACE_BITS;

  /** What usual marks say of a match. */
  public enum Answer {
    NO,
    UNSURE,
    YES
  }

  // A tile's words of cells.
  private static final int TOUCHED = 0;
  private static final int WITH_EXCEPTIONS = 1;
  private static final int DEEP = 2;
  private static final int WORDS = 3;

  static final Marks NONE = new Marks(new long[0], List::of);

  /** The words of each tile, from all blocks together. */
  private final long[] cells;

  private final Supplier<List<MarkBlock>> opener;
  private @Nullable List<MarkBlock> blocks;

  /** The blocks are opened only if the cells leave a question open. */
  Marks(long[] cells, Supplier<List<MarkBlock>> opener) {
    this.cells = cells;
    this.opener = opener;
  }

  static long[] cells(List<MarkBlock> blocks) {
    int tiles = 0;
    for (MarkBlock block : blocks) {
      tiles = Math.max(tiles, block.tiles == 0 ? 0 : block.tile(block.tiles - 1) + 1);
    }
    long[] cells = new long[WORDS * tiles];
    for (MarkBlock block : blocks) {
      for (int index = 0; index < block.tiles; index++) {
        int at = WORDS * block.tile(index);
        long its = block.cells(index);
        cells[at + TOUCHED] |= its;
        if (block.isUsual()) {
          cells[at + DEEP] |= block.deepCells(index);
        } else {
          cells[at + WITH_EXCEPTIONS] |= its;
        }
      }
    }
    return cells;
  }

  private List<MarkBlock> blocks() {
    if (blocks == null) {
      blocks = opener.get();
    }
    return blocks;
  }

  /** No offset from this one on is {@link #touched}. */
  public int touchedEnd() {
    return cells.length / WORDS * WORD_BASES;
  }

  /** False if in no sample the window at this offset overlaps or borders on a region. */
  public boolean touched(int offset) {
    return is(TOUCHED, offset);
  }

  /** {@link #touched} for the 64 cells of the tile that has an offset, the first in the low bit. */
  public long touchedCells(int offset) {
    return word(TOUCHED, offset);
  }

  private long word(int which, int offset) {
    int at = offset / WORD_BASES * WORDS + which;
    return at < cells.length ? cells[at] : 0;
  }

  private boolean is(int which, int offset) {
    return (word(which, offset) >>> (offset / CELL_BASES) & 1) != 0;
  }

  private static boolean hasCell(MarkBlock block, int offset) {
    return (block.cellsOfTile(offset / WORD_BASES) >>> (offset / CELL_BASES) & 1) != 0;
  }

  /**
   * Whether a usual mark fits a match in the window at an offset.
   *
   * @param match aimed in offsets, and with the strand that it has in the dictionary
   */
  public Answer usual(int offset, FitWindow match) {
    if (!touched(offset)) {
      return Answer.NO;
    }
    if (is(DEEP, offset) && match.allowsEveryStrand()) {
      return Answer.YES;
    }
    Answer answer = Answer.NO;
    for (MarkBlock block : blocks()) {
      if (!block.isUsual() || !hasCell(block, offset)) {
        continue;
      }
      for (block.enter(offset / WORD_BASES); block.nextRun(); ) {
        long least = block.least();
        if (mayFit(least, match)
            && block.hasMark(maxFirst(least, offset, match), minLast(least, offset, match))) {
          if (Mark.kind(least) == Mark.UNSURE) {
            return Answer.UNSURE;
          }
          answer = Answer.YES;
        }
      }
    }
    return answer;
  }

  /** False if the {@link #usual} answer at this offset is every sample's. */
  public boolean hasExceptions(int offset) {
    return is(WITH_EXCEPTIONS, offset);
  }

  /**
   * Finds the samples for which the usual answer may not hold, and their own answers.
   *
   * @param listsAll whether those that have no fitting mark are wanted too
   */
  public void findExceptions(int offset, FitWindow match, boolean listsAll, Exceptions found) {
    found.clear();
    for (MarkBlock block : blocks()) {
      if (block.isUsual() || !hasCell(block, offset)) {
        continue;
      }
      boolean mayBeUnsure = false;
      long[] visible = found.visibleIn(block.section);
      for (block.enter(offset / WORD_BASES); block.nextRun(); ) {
        long least = block.least();
        if (mayFit(least, match)) {
          mayBeUnsure |= Mark.kind(least) == Mark.UNSURE;
          block.addSamples(
              maxFirst(least, offset, match),
              minLast(least, offset, match),
              Mark.kind(least) == Mark.UNSURE ? found.anyUnsure : found.anyFitting);
        }
        if (listsAll) {
          block.addSamples(Mark.LAST_PLACE, 0, found.anyListed);
        }
      }
      found.keep(visible, block.firstSample, block.lastSample, listsAll, mayBeUnsure);
    }
  }

  private static boolean mayFit(long mark, FitWindow match) {
    return Mark.kind(mark) == Mark.UNSURE || match.allows(Mark.kind(mark));
  }

  private static int maxFirst(long form, int offset, FitWindow match) {
    return (int) Math.min(offset, match.maxStart() - Mark.lead(form)) - (offset & -WORD_BASES);
  }

  private static int minLast(long form, int offset, FitWindow match) {
    return (int) Math.max(offset, match.minEnd() - Mark.tail(form)) - (offset & -WORD_BASES);
  }

  /** The usual marks are fixed for the offsets below this. */
  int fixedEnd() {
    int end = 0;
    for (MarkBlock block : blocks()) {
      end = Math.max(end, block.isUsual() ? block.fixedEnd() : 0);
    }
    return end;
  }

  MarkList usualMarks(int tile) {
    var marks = new MarkList();
    for (MarkBlock block : blocks()) {
      if (block.isUsual()) {
        block.forEach(tile, entry -> marks.join(MarksWriter.mark(entry)));
      }
    }
    return marks;
  }
}
