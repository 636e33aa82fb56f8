package org.seqshard.index.text;

import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import org.seqshard.index.store.BitPacking;

/**
 * One column of a {@link Part}: numbers of a fixed width in bits, read in place. No method returns
 * a number that the part has not checked.
 */
public final class Packed {
  /** Of a longer stretch, a reader is unlikely to need most, and would pay to have it checked. */
  private static final int MOST_BITS_FETCHED = 4096 * Byte.SIZE;

  private final Part part;
  private final MemorySegment body;
  private final long firstBit;
  private final int size;
  private final int bits;
  private final long mask;
  private final long least;

  /** An entry that starts from the first of these bits to the second is known to be checked. */
  private long lowestChecked;

  private long highestChecked;

  Packed(Part part, MemorySegment body, long start, int size, int bits, long least) {
    this.part = part;
    this.body = body;
    this.firstBit = start * Byte.SIZE;
    this.size = size;
    this.bits = bits;
    this.mask = BitPacking.mask(bits);
    this.least = least;
    this.highestChecked = bits == 0 ? Long.MAX_VALUE : -1;
  }

  public int size() {
    return size;
  }

  /** Whether the entries are all the same. They then take no bits. */
  boolean isConstant() {
    return bits == 0;
  }

  public long get(int index) {
    return least + BitPacking.read(body, checked(bit(index)), mask);
  }

  public int getInt(int index) {
    return (int) get(index);
  }

  /** 64 bits of the column: an entry, if it is one of whole words. */
  public long word(int index) {
    long bit = firstBit + (long) Long.SIZE * index;
    return body.get(LONG, checked(bit) >>> 3);
  }

  /** As if a column of words went on with zeros. */
  long wordOrZero(int index) {
    return index < size ? word(index) : 0;
  }

  private long bit(int index) {
    return firstBit + (long) index * bits;
  }

  private long checked(long bit) {
    if (bit < lowestChecked || bit > highestChecked) {
      check(bit);
    }
    return bit;
  }

  private void check(long bit) {
    long first = bit >>> 3;
    long last = (bit + bits - 1) >>> 3;
    part.check(first, last);
    lowestChecked = part.checkedFrom(first) * Byte.SIZE;
    highestChecked = part.checkedUpTo(last) * Byte.SIZE - bits;
  }

  /** Asks for the entries from one to another, both included. */
  void fetch(int first, int last, Prefetch prefetch) {
    boolean known = bit(first) >= lowestChecked && bit(last) <= highestChecked;
    if (!known && first <= last && bit(last) - bit(first) <= MOST_BITS_FETCHED) {
      part.fetch(bit(first) >>> 3, (bit(last + 1) - 1) >>> 3, prefetch);
    }
  }

  void fetchAll(Prefetch prefetch) {
    fetch(0, size - 1, prefetch);
  }

  void fetch(int index, Prefetch prefetch) {
    fetch(index, index, prefetch);
  }

  void copyWords(int from, long[] target, int at, int words) {
    if (words > 0) {
      part.check(bit(from) >>> 3, (bit(from + words) - 1) >>> 3);
      MemorySegment.copy(body, LONG, bit(from) >>> 3, target, at, words);
    }
  }

  /** In a column that holds where each of some lists ends: where one starts. */
  public int listStart(int index) {
    return index == 0 ? 0 : getInt(index - 1);
  }

  /** The last index in an ascending stretch whose number is at most the value, or from - 1. */
  public int floor(int from, int to, long value) {
    int below = from - 1;
    for (int left = to - below; left > 1; ) {
      int half = left >>> 1;
      // As arithmetic, since a branch here would be wrong half the time.
      below += half & ~(int) ((value - get(below + half)) >> 63);
      left -= half;
    }
    return below;
  }
}
