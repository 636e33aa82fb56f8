package org.seqshard.index.bins;

import java.lang.foreign.MemorySegment;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.Spill;

/**
 * What two bits a base leave out: case, U for T, and the letters that are no base.
 *
 * <p>Every position of a bin, or of a genome counted across its contigs, has a <i>style</i>. For a
 * base, that is how T would be written there (T, t, U or u); for any other letter it is the letter.
 * A spelling lists the changes from an initial T:
 *
 * <pre>
 * varint  twice the distance from the last change, plus one unless only the case changes
 * byte    the new style, if the varint is odd
 * </pre>
 */
final class Spelling {
  static final int FIRST_STYLE = 'T';
  static final int LOWER_CASE = 0x20;

  private Spelling() {}

  static boolean isBases(int style) {
    int upper = style & ~LOWER_CASE;
    return upper == 'T' || upper == 'U';
  }

  static final class Writer {
    private final Spill out;
    private final ByteWriter change = new ByteWriter();
    private long lastChange;
    private int lastStyle = FIRST_STYLE;

    Writer(Spill out) {
      this.out = out;
    }

    void change(long position, int style) {
      out.write(write(change.clear(), position - lastChange, lastStyle, style).segment());
      lastChange = position;
      lastStyle = style;
    }
  }

  static ByteWriter write(ByteWriter out, long distance, int lastStyle, int style) {
    boolean onlyCase = (style ^ lastStyle) == LOWER_CASE;
    out.number(distance << 1 | (onlyCase ? 0 : 1));
    return onlyCase ? out : out.number(style);
  }

  /** Stands between two changes. After the last, the next position is beyond any genome. */
  static final class Changes {
    private final ByteReader in;

    /** Of the next change's bytes. */
    long offset;

    long position;
    int style;
    long nextPosition;
    int nextStyle;

    Changes(MemorySegment spelling, long offset, long position, int style) {
      this.in = new ByteReader(spelling, offset);
      this.nextPosition = position;
      this.nextStyle = style;
      advance();
    }

    void advance() {
      offset = in.position();
      position = nextPosition;
      style = nextStyle;
      if (in.hasMore()) {
        long code = in.number();
        nextPosition += code >>> 1;
        nextStyle = (code & 1) == 0 ? style ^ LOWER_CASE : in.smallNumber();
      } else {
        nextPosition = Long.MAX_VALUE;
      }
    }
  }

  /** Spells bases from the first position on. */
  static final class Reader {
    private final Changes changes;
    private final byte[] letters = new byte[4];
    private long position;

    Reader(MemorySegment spelling) {
      this.changes = new Changes(spelling, 0, 0, FIRST_STYLE);
      adopt(FIRST_STYLE);
    }

    Reader skipTo(long later) {
      position = later;
      return this;
    }

    byte next(int base) {
      while (position >= changes.nextPosition) {
        changes.advance();
        adopt(changes.style);
      }
      position++;
      return letters[base];
    }

    private void adopt(int style) {
      for (int base = 0; base < 3; base++) {
        letters[base] = (byte) (isBases(style) ? "ACG".charAt(base) | (style & LOWER_CASE) : style);
      }
      letters[3] = (byte) style;
    }
  }
}
