package org.seqshard.index.text;

/**
 * Reads what {@link CoverWriter} wrote: which lanes of a block follow the dictionary at an offset,
 * their edits aside. It stays at one segment, and moves forward at least cost. Not thread-safe.
 */
public final class Cover {
  static final int COLUMNS = 2;
  static final int FLAGGED = 1;
  static final int WHOLE = 2;
  static final int FLAG_BITS = 2;

  private static final int FEW_WORDS = 4;

  private final LaneSets sets;
  private final int offsetShift;
  private final Packed events;
  private final LaneBitmap lanes = new LaneBitmap();

  // The current segment: its event, its offsets, and whether it is flagged.
  private int event = -1;
  private int start;
  private int end;
  private boolean flagged;

  Cover(Part part, int firstColumn, LaneSets sets) {
    this.sets = sets;
    this.offsetShift = (int) part.constant(firstColumn);
    this.events = part.column(firstColumn + 1);
    lanes.clear(sets.words());
  }

  public void fetch(Prefetch prefetch) {
    events.fetchAll(prefetch);
  }

  /** Asks for what a move to an offset will read first. */
  public void fetchLanes(int offset, Prefetch prefetch) {
    // With few words, a set is not worth the search.
    int whole = sets.words() > FEW_WORDS ? lastWhole(eventAt(offset, 0), -1) : -1;
    if (whole >= 0) {
      sets.fetch(code(whole), prefetch);
    }
  }

  /** The last event at or before an offset, if it is not before this one. */
  private int eventAt(int offset, int first) {
    return events.floor(first, events.size(), ((offset + 1L) << offsetShift) - 1);
  }

  /** The last event up to one whose set is whole, but not one before another. */
  private int lastWhole(int last, int first) {
    int whole = last;
    while (whole > first && (events.get(whole) & WHOLE) == 0) {
      whole--;
    }
    return whole;
  }

  /** Moves to the segment that has an offset. */
  public Cover at(int offset) {
    if (offset < start || offset >= end) {
      moveTo(offset);
    }
    return this;
  }

  private void moveTo(int offset) {
    int known = offset >= end ? event : -1;
    int target = eventAt(offset, known + 1);
    int from = lastWhole(target, known);
    if (from > known) {
      sets.read(code(from), lanes);
    } else if (from < 0) {
      lanes.clear(sets.words());
    }
    for (int next = from + 1; next <= target; next++) {
      sets.toggle(code(next), lanes);
    }
    event = target;
    start = target < 0 ? 0 : offset(target);
    end = target + 1 < events.size() ? offset(target + 1) : Integer.MAX_VALUE;
    flagged = target >= 0 && (events.get(target) & FLAGGED) != 0;
  }

  private int code(int event) {
    return (int) ((events.get(event) & ~(-1L << offsetShift)) >>> FLAG_BITS);
  }

  private int offset(int event) {
    return (int) (events.get(event) >>> offsetShift);
  }

  /** The segment's lanes, which the caller must not change. */
  public LaneBitmap lanes() {
    return lanes;
  }

  /** The offset after the segment's last. */
  public int end() {
    return end;
  }

  /** Of a block's core: whether its edges have any lane here. */
  public boolean flagged() {
    return flagged;
  }
}
