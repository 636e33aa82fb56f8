package org.seqshard.index.text;

/**
 * Where the lanes of a {@link SpanTable} have an offset. Each lane remembers its last shift, so
 * places cost least in ascending order. Not thread-safe.
 */
public final class Positions {
  static final int COLUMNS = 5;

  // What is remembered of a lane: from which rank its shift holds, for how many, and the shift.
  private static final int FIRST_RANK = 0;
  private static final int RANKS = 1;
  private static final int SHIFT = 2;
  private static final int REMEMBERED = 3;

  private final Packed usual;
  private final Packed ranks;
  private final Packed shiftEnds;
  private final Packed shiftRanks;
  private final Packed shifts;
  private final int[] remembered;

  Positions(Part part, int firstColumn) {
    usual = part.column(firstColumn);
    ranks = part.column(firstColumn + 1);
    shiftEnds = part.column(firstColumn + 2);
    shiftRanks = part.column(firstColumn + 3);
    shifts = part.column(firstColumn + 4);
    remembered = new int[REMEMBERED * shiftEnds.size()];
  }

  public void fetchPlace(int event, Prefetch prefetch) {
    usual.fetch(event, prefetch);
    ranks.fetch(event, prefetch);
  }

  public void fetchShifts(Prefetch prefetch) {
    shiftEnds.fetchAll(prefetch);
    shiftRanks.fetchAll(prefetch);
    shifts.fetchAll(prefetch);
  }

  /** The order in which lanes pass through the events' segments. */
  public int rank(int event) {
    return ranks.getInt(event);
  }

  /** The rank and usual position of a start so far into an event's segment, as one number. */
  long place(int event, int intoSegment) {
    return (long) rank(event) << Integer.SIZE
        | Integer.toUnsignedLong(usual.getInt(event) + intoSegment);
  }

  /** Where a carrier has the offset of a {@link SpanTable#place}. */
  public int of(long place, int lane) {
    int rank = (int) (place >>> Integer.SIZE);
    int at = REMEMBERED * lane;
    if (Integer.compareUnsigned(rank - remembered[at + FIRST_RANK], remembered[at + RANKS]) >= 0) {
      findShift(rank, lane);
    }
    return (int) place + remembered[at + SHIFT];
  }

  private void findShift(int rank, int lane) {
    int end = shiftEnds.getInt(lane);
    int shift = shiftRanks.floor(shiftEnds.listStart(lane) + 1, end, rank);
    int nextRank = shift + 1 < end ? shiftRanks.getInt(shift + 1) : Integer.MAX_VALUE;
    int at = REMEMBERED * lane;
    remembered[at + FIRST_RANK] = rank;
    remembered[at + RANKS] = nextRank - rank;
    remembered[at + SHIFT] = shifts.getInt(shift);
  }
}
