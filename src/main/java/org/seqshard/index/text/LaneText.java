package org.seqshard.index.text;

import java.util.function.IntConsumer;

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
        return edits.edit(entry).window(offset, plain, dictionary);
      }
    }
    return plain;
  }
}
