package org.seqshard.index.text;

import static org.seqshard.index.store.FileFormat.BLOCK_BYTES;
import static org.seqshard.index.store.FileFormat.LONG;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import org.seqshard.index.store.BitPacking;

/**
 * One column of a {@link Part}: numbers of a fixed width in bits, read in place. No method returns
 * a number that the part has not checked.
 */
public final class Packed {
  /** Of a longer stretch, a reader is unlikely to need most, and would pay to have it checked. */
  private static final int MOST_BITS_FETCHED = 4096 * Byte.SIZE;

  private static final int LINE_BITS = 64 * Byte.SIZE;
  private static final int COPY_STEP = 32;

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

  /** For loops that {@link #check} its entries first, or that prove their result afterwards. */
  long unchecked(int index) {
    return least + BitPacking.read(body, bit(index), mask);
  }

  /** Takes the entries from one to another, both included. */
  void check(int first, int last) {
    if (bit(first) < lowestChecked || bit(last) > highestChecked) {
      checkBits(bit(first), bit(last));
    }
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
      checkBits(bit, bit);
    }
    return bit;
  }

  private void checkBits(long firstEntryAt, long lastEntryAt) {
    long first = firstEntryAt >>> 3;
    long last = (lastEntryAt + bits - 1) >>> 3;
    part.check(first, last);
    lowestChecked = (first & -BLOCK_BYTES) * Byte.SIZE;
    highestChecked = ((last | (BLOCK_BYTES - 1)) + 1) * Byte.SIZE - bits;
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
    int below = guessFloor(from, to, value);
    if (from >= to) {
      return below;
    }
    // The entries on both sides prove the result, so no others are checked.
    check(Math.max(from, below), Math.min(to - 1, below + 1));
    if ((below < from || unchecked(below) <= value)
        && (below + 1 == to || unchecked(below + 1) > value)) {
      return below;
    }
    throw part.file().damaged("a column changed while it was searched");
  }

  /** Like {@link #floor}, from unchecked bytes. */
  int guessFloor(int from, int to, long value) {
    int below = from - 1;
    for (int left = to - below; left > 1; ) {
      int half = left >>> 1;
      // As arithmetic, since a branch here would be wrong half the time.
      below += half & ~(int) ((value - unchecked(below + half)) >> 63);
      left -= half;
    }
    return below;
  }

  /** Appends the entries from one on, as long as they are below a limit. */
  void copyBelow(int from, long limit, LongArrayList target) {
    for (int index = from; index < size; ) {
      long bit = checked(bit(index));
      long last = Math.min(highestChecked, bit(Math.min(size, index + COPY_STEP) - 1));
      target.ensureCapacity(target.size() + COPY_STEP);
      long[] values = target.buffer;
      int count = target.size();
      do {
        long value = least + BitPacking.read(body, bit, mask);
        if (value >= limit) {
          target.elementsCount = count;
          return;
        }
        values[count++] = value;
        bit += bits;
      } while (++index < size && bit <= last);
      target.elementsCount = count;
    }
  }

  /** Loads the column unchecked, unless it is long. The result means nothing, but must be used. */
  long touchAll() {
    long read = 0;
    long end = bit(size);
    for (long bit = firstBit; bit < end && end - firstBit <= MOST_BITS_FETCHED; bit += LINE_BITS) {
      read += body.get(LONG, bit >>> 3);
    }
    return read;
  }
}
