package org.seqshard.formats.fasta;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Arithmetic on eight ASCII letters in a long, the first in its top byte. */
public final class EightLetters {
  public static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  public static final long CODE_BITS = 3 * EACH_BYTE;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private EightLetters() {}

  public static long at(byte[] letters, int index) {
    return (long) LONGS.get(letters, index);
  }

  /** Two bits of each byte, which are 0 to 3 for A, C, G and T or U, in either case. */
  public static long codes(long letters) {
    return (letters >>> 1 ^ letters >>> 2) & CODE_BITS;
  }

  /** How far each code's letter comes after A, where the fourth base is T or U. */
  public static long pastA(long codes, int fourthBase) {
    long low = codes & EACH_BYTE;
    long high = codes >>> 1 & EACH_BYTE;
    long toFourth = (long) fourthBase - 'A' - ('C' - 'A') - ('G' - 'A');
    return low * ('C' - 'A') + high * ('G' - 'A') + (low & high) * toFourth;
  }

  /** Whether all are A, C, G or T, in either case. */
  static boolean areBases(long letters) {
    return (letters & ~(0x20 * EACH_BYTE)) == 'A' * EACH_BYTE + pastA(codes(letters), 'T');
  }
}
