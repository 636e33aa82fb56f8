package org.seqshard.index.text;

import java.util.Arrays;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.BinText;

/** Cutting and pasting bases that are packed as in {@link Bases}. */
public final class Packing {
  private Packing() {}

  /** A window's first bases, at least one, followed by A. */
  public static long prefix(long window, int bases) {
    return bases >= Bases.WINDOW ? window : window & -1L << (Long.SIZE - 2 * bases);
  }

  /** Writes a window over text that is all A so far. */
  public static void put(long[] text, int index, long window) {
    int shift = 2 * (index & 31);
    text[index >>> 5] |= window >>> shift;
    text[(index >>> 5) + 1] |= window << 1 << (63 - shift);
  }

  /** Writes so many bases of a source, from one on, over text that is all A so far. */
  static void put(long[] text, int index, long[] source, int from, int bases) {
    for (int done = 0; done < bases; done += Bases.WINDOW) {
      put(text, index + done, prefix(Bases.window(source, from + done), bases - done));
    }
  }

  /** Makes a text of so many bases of a source, from one on, followed by A. */
  static void copy(long[] source, int from, int bases, long[] text) {
    Arrays.fill(text, 0, Bases.words(bases), 0);
    put(text, 0, source, from, bases);
  }

  /** Writes a window's first 1 to 32 bases, which are followed by A, over any text. */
  static void replace(long[] text, int index, long window, int bases) {
    long change = prefix(Bases.window(text, index), bases) ^ window;
    int shift = 2 * (index & 31);
    text[index >>> 5] ^= change >>> shift;
    text[(index >>> 5) + 1] ^= change << 1 << (63 - shift);
  }

  /** A bin's text, from its bases and gaps as the dictionary reads them. */
  public static BinText asLoaded(Bin bin, long[] bases, int[] gaps) {
    if (!bin.flipped()) {
      return new BinText(bin, bases, gaps);
    }
    int length = (int) (bin.textEnd() - bin.textStart());
    long[] forward = reverseComplement(bases, length);
    int[] mirrored = mirror(gaps, length);
    for (int gap = 0; gap < mirrored.length; gap += 2) {
      for (int at = mirrored[gap]; at < mirrored[gap + 1]; at += Bases.WINDOW) {
        replace(forward, at, 0, Math.min(Bases.WINDOW, mirrored[gap + 1] - at));
      }
    }
    return new BinText(bin, forward, mirrored);
  }

  /** The reverse complement of a window's first 1 to 32 bases, followed by A. */
  private static long reversedPrefix(long window, int bases) {
    return Bases.reverseComplement(window) << (Long.SIZE - 2 * bases);
  }

  static long[] reverseComplement(long[] text, int length) {
    long[] reversed = new long[Bases.words(length)];
    for (int end = length, word = 0; end > 0; end -= Bases.WINDOW) {
      int bases = Math.min(end, Bases.WINDOW);
      reversed[word++] = reversedPrefix(Bases.window(text, end - bases), bases);
    }
    return reversed;
  }

  /** Ascending bounds in a text of this length, as its reverse complement has them. */
  static int[] mirror(int[] bounds, int length) {
    int[] mirrored = new int[bounds.length];
    for (int i = 0; i < bounds.length; i++) {
      mirrored[bounds.length - 1 - i] = length - bounds[i];
    }
    return mirrored;
  }
}
