package org.seqshard.index.text;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;

/**
 * What one track's regions mean for the cells of one family's dictionary, taken over every sample
 * that ever had the track. Marks speak only of matches that fit in a window and that a bin owns.
 * Bits only ever turn on, so text that gains a region in a later batch is never skipped.
 *
 * <p>A few samples that lack a region which the others have are listed as outliers. Otherwise one
 * broken gene among thousands would have every hit in that gene tested sample by sample.
 *
 * <p>{@link MarkCells} has the layout. For one request, on one thread.
 */
public final class Marks {
  /** Two pieces never have starts in the same cell, since 31 offsets lie between theirs. */
  public static final int CELL_BASES = Bases.WINDOW;

  /** The offsets that one word of cells covers. */
  public static final int WORD_BASES = Long.SIZE * CELL_BASES;

  static final Marks NONE = new Marks(null, 0);

  private static final int TOUCHED = 0;
  private static final int SHALLOW = 1;
  private static final int OUTLIERS = 2;
  private static final int COLUMNS = 3;

  final @Nullable Part part;

  /** How many builds have written these marks. */
  final int edition;

  private final @Nullable Packed[] columns = new Packed[COLUMNS];

  Marks(@Nullable Part part, int edition) {
    this.part = part;
    this.edition = edition;
  }

  private @Nullable Packed column(int number) {
    if (columns[number] == null && part != null) {
      columns[number] = part.column(number);
    }
    return columns[number];
  }

  private int size(int number) {
    Packed column = column(number);
    return column == null ? 0 : column.size();
  }

  private long word(int number, int offset) {
    Packed column = column(number);
    return column == null ? 0 : column.wordOrZero(offset / WORD_BASES);
  }

  private void fetch(int number, int offset, Prefetch prefetch) {
    Packed column = column(number);
    if (column != null && offset / WORD_BASES < column.size()) {
      column.fetch(offset / WORD_BASES, prefetch);
    }
  }

  public void fetchHeaders(Prefetch prefetch) {
    if (part != null) {
      part.fetchHeaders(COLUMNS, prefetch);
    }
  }

  public void fetchTouched(int offset, Prefetch prefetch) {
    fetch(TOUCHED, offset, prefetch);
  }

  public void fetchShallow(int offset, Prefetch prefetch) {
    fetch(SHALLOW, offset, prefetch);
  }

  public boolean hasOutliers() {
    return size(OUTLIERS) > 0;
  }

  /** The samples that {@link #shallow} does not speak for, as a new bitmap of ids. */
  public long[] outliers() {
    Packed ids = column(OUTLIERS);
    if (ids == null || ids.size() == 0) {
      return new long[0];
    }
    long[] bitmap = new long[Bits.words(ids.getInt(ids.size() - 1) + 1)];
    for (int i = 0; i < ids.size(); i++) {
      Bits.flip(bitmap, ids.getInt(i));
    }
    return bitmap;
  }

  /** No offset from this one on is {@link #touched}. */
  public int touchedEnd() {
    return size(TOUCHED) * WORD_BASES;
  }

  /** No offset from this one on is {@link #shallow}. */
  int shallowEnd() {
    return size(SHALLOW) * WORD_BASES;
  }

  /** False if in no sample the window at this offset overlaps or borders on a region. */
  public boolean touched(int offset) {
    return (touchedCells(offset) >>> (offset / CELL_BASES) & 1) != 0;
  }

  /**
   * False if in every sample with the track, outliers aside, the window at this offset lies inside
   * a region.
   */
  public boolean shallow(int offset) {
    return (shallowCells(offset) >>> (offset / CELL_BASES) & 1) != 0;
  }

  /** {@link #touched} for the 64 cells of the word that has an offset, the first in the low bit. */
  public long touchedCells(int offset) {
    return word(TOUCHED, offset);
  }

  long shallowCells(int offset) {
    return word(SHALLOW, offset);
  }
}
