package org.seqshard.index.text;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.seqshard.index.store.BitPacking;

/**
 * Writes stretches of offsets, each of one lane, as events in dictionary order. The offsets up to
 * the next event are an event's segment.
 *
 * <pre>
 * coding  one number: the bits of an event below its offset
 * events  offset, the code of a set of lanes, whether that set is whole, and whether the segment is
 *         flagged. A whole set is the segment's lanes; any other is those that come or go.
 * </pre>
 */
final class CoverWriter {
  /** In place of a lane, for the stretches that are flagged. */
  private static final int FLAG = Block.MAX_LANES;

  /** What it costs a reader to apply an event, beyond its set, in bytes of a whole set. */
  private static final int EVENT_BYTES = 8;

  private static final long STARTS = 1L << 31;

  /** Both ends of every stretch: its offset, whether it starts there, and its lane. */
  private final LongArrayList ends = new LongArrayList();

  /** A lane's stretches may overlap. */
  void add(int lane, int from, int to) {
    ends.add((long) from << Integer.SIZE | STARTS | lane, (long) to << Integer.SIZE | lane);
  }

  void flag(int from, int to) {
    add(FLAG, from, to);
  }

  void write(int lanes, LaneSetWriter sets, PartWriter part) {
    LongArrayList coding = part.numbers();
    LongArrayList events = part.numbers();
    Arrays.sort(ends.buffer, 0, ends.size());
    var offsets = new IntArrayList();
    var changed = new IntArrayList();
    int[] depth = new int[lanes];
    long[] inside = new long[Bits.words(lanes)];
    int members = 0;
    int flagDepth = 0;
    int sinceWhole = 0;
    long allBits = Cover.WHOLE;
    for (int first = 0, next; first < ends.size(); first = next) {
      int offset = offset(first);
      boolean wasFlagged = flagDepth > 0;
      for (next = first; next < ends.size() && offset(next) == offset; next++) {
        int step = (ends.buffer[next] & STARTS) != 0 ? 1 : -1;
        if (lane(next) == FLAG) {
          flagDepth += step;
        } else {
          depth[lane(next)] += step;
        }
      }
      changed.elementsCount = 0;
      for (int i = first; i < next; i++) {
        int lane = lane(i);
        if (lane != FLAG && Bits.get(inside, lane) != (depth[lane] > 0)) {
          Bits.flip(inside, lane);
          members += depth[lane] > 0 ? 1 : -1;
          changed.add(lane);
        }
      }
      if (changed.isEmpty() && wasFlagged == (flagDepth > 0)) {
        continue;
      }
      Arrays.sort(changed.buffer, 0, changed.size());
      sinceWhole += EVENT_BYTES + sets.bytes(changed.size());
      boolean whole = sinceWhole >= sets.bytes(members);
      long code = whole ? sets.code(inside, members) : sets.code(changed.buffer, 0, changed.size());
      long event =
          code << Cover.FLAG_BITS | (whole ? Cover.WHOLE : 0) | (flagDepth > 0 ? Cover.FLAGGED : 0);
      sinceWhole = whole ? 0 : sinceWhole;
      allBits |= event;
      events.add(event);
      offsets.add(offset);
    }
    int offsetShift = BitPacking.bitsFor(allBits);
    coding.add(offsetShift);
    for (int event = 0; event < events.size(); event++) {
      events.buffer[event] |= (long) offsets.get(event) << offsetShift;
    }
  }

  private int offset(int end) {
    return (int) (ends.buffer[end] >>> Integer.SIZE);
  }

  private int lane(int end) {
    return (int) (ends.buffer[end] & ~STARTS);
  }
}
