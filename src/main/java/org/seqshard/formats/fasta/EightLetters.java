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

  /**
   * Zero in each byte that is A, C, G or this fourth base, in the fourth base's case.
   *
   * @param fourthBase T, t, U or u
   */
  public static long others(long letters, int fourthBase) {
    // The second and third bits tell the bases apart, and only the fourth differs in any other.
    int first = 'A' | (fourthBase & 0x20);
    long isFourth = letters >>> 2 & ~letters >>> 1 & EACH_BYTE;
    return (letters & ~(6 * EACH_BYTE))
        ^ first * EACH_BYTE
        ^ isFourth * ((fourthBase ^ first) & ~6);
  }

  /** Whether all are A, C, G or T, in either case. */
  static boolean areBases(long letters) {
    return others(letters & ~(0x20 * EACH_BYTE), 'T') == 0;
  }
}
