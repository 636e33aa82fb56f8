package org.seqshard.index.suffix;

import static org.seqshard.index.store.FileFormat.BYTE;
import static org.seqshard.index.store.FileFormat.INT;
import static org.seqshard.index.store.FileFormat.LONG;

import java.lang.foreign.MemorySegment;
import org.seqshard.index.store.StoredFile;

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
    if (at != checkedAt) {
      check(at);
      checkedAt = at;
    }
    return intAt(at, index % INTS);
  }

  void copyInts(long lineAt, int[] to, int toAt) {
    check(lineAt);
    for (int i = 0; i < INTS; i++) {
      to[toAt + i] = intAt(lineAt, i);
    }
  }

  long word(long checkedLineAt, int word) {
    return body.get(LONG, checkedLineAt + (long) word * Long.BYTES);
  }

  int intAt(long checkedLineAt, int index) {
    return body.get(INT, checkedLineAt + (long) index * Integer.BYTES);
  }

  char charAt(long checkedLineAt, int index) {
    return (char) intAt(checkedLineAt + (long) index * Character.BYTES, 0);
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
