package org.seqshard.tools.synth;

import com.carrotsearch.hppc.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A block of the ancestor in a quarter of its bytes, so that a human's fits in a sender's heap. */
final class PackedLetters {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** By the second and third bits of their letters. */
  private static final String BASES = "ACTG";

  private static final int BIT_OF_N = 8;
  private static final int EACH_BYTE = 0x0101_0101;
  private static final int[] FOURS = new int[256];

  static {
    for (int i = 0; i < 4 * FOURS.length; i++) {
      FOURS[i / 4] |= BASES.charAt(((i / 4) >>> (2 * (i % 4))) & 3) << (Byte.SIZE * (i % 4));
    }
  }

  private final byte[] fours;

  /** Both as pairs of start and end. */
  private final int[] masked;

  private final int[] gaps;

  /** Of A, C, G, T and N, in either case. */
  PackedLetters(byte[] letters) {
    byte[] padded = Arrays.copyOf(letters, Math.ceilDiv(letters.length, 4) * 4);
    fours = new byte[padded.length / 4];
    for (int i = 0; i < fours.length; i++) {
      fours[i] = (byte) Integer.compress((int) INTS.get(padded, 4 * i), 0x0606_0606);
    }
    masked = runs(letters, Letters.LOWER_CASE);
    gaps = runs(letters, BIT_OF_N);
  }

  /** Where the letters have a bit set. */
  private static int[] runs(byte[] letters, int bit) {
    var ends = new IntArrayList();
    for (int at = endOfRun(letters, 0, bit, 0); at < letters.length; ) {
      int end = endOfRun(letters, at, bit, bit);
      ends.add(at, end);
      at = endOfRun(letters, end, bit, 0);
    }
    return ends.toArray();
  }

  private static int endOfRun(byte[] letters, int from, int bit, int value) {
    int at = from;
    while (at + 4 <= letters.length
        && ((int) INTS.get(letters, at) & (bit * EACH_BYTE)) == value * EACH_BYTE) {
      at += 4;
    }
    while (at < letters.length && (letters[at] & bit) == value) {
      at++;
    }
    return at;
  }

  /** Null if any of these letters is in lower case or N. */
  byte @Nullable [] unmasked(int from, int to) {
    if (meets(masked, from, to) || meets(gaps, from, to)) {
      return null;
    }
    byte[] letters = new byte[to - from];
    for (int at = from; at < to; at++) {
      letters[at - from] = (byte) BASES.charAt((fours[at / 4] >> (2 * (at % 4))) & 3);
    }
    return letters;
  }

  private static boolean meets(int[] runs, int from, int to) {
    int found = Arrays.binarySearch(runs, from);
    int next = found >= 0 ? found + 1 : -found - 1;
    return next % 2 == 1 || (next < runs.length && runs[next] < to);
  }

  /** Writes up to three more letters than there are. */
  void unpack(byte[] into) {
    for (int i = 0; i < fours.length; i++) {
      INTS.set(into, 4 * i, FOURS[fours[i] & 0xff]);
    }
    for (int i = 0; i < gaps.length; i += 2) {
      Arrays.fill(into, gaps[i], gaps[i + 1], (byte) 'N');
    }
    for (int i = 0; i < masked.length; i += 2) {
      Letters.mask(into, masked[i], masked[i + 1]);
    }
  }
}
