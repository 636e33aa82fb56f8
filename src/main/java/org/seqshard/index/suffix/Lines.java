package org.seqshard.index.suffix;

import static org.seqshard.index.suffix.Entry.mask;
import static org.seqshard.store.FileFormat.BYTE;
import static org.seqshard.store.FileFormat.INT;
import static org.seqshard.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import org.seqshard.store.BitPacking;
import org.seqshard.store.StoredFile;

/**
 * Reads cache lines that check themselves: 15 ints, then a hash of them and of the line's place. A
 * seek reads hundreds of scattered lines, and the file's own checksums would take four more misses
 * and 45 ns for each. It remembers its last check, so it is for one request, on one thread.
 */
final class Lines {
  static final int BYTES = 64;
  static final int WORDS = BYTES / Long.BYTES;
  static final int INTS = 15;
  static final int BITS = INTS * Integer.SIZE;

  private static final long ODD = 0x9E37_79B9_7F4A_7C15L;

  private final StoredFile file;
  private final MemorySegment body;
  private long checkedAt = -1;

  Lines(StoredFile file) {
    this.file = file;
    this.body = file.unchecked();
  }

  static long bytesFor(long ints) {
    return Math.ceilDiv(ints, INTS) * BYTES;
  }

  /** Where the line with one of the ints is, if the first is at {@code start}. */
  static long lineAt(long start, int index) {
    return start + (long) (index / INTS) * BYTES;
  }

  int get(long start, int index) {
    long at = lineAt(start, index);
    enter(at);
    return body.get(INT, at + (long) (index % INTS) * Integer.BYTES);
  }

  /** Up to 57 bits of the ints from {@code start} on, each int from its low bit up. */
  long bits(long start, int first, int count) {
    long at = start + (long) (first / BITS) * BYTES;
    int skipped = first % BITS;
    int here = Math.min(count, BITS - skipped);
    enter(at);
    long bits = BitPacking.read(body, at * Byte.SIZE + skipped, mask(here));
    return here == count ? bits : bits | bits(start, first + here, count - here) << here;
  }

  private void enter(long lineAt) {
    if (lineAt != checkedAt) {
      check(lineAt);
      checkedAt = lineAt;
    }
  }

  /** Eight bytes of a line that the caller has checked. */
  long word(long lineAt, int word) {
    return body.get(LONG, lineAt + (long) word * Long.BYTES);
  }

  void check(long lineAt) {
    long hash = seed(lineAt);
    for (int word = 0; word < WORDS - 1; word++) {
      hash = mix(hash, word(lineAt, word));
    }
    long last = word(lineAt, WORDS - 1);
    if (checksum(hash, (int) last) != (int) (last >>> Integer.SIZE)) {
      throw file.damaged("the line at " + lineAt + " fails its check");
    }
  }

  /** Copies and checks some lines, and returns where they end in the array. */
  int copy(long start, int count, byte[] to, int toAt) {
    MemorySegment.copy(body, BYTE, start, to, toAt, count * BYTES);
    for (int line = 0; line < count; line++) {
      check(start + (long) line * BYTES);
    }
    return toAt + count * BYTES;
  }

  /** With this start, neither a misplaced line nor one of zeros passes. */
  static long seed(long lineAt) {
    return lineAt + 1;
  }

  /** Without the product's high half, flips in the top bits of two words often cancel. */
  static long mix(long hash, long word) {
    return Long.rotateLeft(hash, 29) + (word * ODD ^ Math.multiplyHigh(word, ODD));
  }

  static int checksum(long hash, int lastInt) {
    return Long.hashCode(mix(hash, lastInt));
  }
}
