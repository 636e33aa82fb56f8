package org.seqshard.index.store;

import static com.google.common.base.Preconditions.checkArgument;
import static org.seqshard.index.store.FileFormat.LONG;

import com.carrotsearch.hppc.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * How a column of numbers is stored: each as its excess over the least, in just enough bits, from
 * the low bit up. A constant column takes no space. A read takes eight bytes, so at least that many
 * must follow a column in its file.
 */
public record BitPacking(long least, int bits) {
  /** For words that may use all their bits. */
  public static final BitPacking WORDS = new BitPacking(0, Long.SIZE);

  private static final int MAX_BITS = Long.SIZE - (Byte.SIZE - 1);

  public static BitPacking of(LongArrayList values) {
    long least = values.isEmpty() ? 0 : values.get(0);
    long most = least;
    for (int i = 0; i < values.size(); i++) {
      least = Math.min(least, values.buffer[i]);
      most = Math.max(most, values.buffer[i]);
    }
    int bits = bitsFor(most - least);
    checkArgument(bits <= MAX_BITS, "a column needs %s bits", bits);
    return new BitPacking(least, bits);
  }

  /** The bits that the numbers from 0 to this one take. */
  public static int bitsFor(long most) {
    return Long.SIZE - Long.numberOfLeadingZeros(most);
  }

  public static long mask(int bits) {
    return bits == 0 ? 0 : -1L >>> -bits;
  }

  /** The excess that starts at a bit of a file. */
  public static long read(MemorySegment file, long bit, long mask) {
    return file.get(LONG, bit >>> 3) >>> (bit & 7) & mask;
  }

  /** The bytes that {@link #write} takes for so many values. */
  public long bytes(int values) {
    return Math.ceilDiv((long) values * bits, Byte.SIZE);
  }

  public void write(LongArrayList values, FileOutput out) {
    write(values, out::writeLong, out::writeByte);
  }

  /** Gives whole words first, and then the bytes of the last. */
  public void write(LongArrayList values, LongConsumer words, IntConsumer lastBytes) {
    long word = 0;
    int filled = 0;
    for (int i = 0; i < values.size(); i++) {
      long value = values.buffer[i] - least;
      word |= value << filled;
      filled += bits;
      if (filled >= Long.SIZE) {
        words.accept(word);
        filled -= Long.SIZE;
        word = filled == 0 ? 0 : value >>> (bits - filled);
      }
    }
    for (; filled > 0; filled -= Byte.SIZE, word >>>= Byte.SIZE) {
      lastBytes.accept((int) word);
    }
  }
}
