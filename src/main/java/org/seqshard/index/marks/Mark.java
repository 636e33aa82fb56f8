package org.seqshard.index.marks;

import org.seqshard.index.dna.Bases;

/**
 * A region as the windows that start from one place of a tile to a last one see it, packed in a
 * long. No window sees further than its own bases, so the region is taken to start within a window
 * of the first place, by its <i>lead</i>, and to end within one of the last, by its <i>tail</i>.
 * Marks sort by form, which is lead, tail and kind, and then by their places.
 */
final class Mark {
  static final int PLACE_BITS = 11;
  static final int FORM_BITS = 14;
  static final int BITS = FORM_BITS + 2 * PLACE_BITS;
  static final int LAST_PLACE = (1 << PLACE_BITS) - 1;

  /** The other kinds are the codes of strands, as the dictionary reads. */
  static final int UNSURE = 3;

  /** Holds for no window. It lists an exception that has no marks. */
  static final long BLANK = of(0, LAST_PLACE, 0);

  /** In place of a mark that holds for none of some places. */
  static final long ABSENT = -1;

  private static final int KIND_BITS = 2;
  private static final int TAIL_BITS = 6;

  private Mark() {}

  static long of(int form, int first, int last) {
    return ((long) form << PLACE_BITS | first) << PLACE_BITS | last;
  }

  /**
   * The region from start to end - 1, for the windows from one place to a last one that touch it.
   */
  static long of(int kind, int start, int end, int from, int to) {
    int first = Math.max(from, start - Bases.WINDOW);
    int last = Math.min(to, end);
    int lead = Math.max(0, start - first);
    int tail = Math.min(Bases.WINDOW, end - last);
    return first > last ? ABSENT : of((lead << TAIL_BITS | tail) << KIND_BITS | kind, first, last);
  }

  /** Says that the windows from one place to a last one must be tested by their positions. */
  static long unsure(int first, int last) {
    return of(UNSURE, first, last + Bases.WINDOW, first, last);
  }

  static int form(long mark) {
    return (int) (mark >>> (2 * PLACE_BITS));
  }

  static int first(long mark) {
    return (int) (mark >>> PLACE_BITS) & LAST_PLACE;
  }

  static int last(long mark) {
    return (int) mark & LAST_PLACE;
  }

  static int kind(long mark) {
    return form(mark) & ((1 << KIND_BITS) - 1);
  }

  static int lead(long mark) {
    return form(mark) >>> (TAIL_BITS + KIND_BITS);
  }

  static int tail(long mark) {
    return form(mark) >>> KIND_BITS & ((1 << TAIL_BITS) - 1);
  }

  private static int start(long mark) {
    return first(mark) + lead(mark);
  }

  private static int end(long mark) {
    return last(mark) + tail(mark);
  }

  static long clip(long mark, int from, int to) {
    return of(
        kind(mark), start(mark), end(mark), Math.max(from, first(mark)), Math.min(to, last(mark)));
  }

  /** Whether the outer mark fits every window that the inner one fits. */
  static boolean covers(long outer, long inner) {
    return kind(outer) == kind(inner)
        && first(outer) <= first(inner)
        && last(outer) >= last(inner)
        && start(outer) <= start(inner)
        && end(outer) >= end(inner);
  }

  /** The one mark that says the same as two neighbours, if there is one. */
  static long join(long a, long b) {
    if (last(a) + 1 != first(b)) {
      return ABSENT;
    }
    long both = of(kind(a), start(a), end(b), first(a), last(b));
    return clip(both, first(a), last(a)) == a && clip(both, first(b), last(b)) == b ? both : ABSENT;
  }

  /** A bit for each cell all of whose windows lie inside the mark. */
  static long deepCells(long mark) {
    int first = Math.ceilDiv(start(mark), Marks.CELL_BASES) * Marks.CELL_BASES;
    int end = Math.floorDiv(end(mark) - Bases.WINDOW + 1, Marks.CELL_BASES) * Marks.CELL_BASES;
    return cells(first, end - 1);
  }

  /** A bit for each cell that has a place from the first to the last. */
  static long cells(int first, int last) {
    return first > last
        ? 0
        : -1L << (first / Marks.CELL_BASES) & -1L >>> ~(last / Marks.CELL_BASES);
  }
}
