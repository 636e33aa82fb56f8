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
  private static final int FEW_EVENTS = 4;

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

  /** Asks for the events, through which the next two search. */
  public void fetch(Prefetch prefetch) {
    prefetch.keep(events.touchAll());
  }

  /** Asks for the event of an offset, and guesses which it is. */
  public int fetchEvent(int offset, Prefetch prefetch) {
    int guess = events.guessFloor(0, events.size(), last(offset));
    events.fetch(Math.max(0, guess - FEW_EVENTS), Math.min(events.size() - 1, guess + 1), prefetch);
    return guess;
  }

  /** Asks for the sets that a move to an event will read first. */
  public void fetchLanes(int event, Prefetch prefetch) {
    // With few words, a set is not worth the search.
    for (int i = event; i >= Math.max(0, event - FEW_EVENTS) && sets.words() > FEW_WORDS; i--) {
      long entry = events.get(i);
      sets.fetch(code(entry), prefetch);
      if ((entry & WHOLE) != 0) {
        break;
      }
    }
  }

  /** The greatest entry that an event at an offset may have. */
  private long last(int offset) {
    return ((offset + 1L) << offsetShift) - 1;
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
      moveTo(events.floor(offset >= end ? event + 1 : 0, events.size(), last(offset)));
    }
    return this;
  }

  /** The same, after {@link #fetchEvent} has guessed the offset's event. */
  public Cover at(int offset, int guess) {
    if (guess != event && guess >= 0) {
      moveTo(guess);
    }
    return at(offset);
  }

  private void moveTo(int target) {
    int known = target > event ? event : -1;
    int from = lastWhole(target, known);
    if (from > known) {
      sets.read(code(events.get(from)), lanes);
    } else if (from < 0) {
      lanes.clear(sets.words());
    }
    for (int next = from + 1; next <= target; next++) {
      sets.toggle(code(events.get(next)), lanes);
    }
    event = target;
    start = target < 0 ? 0 : offset(target);
    end = target + 1 < events.size() ? offset(target + 1) : Integer.MAX_VALUE;
    flagged = target >= 0 && (events.get(target) & FLAGGED) != 0;
  }

  private int code(long entry) {
    return (int) ((entry & ~(-1L << offsetShift)) >>> FLAG_BITS);
  }

  private int offset(int event) {
    return (int) (events.get(event) >>> offsetShift);
  }

  /** The segment's lanes, which the caller must not change. */
  public LaneBitmap lanes() {
    return lanes;
  }

  /** The segment's first offset. */
  int start() {
    return start;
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
