package org.seqshard.index.suffix;

import org.seqshard.index.dna.Candidate;

/**
 * A suffix in two non-negative longs, which sort by key and then by pointer. The key is the 24
 * bases from a dictionary position on, "left" is the 12 before it, and the pointer is the
 * position's family key and offset.
 *
 * <pre>
 * high  key (48 bits), top of the pointer (15)
 * low   rest of the pointer (33), left (24)
 * </pre>
 */
final class Entry {
  static final int KEY_BASES = 24;
  static final int KEY_BITS = 2 * KEY_BASES;
  static final int LEFT_BASES = 12;
  static final int LEFT_BITS = 2 * LEFT_BASES;

  private static final int HIGH_POINTER_BITS = Long.SIZE - 1 - KEY_BITS;
  private static final int LOW_POINTER_BITS =
      Candidate.KEY_BITS + Candidate.OFFSET_BITS - HIGH_POINTER_BITS;

  private Entry() {}

  static long high(long key, long pointer) {
    return key << HIGH_POINTER_BITS | pointer >>> LOW_POINTER_BITS;
  }

  static long low(long pointer, long left) {
    return (pointer & mask(LOW_POINTER_BITS)) << LEFT_BITS | left;
  }

  static long key(long high) {
    return high >>> HIGH_POINTER_BITS;
  }

  static long left(long low) {
    return low & mask(LEFT_BITS);
  }

  static long pointer(long high, long low) {
    return (high & mask(HIGH_POINTER_BITS)) << LOW_POINTER_BITS | low >>> LEFT_BITS;
  }

  static long pointerTo(int family, int offset) {
    return (long) family << Candidate.OFFSET_BITS | offset;
  }

  static int family(long pointer) {
    return (int) (pointer >>> Candidate.OFFSET_BITS);
  }

  static int offset(long pointer) {
    return (int) (pointer & mask(Candidate.OFFSET_BITS));
  }

  static boolean precedes(long high, long low, long otherHigh, long otherLow) {
    return high < otherHigh || (high == otherHigh && low < otherLow);
  }

  static long mask(int bits) {
    return (1L << bits) - 1;
  }
}
