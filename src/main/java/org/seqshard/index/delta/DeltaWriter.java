package org.seqshard.index.delta;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.seqshard.index.dna.Bases.WINDOW;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.spill.ByteWriter;

/**
 * Writes a delta: a list of steps, each of which copies from the template at a cursor that starts
 * at 0, adds literal bases, and moves the cursor. In the terms of {@link ByteWriter}:
 *
 * <pre>
 * number  8 times the bases copied, plus a base that replaces the template's next, or plus 4 and
 * number  the literal bases
 * signed  the cursor's jump
 * longs   their whole words
 * number  the rest of them, if any
 * </pre>
 */
public final class DeltaWriter {
  static final int KIND_BITS = 3;
  static final int GENERAL = 4;
  static final int MOST_LITERALS = 1 << 13;

  private final ByteWriter out;
  private final ByteBuffer words = ByteBuffer.allocate(MOST_LITERALS / 4).order(LITTLE_ENDIAN);
  private long cursor;
  private long copied;
  private int literals;
  private long lastWord;

  public DeltaWriter(ByteWriter out) {
    this.out = out;
  }

  void copy(long from, long count) {
    if (from != cursor || literals > 0) {
      endStep(from - cursor);
    }
    copied += count;
    cursor = from + count;
  }

  /** Adds bases {@code from} to {@code to - 1} of a text that is packed as in {@link Bases}. */
  public void literals(long[] text, int from, int to) {
    for (int at = from; at < to; at += WINDOW) {
      literals(Bases.window(text, at), Math.min(WINDOW, to - at));
    }
  }

  /** Adds the first 1 to 32 bases of a word. */
  public void literals(long window, int count) {
    if (literals + count > MOST_LITERALS) {
      endStep(0);
    }
    long bases = window & (-1L << (2 * (WINDOW - count)));
    int filled = literals & 31;
    lastWord |= bases >>> (2 * filled);
    if (filled + count >= WINDOW) {
      words.putLong(lastWord);
      lastWord = bases << 1 << (Long.SIZE - 1 - 2 * filled);
    }
    literals += count;
  }

  /** Ends the delta. What is added next starts another. */
  public void finish() {
    if (copied > 0 || literals > 0) {
      endStep(0);
    }
    cursor = 0;
  }

  private void endStep(long jump) {
    if (literals == 1 && jump == 1) {
      out.number(copied << KIND_BITS | lastWord >>> (Long.SIZE - 2));
    } else {
      out.number(copied << KIND_BITS | GENERAL).number(literals);
      out.signed(jump);
      if (literals >= WINDOW) {
        out.raw(MemorySegment.ofBuffer(words.flip()));
        words.clear();
      }
      if (literals % WINDOW > 0) {
        out.number(lastWord >>> (2 * (WINDOW - literals % WINDOW)));
      }
    }
    copied = 0;
    literals = 0;
    lastWord = 0;
  }
}
