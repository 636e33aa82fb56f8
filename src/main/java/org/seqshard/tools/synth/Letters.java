package org.seqshard.tools.synth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import org.seqshard.formats.fasta.EightLetters;

/** Makes and changes DNA held as ASCII. Case and N survive every change. */
final class Letters {
  static final int LOWER_CASE = 0x20;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final String BASES = "ACGT";
  private static final byte[] BY_COMPOSITION =
      ("A".repeat(76) + "C".repeat(52) + "G".repeat(52) + "T".repeat(76)).getBytes(US_ASCII);
  private static final byte[] COMPLEMENT = new byte[128];
  private static final byte[][] SUBSTITUTES = new byte[3][128];

  static {
    for (byte letter : "ACGTNacgtn".getBytes(US_ASCII)) {
      int base = BASES.indexOf(letter & ~LOWER_CASE);
      int caseBit = letter & LOWER_CASE;
      COMPLEMENT[letter] = base < 0 ? letter : (byte) (BASES.charAt(3 - base) | caseBit);
      for (int choice = 0; choice < 3; choice++) {
        SUBSTITUTES[choice][letter] =
            base < 0 ? letter : (byte) (BASES.charAt((base + 1 + choice) % 4) | caseBit);
      }
    }
  }

  private Letters() {}

  /** Upper case, 41% of it G or C as in a human. */
  static byte[] random(SplittableRandom random, int length) {
    byte[] letters = new byte[length];
    random.nextBytes(letters);
    for (int i = 0; i < length; i++) {
      letters[i] = BY_COMPOSITION[letters[i] & 0xff];
    }
    return letters;
  }

  static byte[] masked(byte[] letters) {
    mask(letters, 0, letters.length);
    return letters;
  }

  static void mask(byte[] letters, int from, int to) {
    int i = from;
    for (; i + Long.BYTES <= to; i += Long.BYTES) {
      LONGS.set(letters, i, (long) LONGS.get(letters, i) | LOWER_CASE * EightLetters.EACH_BYTE);
    }
    for (; i < to; i++) {
      letters[i] |= LOWER_CASE;
    }
  }

  /** One of the three other bases. */
  static byte substitute(byte letter, int choice) {
    return SUBSTITUTES[choice][letter];
  }

  static byte[] diverge(byte[] letters, double share, SplittableRandom random) {
    for (int i = 0; i < letters.length; i++) {
      if (random.nextDouble() < share) {
        letters[i] = substitute(letters[i], random.nextInt(3));
      }
    }
    return letters;
  }

  static byte[] reverseComplement(byte[] letters) {
    byte[] reversed = new byte[letters.length];
    reverseComplement(letters, 0, letters.length, reversed);
    return reversed;
  }

  static void reverseComplement(byte[] letters, int from, int to, byte[] into) {
    for (int i = 0; i < to - from; i++) {
      into[i] = COMPLEMENT[letters[to - 1 - i] & 0x7f];
    }
  }
}
