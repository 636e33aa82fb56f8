package org.seqshard.index.regions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import org.seqshard.index.store.BitPacking;

/**
 * A name such as "peak_1207", which a block keeps as a stem in its pool and a number in a column.
 * Each sample numbers its peaks anew, so the whole names would hardly ever repeat.
 *
 * @param number 0 if the stem is all of the name
 */
record NumberedName(byte[] stem, int number) {
  /** Of the bits of a {@link #place}. */
  private static final int NUMBER_BITS = 30;

  private static final int MOST_DIGITS = 9;

  /** A stem's offset in its pool must be below this. */
  static final long END_OFFSET = 1L << (Long.SIZE - 1 - NUMBER_BITS);

  /** Leading zeros stay in the stem. */
  static NumberedName of(byte[] name) {
    int cut = name.length;
    int number = 0;
    for (int at = name.length - 1, power = 1;
        at >= Math.max(0, name.length - MOST_DIGITS) && name[at] >= '0' && name[at] <= '9';
        at--, power *= 10) {
      number += (name[at] - '0') * power;
      cut = name[at] == '0' ? cut : at;
    }
    return new NumberedName(cut == name.length ? name : Arrays.copyOf(name, cut), number);
  }

  /** What {@link Pool#blob} takes for a name: the stem's offset alone, or both, complemented. */
  static long place(long stemOffset, long number) {
    return number == 0 ? stemOffset : ~(stemOffset << NUMBER_BITS | number);
  }

  /** The name at a negative place. */
  static byte[] read(Pool pool, long place) {
    byte[] stem = requireNonNull(pool.blob(~place >>> NUMBER_BITS));
    int number = (int) (~place & BitPacking.mask(NUMBER_BITS));
    return Bytes.concat(stem, Integer.toString(number).getBytes(UTF_8));
  }
}
