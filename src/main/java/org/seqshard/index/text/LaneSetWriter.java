package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/**
 * Writes sets of a block's lanes as a column of bytes. The code of a set of one lane is that lane.
 * Any other is stored in the shortest of three forms, and its code is its place plus the number of
 * lanes.
 *
 * <pre>
 * head     the number of lanes listed, times four, plus the form
 * members  the lanes in the set, or
 * others   the lanes that are not, or
 * bitmap   a bit for each lane
 * </pre>
 *
 * The head and each lane take {@link LaneSets#width} bytes.
 */
final class LaneSetWriter {
  private final int lanes;
  private final int width;
  private final int bitmapBytes;
  private final LongArrayList column;
  private final long[] scratch;
  private int size;

  LaneSetWriter(int lanes, LongArrayList column) {
    this.lanes = lanes;
    this.width = LaneSets.width(lanes);
    this.bitmapBytes = Math.ceilDiv(lanes, Byte.SIZE);
    this.column = column;
    this.scratch = new long[Bits.words(lanes)];
  }

  /** About how many bytes a set of so many lanes takes. */
  int bytes(int members) {
    return members == 1 ? 0 : Math.min(bitmapBytes, width * Math.min(members, lanes - members));
  }

  /** The code of what is written next. */
  int nextCode() {
    return lanes + size;
  }

  /** Writes the low one to eight bytes of a number that has no others. */
  void addBytes(long value, int count) {
    int used = size % Long.BYTES;
    if (used > 0) {
      column.buffer[column.size() - 1] |= value << (Byte.SIZE * used);
    }
    if (used == 0 || used + count > Long.BYTES) {
      column.add(used == 0 ? value : value >>> (-Byte.SIZE * used));
    }
    size += count;
  }

  /** The code of the set of the ascending lanes in an array, from one index up to another. */
  int code(int[] members, int from, int to) {
    if (to - from == 1) {
      return members[from];
    }
    if (width * (to - from) >= bitmapBytes) {
      Arrays.fill(scratch, 0);
      for (int i = from; i < to; i++) {
        Bits.flip(scratch, members[i]);
      }
      return store(scratch, to - from);
    }
    int code = nextCode();
    addBytes((to - from) << LaneSets.FORM_BITS | LaneSets.MEMBERS, width);
    for (int i = from; i < to; i++) {
      addBytes(members[i], width);
    }
    return code;
  }

  /** The code of a bitmap that has so many lanes set. */
  int code(long[] bitmap, int members) {
    if (members != 1) {
      return store(bitmap, members);
    }
    int word = 0;
    while (bitmap[word] == 0) {
      word++;
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(bitmap[word]);
  }

  private int store(long[] bitmap, int members) {
    int code = nextCode();
    int listed = Math.min(members, lanes - members);
    if (width * listed >= bitmapBytes) {
      addBytes(LaneSets.BITMAP, width);
      for (int at = 0; at < bitmapBytes; at += Long.BYTES) {
        addBytes(bitmap[at / Long.BYTES], Math.min(Long.BYTES, bitmapBytes - at));
      }
      return code;
    }
    long inverse = listed == members ? 0 : -1;
    addBytes(
        listed << LaneSets.FORM_BITS | (inverse == 0 ? LaneSets.MEMBERS : LaneSets.OTHERS), width);
    for (int word = 0; listed > 0; word++) {
      for (long bits = bitmap[word] ^ inverse; bits != 0 && listed > 0; bits &= bits - 1) {
        addBytes(word * Long.SIZE + Long.numberOfTrailingZeros(bits), width);
        listed--;
      }
    }
    return code;
  }
}
