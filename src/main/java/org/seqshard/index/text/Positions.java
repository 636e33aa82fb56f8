package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/**
 * Where the lanes of a block have an offset. Spans that continue each other are stored as one, and
 * without a length, since each ends at the next, at a gap or with the text.
 *
 * <pre>
 * ends     for each lane, where its part of the next two columns ends
 * offsets  the first offset of each span, ascending
 * shifts   its position less its offset
 * </pre>
 */
public final class Positions {
  static final int COLUMNS = 3;

  private final Packed ends;
  private final Packed offsets;
  private final Packed shifts;

  Positions(Part part, int firstColumn) {
    ends = part.column(firstColumn);
    offsets = part.column(firstColumn + 1);
    shifts = part.column(firstColumn + 2);
  }

  /** A lane's last span that begins at or before an offset; if there is none, its first. */
  public int span(int lane, int offset) {
    return offsets.floor(ends.listStart(lane) + 1, ends.getInt(lane), offset);
  }

  public int spanCount(int lane) {
    return ends.getInt(lane) - ends.listStart(lane);
  }

  /** The first offset of a span. */
  private int offset(int span) {
    return offsets.getInt(span);
  }

  /** Where the lane's next span begins, if it has one. */
  public int nextOffset(int lane, int span) {
    return span + 1 < ends.getInt(lane) ? offset(span + 1) : Integer.MAX_VALUE;
  }

  /** A span's positions less their offsets. */
  public int shift(int span) {
    return shifts.getInt(span);
  }

  /** Whether a span of a lane begins from one offset to another, both included. */
  public boolean beginsWithin(int lane, int first, int last) {
    int from = ends.listStart(lane);
    int span = offsets.floor(from, ends.getInt(lane), last);
    return span >= from && offset(span) >= first;
  }

  /** A lane's spans as ascending {@link Span}s of no length. */
  long[] spanStarts(int lane) {
    int first = ends.listStart(lane);
    long[] starts = new long[ends.getInt(lane) - first];
    for (int i = 0; i < starts.length; i++) {
      int offset = offset(first + i);
      starts[i] = Span.of(offset + shift(first + i), offset, 0);
    }
    Arrays.sort(starts);
    return starts;
  }

  /** Gives lengths to the {@link #spanStarts} of a text that has these gaps and this length. */
  static long[] spans(long[] starts, int[] gaps, int length) {
    var spans = new LongArrayList(starts.length + length / Span.MAX_LENGTH);
    for (int i = 0, gap = 0; i < starts.length; i++) {
      int position = Span.position(starts[i]);
      while (gap < gaps.length && gaps[gap] <= position) {
        gap += 2;
      }
      int end = i + 1 < starts.length ? Span.position(starts[i + 1]) : length;
      end = gap < gaps.length ? Math.min(end, gaps[gap]) : end;
      Span.add(spans, position, Span.offset(starts[i]), end - position);
    }
    return spans.toArray();
  }

  /** Takes the lanes in order. */
  static final class Writer {
    private final LongArrayList ends;
    private final LongArrayList offsets;
    private final LongArrayList shifts;

    Writer(PartWriter part) {
      ends = part.numbers();
      offsets = part.numbers();
      shifts = part.numbers();
    }

    void add(long[] spans) {
      int first = offsets.size();
      for (int i = 0; i < spans.length; i++) {
        if (i == 0 || !Span.continues(spans[i - 1], spans[i])) {
          offsets.add((long) Span.offset(spans[i]) << Integer.SIZE | Span.position(spans[i]));
        }
      }
      Arrays.sort(offsets.buffer, first, offsets.size());
      for (int i = first; i < offsets.size(); i++) {
        int position = (int) offsets.buffer[i];
        offsets.buffer[i] >>>= Integer.SIZE;
        shifts.add(position - offsets.buffer[i]);
      }
      ends.add(offsets.size());
    }
  }
}
