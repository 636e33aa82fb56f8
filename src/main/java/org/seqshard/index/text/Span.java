package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.seqshard.index.dna.Candidate;

/**
 * Consecutive starts of a bin at consecutive dictionary offsets, packed in a non-negative long that
 * sorts by position.
 */
final class Span {
  private static final int LENGTH_BITS = 14;
  private static final int POSITION_SHIFT = LENGTH_BITS + Candidate.OFFSET_BITS;

  static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;

  /** The longest text, flanks included, that a bin may have. */
  static final int MAX_TEXT = 1 << (Long.SIZE - 1 - POSITION_SHIFT);

  private Span() {}

  static long of(int position, int offset, int length) {
    return (long) position << POSITION_SHIFT | (long) offset << LENGTH_BITS | length;
  }

  static int position(long span) {
    return (int) (span >>> POSITION_SHIFT);
  }

  static int offset(long span) {
    return (int) (span >>> LENGTH_BITS) & ((1 << Candidate.OFFSET_BITS) - 1);
  }

  static int length(long span) {
    return (int) span & MAX_LENGTH;
  }

  /** The position after the last start. */
  static int end(long span) {
    return position(span) + length(span);
  }

  /** The offset of the start at a position. */
  static int offsetAt(long span, int position) {
    return offset(span) + position - position(span);
  }

  /** The last of some ascending spans that begins at or before a position, or -1. */
  static int at(long[] spans, int position) {
    int found = Arrays.binarySearch(spans, of(position + 1, 0, 0));
    return found < 0 ? -found - 2 : found - 1;
  }

  /** Whether the second goes on where the first ends, in the bin and in the dictionary. */
  static boolean continues(long first, long second) {
    return position(second) == end(first) && offset(second) == offset(first) + length(first);
  }

  /** Adds so many starts to a list, in as many spans as they need. */
  static void add(LongArrayList spans, int position, int offset, int starts) {
    for (int done = 0; done < starts; done += MAX_LENGTH) {
      spans.add(of(position + done, offset + done, Math.min(MAX_LENGTH, starts - done)));
    }
  }
}
