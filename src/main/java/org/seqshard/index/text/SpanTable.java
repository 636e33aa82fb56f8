package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the table that {@link SpanTableWriter} wrote: which lanes have a start at an offset, and at
 * what position. Each step of a look-up has a {@code fetch} twin that asks for what it will read.
 * Not thread-safe.
 */
public final class SpanTable {
  static final int CARRIER_COLUMNS = 4;
  static final int COLUMNS = CARRIER_COLUMNS + Positions.COLUMNS;
  static final int EDGE = 1;
  static final int WHOLE = 2;
  static final int FLAG_BITS = 2;

  private final Part part;
  private final int firstColumn;
  private final int lanes;
  private final int words;
  private final int bucketShift;
  private final int offsetShift;
  private final Packed buckets;
  private final Packed events;
  private final Packed sets;
  private @Nullable Positions positions;

  SpanTable(Part part, int firstColumn) {
    this.part = part;
    this.firstColumn = firstColumn;
    int coding = part.column(firstColumn).getInt(0);
    bucketShift = coding & 0xff;
    offsetShift = coding >>> 8 & 0xff;
    lanes = coding >>> 16;
    words = Bits.words(lanes);
    buckets = part.column(firstColumn + 1);
    events = part.column(firstColumn + 2);
    sets = part.column(firstColumn + 3);
  }

  /** The length of a bitmap of lanes. */
  public int words() {
    return words;
  }

  /** False for most offsets that are newer than the block. Only the others can be fetched. */
  public boolean reaches(int offset) {
    return offset >>> bucketShift < buckets.size() - 1;
  }

  public void fetchBucket(int offset, Prefetch prefetch) {
    buckets.fetch(offset >>> bucketShift, (offset >>> bucketShift) + 1, prefetch);
  }

  public void fetchEvents(int offset, Prefetch prefetch) {
    int bucket = offset >>> bucketShift;
    events.fetch(Math.max(0, buckets.getInt(bucket) - 1), buckets.getInt(bucket + 1) - 1, prefetch);
  }

  /** The event whose segment has the offset, or -1 if no lane has a start there. */
  public int event(int offset) {
    if (!reaches(offset)) {
      return -1;
    }
    int bucket = offset >>> bucketShift;
    long last = ((offset + 1L) << offsetShift) - 1;
    int event = events.floor(buckets.getInt(bucket), buckets.getInt(bucket + 1), last);
    // The empty set is always stored whole.
    return event < 0 || code(events.get(event)) == 0 ? -1 : event;
  }

  public void fetchCarriers(int event, Prefetch prefetch) {
    long entry;
    do {
      entry = events.get(event--);
      int bitmap = code(entry) - lanes - 1;
      if (bitmap >= 0) {
        sets.fetch(bitmap * words, (bitmap + 1) * words - 1, prefetch);
      }
    } while ((entry & WHOLE) == 0);
  }

  /** Puts the lanes that are in a span after an event in the first {@link #words} of a bitmap. */
  public void carriers(int event, long[] bitmap) {
    Arrays.fill(bitmap, 0, words, 0);
    long entry;
    do {
      entry = events.get(event--);
      toggle(code(entry), bitmap);
    } while ((entry & WHOLE) == 0);
  }

  /**
   * Keeps the lanes that have one span from one offset to another, both included. Spans are cut
   * where they come {@link #nearEdge near an edge}. If it returns false there are none, whatever
   * the bitmap holds.
   */
  public boolean keepSteady(int firstOffset, int lastOffset, long[] bitmap) {
    int first = firstOffset < 0 ? -1 : event(firstOffset);
    int last = event(lastOffset);
    long[] inSpan = new long[words];
    boolean any = first >= 0 && last >= 0;
    for (int event = first; any && event <= last; event++) {
      carriers(event, inSpan);
      long left = 0;
      for (int word = 0; word < words; word++) {
        bitmap[word] &= inSpan[word];
        left |= bitmap[word];
      }
      any = left != 0;
    }
    return any;
  }

  private int code(long entry) {
    return (int) ((entry & ~(-1L << offsetShift)) >>> FLAG_BITS);
  }

  private int offset(int event) {
    return (int) (events.get(event) >>> offsetShift);
  }

  private void toggle(int code, long[] bitmap) {
    if (code > lanes) {
      int at = (code - lanes - 1) * words;
      for (int word = 0; word < words; word++) {
        bitmap[word] ^= sets.word(at + word);
      }
    } else if (code > 0) {
      Bits.flip(bitmap, code - 1);
    }
  }

  /** False if every carrier owns, and has no gap in, any match of up to 32 bases in the segment. */
  public boolean nearEdge(int event) {
    return (events.get(event) & EDGE) != 0;
  }

  /** An offset in an event's segment, as {@link Positions#of} takes it. */
  public long place(int event, int offset) {
    return positions().place(event, offset - offset(event));
  }

  /** Adds each lane's spans, in dictionary order, to its list. Lanes without a list are skipped. */
  void addSpans(@Nullable LongArrayList[] spansByLane) {
    long[] wanted = new long[words];
    for (int lane = 0; lane < lanes; lane++) {
      if (spansByLane[lane] != null) {
        Bits.flip(wanted, lane);
      }
    }
    int[] openedAt = new int[lanes];
    long[] inSpan = new long[words];
    long[] changed = new long[words];
    for (int event = 0; event < events.size(); event++) {
      long entry = events.get(event);
      if ((entry & WHOLE) != 0) {
        System.arraycopy(inSpan, 0, changed, 0, words);
      }
      toggle(code(entry), changed);
      for (int word = 0; word < words; word++) {
        for (long bits = changed[word] & wanted[word]; bits != 0; bits &= bits - 1) {
          int lane = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          LongArrayList spans = spansByLane[lane];
          if (Bits.get(inSpan, lane) && spans != null) {
            int start = offset(openedAt[lane]);
            int position = positions().of(place(openedAt[lane], start), lane);
            spans.add(Span.of(position, start, offset(event) - start));
          }
          openedAt[lane] = event;
        }
        inSpan[word] ^= changed[word];
        changed[word] = 0;
      }
    }
  }

  public Positions positions() {
    if (positions == null) {
      positions = new Positions(part, firstColumn + CARRIER_COLUMNS);
    }
    return positions;
  }
}
