package org.seqshard.index.bins;

import java.lang.foreign.MemorySegment;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.spill.Spill;

/**
 * What two bits a base leave out: case, U for T, and the letters that are no base.
 *
 * <p>Every position of a genome, counted across its contigs, has a <i>style</i>. For a base, that
 * is how T would be written there (T, t, U or u); for any other letter it is the letter. A spelling
 * lists the changes from an initial T:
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
      boolean onlyCase = (style ^ lastStyle) == LOWER_CASE;
      change.clear().number((position - lastChange) << 1 | (onlyCase ? 0 : 1));
      out.write((onlyCase ? change : change.number(style)).segment());
      lastChange = position;
      lastStyle = style;
    }
  }

  /** Spells a genome's bases from its first position on. */
  static final class Reader {
    private final ByteReader changes;
    private final byte[] letters = new byte[4];
    private long position;
    private long nextChange;
    private int nextStyle = FIRST_STYLE;

    Reader(MemorySegment changes) {
      this.changes = new ByteReader(changes, 0);
    }

    byte next(int base) {
      while (position == nextChange) {
        adopt(nextStyle);
        readChange();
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

    private void readChange() {
      if (!changes.hasMore()) {
        nextChange = Long.MAX_VALUE;
        return;
      }
      long code = changes.number();
      nextChange += code >>> 1;
      nextStyle = (code & 1) == 0 ? nextStyle ^ LOWER_CASE : changes.smallNumber();
    }
  }
}
