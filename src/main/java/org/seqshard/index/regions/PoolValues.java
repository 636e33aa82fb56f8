package org.seqshard.index.regions;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.filter.FieldBytes;
import org.seqshard.wire.Field;

/** Decodes fields from pools. Samples repeat the same few names, which are decoded once a block. */
final class PoolValues {
  private static final int SLOTS = 256;

  private static final int MOST_KEPT_BYTES = 512;

  private final long[] offsets = new long[SLOTS];
  private final @Nullable Pool[] pools = new Pool[SLOTS];
  private final @Nullable Field[] fields = new Field[SLOTS];
  private final @Nullable Object[] values = new Object[SLOTS];

  @Nullable Object get(Field field, Pool pool, long offset) {

    int slot = (int) (offset + field.getNumber()) & (SLOTS - 1);
    if (offsets[slot] != offset || pools[slot] != pool || fields[slot] != field) {
      byte[] bytes = pool.blob(offset);
      Object value = FieldBytes.decode(field, bytes);
      if (field == Field.ATTRIBUTES || (bytes != null && bytes.length > MOST_KEPT_BYTES)) {
        // These can be too large to keep many of.
        return value;
      }
      values[slot] = value;
      offsets[slot] = offset;
      pools[slot] = pool;
      fields[slot] = field;
    }
    return values[slot];
  }
}
