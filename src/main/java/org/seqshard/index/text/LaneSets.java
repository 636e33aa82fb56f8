package org.seqshard.index.text;

import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import org.seqshard.index.spill.Bisect;

/**
 * Reads the sets of a block's lanes that {@link LaneSetWriter} wrote. A set is known by its code.
 * Not thread-safe.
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
  private final LaneBitmap aside = new LaneBitmap();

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

  /** The length of a bitmap of lanes. */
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

  /** Checks a set, and returns its head. A single lane is a list of one. */
  private int head(int code) {
    if (code < lanes) {
      return 1 << FORM_BITS | MEMBERS;
    }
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
    return code < lanes
        ? code
        : (int) body.get(LONG, place(code) + (long) width * (index + 1)) & numberMask;
  }

  /** Makes a bitmap that of a set. */
  public void read(int code, LaneBitmap bitmap) {
    read(code, head(code), bitmap);
  }

  private void read(int code, int head, LaneBitmap bitmap) {
    if (form(head) == MEMBERS) {
      bitmap.clear(words);
    } else {
      bitmap.fill(lanes);
    }
    if (form(head) != BITMAP) {
      flipListed(code, head, bitmap);
      return;
    }
    long at = place(code) + width;
    for (int word = 0; word < words; word++) {
      bitmap.words[word] &= body.get(LONG, at + (long) Long.BYTES * word);
    }
  }

  private void flipListed(int code, int head, LaneBitmap bitmap) {
    int count = listed(head);
    if (count > 0) {
      bitmap.widen(lane(code, 0) >>> 6, (lane(code, count - 1) >>> 6) + 1);
    }
    for (int i = 0; i < count; i++) {
      Bits.flip(bitmap.words, lane(code, i));
    }
  }

  /** Flips a set's lanes in a bitmap. */
  void toggle(int code, LaneBitmap bitmap) {
    int head = head(code);
    if (form(head) == MEMBERS) {
      flipListed(code, head, bitmap);
    } else {
      read(code, head, aside);
      bitmap.xor(aside);
    }
  }

  /** Clears a set's lanes in a bitmap. */
  public void remove(int code, LaneBitmap bitmap) {
    int head = head(code);
    if (form(head) == MEMBERS) {
      for (int i = 0; i < listed(head); i++) {
        Bits.clear(bitmap.words, lane(code, i));
      }
    } else {
      read(code, head, aside);
      bitmap.andNot(aside);
    }
  }

  boolean has(int code, int lane) {
    int head = head(code);
    if (form(head) == BITMAP) {
      return (body.get(LONG, place(code) + width + lane / Byte.SIZE) >>> (lane % Byte.SIZE) & 1)
          != 0;
    }
    int index = firstFrom(code, head, lane);
    return (index < listed(head) && lane(code, index) == lane) == (form(head) == MEMBERS);
  }

  /** The first index in a list whose lane is at least this one. */
  private int firstFrom(int code, int head, int lane) {
    return (int) Bisect.first(0, listed(head), index -> lane(code, (int) index) >= lane);
  }

  /** Lists the lanes of a set that are also in a bitmap, ascending, and returns how many. */
  int list(int code, LaneBitmap among, int[] target) {
    int head = head(code);
    int count = 0;
    if (form(head) == MEMBERS) {
      int i = among.from == 0 ? 0 : firstFrom(code, head, among.from * Long.SIZE);
      for (int lane; i < listed(head) && (lane = lane(code, i)) >>> 6 < among.to; i++) {
        target[count] = lane;
        count += among.has(lane) ? 1 : 0;
      }
      return count;
    }
    read(code, head, aside);
    for (int word = among.from; word < among.to; word++) {
      for (long bits = aside.words[word] & among.words[word]; bits != 0; bits &= bits - 1) {
        target[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return count;
  }
}
