package org.seqshard.index.text;

import com.carrotsearch.hppc.BitSet;
import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/**
 * Writes the spans of a block's lanes as events in dictionary order. An event starts or ends spans
 * at one offset, in as many lanes as do so there, so a variant costs four events however many
 * samples carry it. The offsets up to the next event are the event's segment.
 *
 * <p>Positions are shared too. Each segment has a usual position, and a lane differs from that by a
 * shift that changes only at its insertions and deletions, if segments are taken by rank.
 *
 * <pre>
 * coding       one number, from its low end: the bits of a bucket's width (8 bits), those of an
 *              event below its offset (8), and how many lanes there are
 * buckets      for equal steps of offset, the number of events before it
 * events       offset, a set of lanes, whether that set is whole, and whether a hit in the segment
 *              needs its position checked. A whole set is the lanes that are in a span after the
 *              event; any other is those that change. Where spans both end and start, the ends
 *              come first.
 * sets         bitmaps of lanes; see {@link LaneSets}
 * usual        for each event, its usual position
 * ranks        for each event, its place in the order in which lanes pass through segments
 * shift ends   for each lane, where its part of the next two columns ends
 * shift ranks  the rank from which a shift holds
 * shifts       the lane's position less the usual one
 * </pre>
 */
final class SpanTableWriter {
  private static final int UNSET = Integer.MIN_VALUE;
  private static final int EVENTS_A_BUCKET = 8;
  private static final long STARTS = 1L << 32;

  private final LongArrayList spans = new LongArrayList();
  private final IntArrayList laneOfSpan = new IntArrayList();
  private final IntArrayList laneEnds = new IntArrayList();
  private final BitSet edgeSpans = new BitSet();

  private final IntArrayList offsets = new IntArrayList();
  private int[] firstEvent = new int[0];
  private int[] endEvent = new int[0];

  /** Adds the next span, by position, of the current lane. */
  void add(long span, boolean edge) {
    if (edge) {
      edgeSpans.set(spans.size());
    }
    spans.add(span);
    laneOfSpan.add(laneEnds.size());
  }

  void endLane() {
    laneEnds.add(spans.size());
  }

  void writeTo(PartWriter part) {
    writeEvents(part);
    int[] usual = new int[offsets.size()];
    int[] ranks = ranks(place(usual));
    addAll(part.numbers(), usual);
    addAll(part.numbers(), ranks);
    writeShifts(part, usual, ranks);
  }

  private void writeEvents(PartWriter part) {
    LongArrayList coding = part.numbers();
    LongArrayList buckets = part.numbers();
    LongArrayList events = part.numbers();
    sweep(new LaneSets(laneEnds.size(), part.words()), events);
    for (int span = edgeSpans.nextSetBit(0); span >= 0; span = edgeSpans.nextSetBit(span + 1)) {
      for (int event = firstEvent[span]; event < endEvent[span]; event++) {
        events.buffer[event] |= SpanTable.EDGE;
      }
    }
    long allBits = 0;
    for (int event = 0; event < events.size(); event++) {
      allBits |= events.get(event);
    }
    int offsetShift = Long.SIZE - Long.numberOfLeadingZeros(allBits | SpanTable.WHOLE);
    int end = offsets.isEmpty() ? 0 : offsets.get(offsets.size() - 1);
    long width = 1 + (long) end * EVENTS_A_BUCKET / Math.max(1, offsets.size());
    int bucketShift = Long.SIZE - 1 - Long.numberOfLeadingZeros(width);
    coding.add(laneEnds.size() << 16 | offsetShift << 8 | bucketShift);
    for (int event = 0; event < events.size(); event++) {
      events.buffer[event] |= (long) offsets.get(event) << offsetShift;
      while (buckets.size() <= offsets.get(event) >>> bucketShift) {
        buckets.add(event);
      }
    }
    buckets.add(events.size());
  }

  /** Numbers the events, and gives each its set. */
  private void sweep(LaneSets sets, LongArrayList events) {
    long[] ends = sortedEnds();
    firstEvent = new int[spans.size()];
    endEvent = new int[spans.size()];
    long[] changed = new long[Bits.words(laneEnds.size())];
    long[] inSpan = new long[changed.length];
    int lanesInSpan = 0;
    int sinceWhole = 0;
    for (int i = 0; i < ends.length; ) {
      long place = ends[i] >>> 32;
      boolean starts = (ends[i] & STARTS) != 0;
      boolean wasEmpty = lanesInSpan == 0;
      Arrays.fill(changed, 0);
      for (; i < ends.length && ends[i] >>> 32 == place; i++) {
        int span = (int) ends[i];
        (starts ? firstEvent : endEvent)[span] = offsets.size();
        lanesInSpan += starts ? 1 : -1;
        Bits.flip(changed, laneOfSpan.get(span));
        Bits.flip(inSpan, laneOfSpan.get(span));
      }
      offsets.add((int) (place >>> 1));
      // A whole set for every so many events as it has words costs each event 8 bytes at most.
      boolean whole = wasEmpty || lanesInSpan <= 1 || ++sinceWhole >= inSpan.length;
      sinceWhole = whole ? 0 : sinceWhole;
      long code = sets.code(whole ? inSpan : changed);
      events.add(code << SpanTable.FLAG_BITS | (whole ? SpanTable.WHOLE : 0));
    }
  }

  /** Both ends of every span, as offset, whether it starts there, and its number. */
  private long[] sortedEnds() {
    long[] ends = new long[2 * spans.size()];
    for (int i = 0; i < spans.size(); i++) {
      long offset = Span.offset(spans.get(i));
      ends[2 * i] = offset << 33 | STARTS | i;
      ends[2 * i + 1] = (offset + Span.length(spans.get(i))) << 33 | i;
    }
    Arrays.sort(ends);
    return ends;
  }

  /**
   * The first lane to reach a segment places it: at the shift that the lane had before, and next in
   * order after the lane's previous segment. Returns for each event the one after it, in a list
   * that starts and ends at the last index.
   */
  private int[] place(int[] usual) {
    int head = usual.length;
    int[] next = new int[head + 1];
    Arrays.fill(next, UNSET);
    next[head] = head;
    for (int lane = 0; lane < laneEnds.size(); lane++) {
      int shift = firstShift(lane, usual, next);
      int previous = head;
      for (int span = laneStart(lane); span < laneEnds.get(lane); span++) {
        int diagonal = diagonal(span);
        for (int event = firstEvent[span]; event < endEvent[span]; previous = event++) {
          int position = diagonal + offsets.buffer[event];
          if (next[event] == UNSET) {
            usual[event] = position - shift;
            next[event] = next[previous];
            next[previous] = event;
          } else {
            shift = position - usual[event];
          }
        }
      }
    }
    return next;
  }

  private int firstShift(int lane, int[] usual, int[] next) {
    for (int span = laneStart(lane); span < laneEnds.get(lane); span++) {
      for (int event = firstEvent[span]; event < endEvent[span]; event++) {
        if (next[event] != UNSET) {
          return diagonal(span) + offsets.get(event) - usual[event];
        }
      }
    }
    return 0;
  }

  private static int[] ranks(int[] next) {
    int head = next.length - 1;
    int[] ranks = new int[head];
    for (int event = next[head], rank = 0; event != head; event = next[event]) {
      ranks[event] = rank++;
    }
    return ranks;
  }

  private void writeShifts(PartWriter part, int[] usual, int[] ranks) {
    LongArrayList shiftEnds = part.numbers();
    LongArrayList shiftRanks = part.numbers();
    LongArrayList shifts = part.numbers();
    int[] shiftByRank = new int[usual.length];
    long[] visited = new long[Bits.words(usual.length)];
    for (int lane = 0; lane < laneEnds.size(); lane++) {
      for (int span = laneStart(lane); span < laneEnds.get(lane); span++) {
        int diagonal = diagonal(span);
        for (int event = firstEvent[span]; event < endEvent[span]; event++) {
          shiftByRank[ranks[event]] = diagonal + offsets.buffer[event] - usual[event];
          Bits.flip(visited, ranks[event]);
        }
      }
      int shift = UNSET;
      for (int word = 0; word < visited.length; word++) {
        for (long bits = visited[word]; bits != 0; bits &= bits - 1) {
          int rank = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
          if (shiftByRank[rank] != shift) {
            shift = shiftByRank[rank];
            shiftRanks.add(rank);
            shifts.add(shift);
          }
        }
        visited[word] = 0;
      }
      shiftEnds.add(shifts.size());
    }
  }

  private int laneStart(int lane) {
    return lane == 0 ? 0 : laneEnds.get(lane - 1);
  }

  private int diagonal(int span) {
    return Span.position(spans.get(span)) - Span.offset(spans.get(span));
  }

  private static void addAll(LongArrayList column, int[] values) {
    column.ensureCapacity(values.length);
    for (int value : values) {
      column.add(value);
    }
  }
}
