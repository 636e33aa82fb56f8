package org.seqshard.index.match;

import java.util.Arrays;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Probe;

/**
 * Rules out places for a probe in strips of 64 offsets, one bit for each. Every letter gives a word
 * of mismatches for a strip, and those are summed in bit-sliced counters. The loops over strips are
 * kept plain so that the compiler turns them into vector instructions.
 */
final class StripSieve {
  /** The arrays then fit the CPU's first cache. */
  static final int STRIPS = 512;

  private static final int ANY_BASE = 15;
  private static final int SET_SHIFT = 5;

  // The high and low bits of a strip's bases, and of the 32 after them, the first in the top bit.
  private final long[] high = new long[STRIPS];
  private final long[] low = new long[STRIPS];
  private final long[] nextHigh = new long[STRIPS];
  private final long[] nextLow = new long[STRIPS];

  private final long[] carry = new long[STRIPS];
  private final long[] second = new long[STRIPS];
  private final long[][] counters = new long[4][STRIPS];
  private final long[] failed = new long[STRIPS];
  private int size;

  /** How many of the counters the last sifting used. */
  private int bits;

  /**
   * The letters to test, each as its set and its place. With 2k + 6 plain ones, some 1 in 3,000
   * random places has no more than k mismatches, and those are better tested one by one.
   */
  static int[] letters(Probe probe, int maxMismatches) {
    int enough = 2 * maxMismatches + 6;
    int[] all = new int[probe.length()];
    int[] plain = new int[probe.length()];
    int letters = 0;
    int plainLetters = 0;
    for (int place = 0; place < probe.length(); place++) {
      int set = probe.set(place);
      if (set != ANY_BASE) {
        all[letters++] = set << SET_SHIFT | place;
      }
      if (Integer.bitCount(set) == 1) {
        plain[plainLetters++] = set << SET_SHIFT | place;
      }
    }
    if (plainLetters < enough) {
      return Arrays.copyOf(all, letters);
    }
    // Letters from all over the probe are fooled less by a repeat that shares a part of it.
    for (int i = 0; i < enough; i++) {
      all[i] = plain[i * plainLetters / enough];
    }
    return Arrays.copyOf(all, enough);
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  /** Adds a strip: the 64 offsets of two words, whose windows reach into a third. */
  void add(long first, long second, long third) {
    high[size] = lowBits(first >>> 1) << 32 | lowBits(second >>> 1);
    low[size] = lowBits(first) << 32 | lowBits(second);
    nextHigh[size] = lowBits(third >>> 1) << 32;
    nextLow[size++] = lowBits(third) << 32;
  }

  private static long lowBits(long word) {
    return Long.compress(word, Bases.LOW_BITS);
  }

  /** For each strip, the offsets with too many mismatches. The array is reused. */
  long[] sift(int[] letters, int maxMismatches) {
    // The counters start so that one mismatch too many makes them overflow.
    bits = Integer.SIZE - Integer.numberOfLeadingZeros(maxMismatches);
    for (int bit = 0; bit < bits; bit++) {
      Arrays.fill(counters[bit], -(~maxMismatches >>> bit & 1));
    }
    Arrays.fill(failed, 0);
    for (int letter = 0; letter < letters.length; letter += 2) {
      findMismatches(letters[letter], carry);
      findMismatches(
          letter + 1 < letters.length ? letters[letter + 1] : ANY_BASE << SET_SHIFT, second);
      if (bits == 0) {
        or(failed, second);
      } else {
        addTwo(counters[0], carry, second);
      }
      for (int bit = 1; bit < bits; bit++) {
        addCarry(counters[bit], carry);
      }
      or(failed, carry);
    }
    return failed;
  }

  /** After a sifting, also fails those of some offsets that had all the mismatches allowed. */
  void failAtLimit(long[] offsets) {
    System.arraycopy(offsets, 0, carry, 0, STRIPS);
    for (int bit = 0; bit < bits; bit++) {
      addCarry(counters[bit], carry);
    }
    or(failed, carry);
  }

  /** The 32 bases at one of a strip's offsets. */
  long window(int strip, int start) {
    long h = high[strip] << start | nextHigh[strip] >>> 1 >>> ~start;
    long l = low[strip] << start | nextLow[strip] >>> 1 >>> ~start;
    return Long.expand(h >>> Bases.WINDOW, ~Bases.LOW_BITS)
        | Long.expand(l >>> Bases.WINDOW, Bases.LOW_BITS);
  }

  private void findMismatches(int letter, long[] mismatches) {
    int set = letter >>> SET_SHIFT;
    int place = letter & 31;
    long notA = (set & 1) - 1L;
    long notC = (set >>> 1 & 1) - 1L;
    long notG = (set >>> 2 & 1) - 1L;
    long notT = (set >>> 3) - 1L;
    int rest = 63 - place;
    for (int i = 0; i < mismatches.length; i++) {
      long h = high[i] << place | nextHigh[i] >>> 1 >>> rest;
      long l = low[i] << place | nextLow[i] >>> 1 >>> rest;
      mismatches[i] = (((notA & ~l) | (notC & l)) & ~h) | (((notG & ~l) | (notT & l)) & h);
    }
  }

  private static void addTwo(long[] counter, long[] carry, long[] other) {
    for (int i = 0; i < carry.length; i++) {
      long one = carry[i] ^ other[i];
      carry[i] = (carry[i] & other[i]) | (one & counter[i]);
      counter[i] ^= one;
    }
  }

  private static void addCarry(long[] counter, long[] carry) {
    for (int i = 0; i < carry.length; i++) {
      long before = counter[i];
      counter[i] = before ^ carry[i];
      carry[i] &= before;
    }
  }

  private static void or(long[] target, long[] source) {
    for (int i = 0; i < target.length; i++) {
      target[i] |= source[i];
    }
  }
}
