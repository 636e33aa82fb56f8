package org.seqshard.index.regions;

import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;

/**
 * Reads the numbers of a {@link ByteWriter} with one load each. They must be below 2^56, and eight
 * bytes must follow them.
 */
final class Varints {
  private static final long MORE_BITS = 0x8080_8080_8080_8080L;

  final MemorySegment file;
  private long position;

  Varints(MemorySegment file, long position) {
    this.file = file;
    this.position = position;
  }

  long position() {
    return position;
  }

  long next() {
    long word = file.get(LONG, position);
    long ends = ~word & MORE_BITS;
    position += (Long.numberOfTrailingZeros(ends) + 1) >>> 3;
    return Long.compress(word & (ends ^ (ends - 1)), ~MORE_BITS);
  }

  long signed() {
    long code = next();
    return code >>> 1 ^ -(code & 1);
  }

  /** Passes over the bytes that hold so many bits, and returns the place of the first bit. */
  long take(long bits) {
    long first = position * Byte.SIZE;
    position += (bits + 7) >>> 3;
    return first;
  }
}
