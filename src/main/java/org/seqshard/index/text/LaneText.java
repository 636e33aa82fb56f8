package org.seqshard.index.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.seqshard.index.dna.Bases;

/**
 * One bin's text, read window by window where it lies in its block. For a few windows that costs
 * far less than to {@link Block#decode} it. Not thread-safe.
 */
public final class LaneText {
  private final Block block;
  private final Dictionary dictionary;
  private final int lane;

  /** Ascending {@link Span}s without lengths; see {@link Positions}. */
  private final long[] spans;

  public LaneText(Block block, Dictionary dictionary, int lane) {
    this.block = block;
    this.dictionary = dictionary;
    this.lane = lane;
    this.spans = block.positions().spanStarts(lane);
  }

  /**
   * Gives the position of each start at an offset, and perhaps some that lie in a gap or past the
   * text's end. Only an insertion makes more than one.
   */
  public void positionsOf(int offset, IntConsumer sink) {
    for (int i = 0; i < spans.length; i++) {
      int position = Span.position(spans[i]) + offset - Span.offset(spans[i]);
      if (offset >= Span.offset(spans[i])
          && (i + 1 == spans.length || position < Span.position(spans[i + 1]))) {
        sink.accept(position);
      }
    }
  }

  /** The forward strand's letters of a stretch of the contig that the bin holds. A gap gives N. */
  public String letters(long start, long end) {
    Lanes lanes = block.lanes();
    boolean flipped = lanes.flipped(lane);
    byte[] letters = new byte[(int) (end - start)];
    Arrays.fill(letters, (byte) 'N');
    long origin = lanes.chromStart(lane, 0, 0);
    int first = (int) (flipped ? origin - end : start - origin);
    int[] gaps = lanes.gaps(lane);
    for (int gap = 0; gap <= gaps.length; gap += 2) {
      int from = Math.max(first, gap == 0 ? 0 : gaps[gap - 1]);
      int to = Math.min(first + letters.length, gap < gaps.length ? gaps[gap] : Integer.MAX_VALUE);
      long window = 0;
      for (int at = from; at < to; at++) {
        window = (at - from) % Bases.WINDOW == 0 ? window(at) : window << 2;
        int base = (int) (window >>> (Long.SIZE - 2));
        letters[flipped ? letters.length - 1 - (at - first) : at - first] =
            (byte) Bases.letter(flipped ? 3 - base : base);
      }
    }
    return new String(letters, US_ASCII);
  }

  /** The 32 bases at a start, of which those past a gap or the text's end mean nothing. */
  public long window(int position) {
    long span = spans[Span.at(spans, position)];
    int offset = Span.offsetAt(span, position);
    long plain = dictionary.window(offset);
    EditTable edits = block.edits();
    for (int i = edits.first(offset); i < edits.size(); i++) {
      long entry = edits.entry(i);
      if (edits.offset(entry) > offset + Edit.CONTEXT) {
        break;
      }
      // The span after an insertion has some of its offsets too.
      if (edits.reach(entry) > offset
          && edits.offset(entry) > Span.offset(span)
          && block.sets().has(edits.carriers(entry), lane)
          && edits.edit(entry).endStart() > offset) {
        return edits.edit(entry).window(offset, plain, dictionary::window);
      }
    }
    return plain;
  }
}
