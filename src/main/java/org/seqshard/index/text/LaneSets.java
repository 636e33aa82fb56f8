package org.seqshard.index.text;

import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Reads the sets of a block's lanes that {@link LaneSetWriter} wrote. A set is known by its code.
 * Bitmaps of lanes have at least {@link #words} words. Not thread-safe.
 */
public final class LaneSets {
  // How a stored set lists its lanes.
  static final int MEMBERS = 0;
  static final int OTHERS = 1;
  static final int BITMAP = 2;
  static final int FORM_BITS = 2;

  private final Part part;
  private final MemorySegment body;
  private final long start;
  private final int lanes;
  private final int words;
  private final int width;
  private final int numberMask;
  private long[] scratch = {};

  LaneSets(Part part, int column, int lanes) {
    this.part = part;
    this.body = part.body();
    this.start = part.dataStart(column);
    this.lanes = lanes;
    this.words = Bits.words(lanes);
    this.width = width(lanes);
    this.numberMask = (1 << (Byte.SIZE * width)) - 1;
  }

  /** The bytes of a lane's number, and of a set's head. */
  static int width(int lanes) {
    return lanes <= 1 << Byte.SIZE ? 1 : 2;
  }

  public int words() {
    return words;
  }

  /** Asks for the start of a set. */
  public void fetch(int code, Prefetch prefetch) {
    if (code >= lanes) {
      part.fetch(place(code), place(code), prefetch);
    }
  }

  /** One to eight bytes that were written at a code, the first lowest. Those above mean nothing. */
  long bytes(int code, int count) {
    part.check(place(code), place(code) + count - 1);
    return body.get(LONG, place(code));
  }

  private long place(int code) {
    return start + code - lanes;
  }

  /** Checks a stored set, and returns its head. */
  private int head(int code) {
    int head = (int) bytes(code, width) & numberMask;
    int bytes = form(head) == BITMAP ? Math.ceilDiv(lanes, Byte.SIZE) : width * listed(head);
    part.check(place(code), place(code) + width + bytes - 1);
    return head;
  }

  private static int form(int head) {
    return head & (1 << FORM_BITS) - 1;
  }

  private static int listed(int head) {
    return head >>> FORM_BITS;
  }

  private int lane(int code, int index) {
    return (int) body.get(LONG, place(code) + (long) width * (index + 1)) & numberMask;
  }

  /** Fills a bitmap with a set. */
  public void read(int code, long[] bitmap) {
    if (code < lanes) {
      Arrays.fill(bitmap, 0, words, 0);
      Bits.flip(bitmap, code);
    } else {
      read(code, head(code), bitmap);
    }
  }

  private void read(int code, int head, long[] bitmap) {
    if (form(head) == BITMAP) {
      long at = place(code) + width;
      for (int word = 0; word < words; word++) {
        bitmap[word] = body.get(LONG, at + (long) Long.BYTES * word);
      }
    } else {
      Arrays.fill(bitmap, 0, words, form(head) == OTHERS ? -1 : 0);
      for (int i = 0; i < listed(head); i++) {
        Bits.flip(bitmap, lane(code, i));
      }
    }
    bitmap[words - 1] &= -1L >>> -lanes;
  }

  private long[] readAside(int code, int head) {
    if (scratch.length == 0) {
      scratch = new long[words];
    }
    read(code, head, scratch);
    return scratch;
  }

  /** Flips a set's lanes in a bitmap. */
  void toggle(int code, long[] bitmap) {
    if (code < lanes) {
      Bits.flip(bitmap, code);
      return;
    }
    int head = head(code);
    if (form(head) == MEMBERS) {
      for (int i = 0; i < listed(head); i++) {
        Bits.flip(bitmap, lane(code, i));
      }
      return;
    }
    long[] set = readAside(code, head);
    for (int word = 0; word < words; word++) {
      bitmap[word] ^= set[word];
    }
  }

  /** Clears a set's lanes in a bitmap. */
  public void remove(int code, long[] bitmap) {
    if (code < lanes) {
      Bits.clear(bitmap, code);
      return;
    }
    int head = head(code);
    if (form(head) == MEMBERS) {
      for (int i = 0; i < listed(head); i++) {
        Bits.clear(bitmap, lane(code, i));
      }
      return;
    }
    long[] set = readAside(code, head);
    for (int word = 0; word < words; word++) {
      bitmap[word] &= ~set[word];
    }
  }

  /** Lists the lanes of a set that are also in a bitmap, ascending, and returns how many. */
  public int list(int code, long[] among, int[] target) {
    if (code < lanes) {
      target[0] = code;
      return Bits.get(among, code) ? 1 : 0;
    }
    int head = head(code);
    int count = 0;
    if (form(head) == MEMBERS) {
      for (int i = 0; i < listed(head); i++) {
        int lane = lane(code, i);
        target[count] = lane;
        count += (int) (among[lane >>> 6] >>> lane) & 1;
      }
      return count;
    }
    long[] set = readAside(code, head);
    for (int word = 0; word < words; word++) {
      for (long bits = set[word] & among[word]; bits != 0; bits &= bits - 1) {
        target[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }
}
