package org.seqshard.formats.output;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.charset.StandardCharsets;

/** Text as words that each hold up to seven bytes, and in their top byte how many. */
final class Snippets {
  static final int BYTES = Long.BYTES - 1;

  private static final int COUNT_SHIFT = BYTES * Byte.SIZE;
  private static final long ZEROS = 0x3030303030303030L;
  private static final int EIGHT_DIGITS = 100_000_000;

  private Snippets() {}

  static void add(String text, LongArrayList snippets) {
    byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
    for (int from = 0; from < utf8.length; from += BYTES) {
      int count = Math.min(BYTES, utf8.length - from);
      long snippet = (long) count << COUNT_SHIFT;
      for (int i = 0; i < count; i++) {
        snippet |= (utf8[from + i] & 0xffL) << (i * Byte.SIZE);
      }
      snippets.add(snippet);
    }
  }

  static int bytes(long snippet) {
    return (int) (snippet >>> COUNT_SHIFT);
  }

  /** How many snippets {@link #putNumber} needs from 0 up to this; 0 if it cannot do them. */
  static int forNumbersUpTo(long greatest) {
    if (greatest < 0 || greatest >= 10_000_000L * EIGHT_DIGITS) {
      return 0;
    }
    return greatest < EIGHT_DIGITS ? 2 : 3;
  }

  /** Puts a number and a separator in so many snippets from an index on. */
  static void putNumber(long number, byte separator, long[] snippets, int at, int count) {
    long high = count == 2 ? 0 : number / EIGHT_DIGITS;
    if (count > 2) {
      long digits = digits(high);
      snippets[at] = middle(digits, Long.numberOfTrailingZeros(digits) / Byte.SIZE, Long.BYTES);
    }
    long low = digits(number - high * EIGHT_DIGITS);
    int zeros = high > 0 ? 0 : Long.numberOfTrailingZeros(low | 1L << COUNT_SHIFT) / Byte.SIZE;
    snippets[at + count - 2] = middle(low, zeros, BYTES);
    snippets[at + count - 1] =
        (low | ZEROS) >>> COUNT_SHIFT | separator << Byte.SIZE | 2L << COUNT_SHIFT;
  }

  /** The snippet of the digits from one place up to another. */
  private static long middle(long digits, int from, int to) {
    long text = (digits | ZEROS) >>> (from * Byte.SIZE);
    return (text & ~(-1L << COUNT_SHIFT)) | (long) (to - from) << COUNT_SHIFT;
  }

  /**
   * Eight decimal digits, one a byte, the leading one lowest. Each step divides all lanes of the
   * word at once, by 100 and then by 10, through a multiplication and a shift.
   */
  private static long digits(long number) {
    long high = number / 10_000;
    long fours = high | (number - 10_000 * high) << 32;
    long hundreds = ((fours * 10_486) >>> 20) & 0x0000007f0000007fL;
    long twos = hundreds | (fours - 100 * hundreds) << 16;
    long tens = ((twos * 103) >>> 10) & 0x000f000f000f000fL;
    return tens | (twos - 10 * tens) << 8;
  }
}
