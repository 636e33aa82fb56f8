package org.seqshard.index.regions;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.ObjectIntHashMap;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.spill.ByteWriter;
import org.seqshard.index.store.FileOutput;

/** Writes one block's {@link Pool}, with each blob once. */
final class PoolWriter {
  /** Past this size, new blobs are no longer remembered for reuse. */
  private static final int SHARED_BYTES = 1 << 20;

  private final FileOutput out;
  private final long start;
  private final ByteWriter bytes = new ByteWriter();

  private final ObjectIntHashMap<byte[]> offsets =
      new ObjectIntHashMap<>() {
        @Override
        protected int hashKey(byte[] blob) {
          return Hashing.farmHashFingerprint64().hashBytes(blob).asInt();
        }

        @Override
        protected boolean equals(Object a, Object b) {
          return Arrays.equals((byte[]) a, (byte[]) b);
        }
      };

  /** Nothing else may be written to the file until the pool is whole. */
  PoolWriter(FileOutput out) {
    this.out = out;
    this.start = out.position();
    out.write(bytes.blob(null).segment());
  }

  long start() {
    return start;
  }

  /** Adds a name's offset to one column, and its {@link NumberedName#number} to another. */
  void addName(byte @Nullable [] name, LongArrayList stems, LongArrayList numbers) {
    NumberedName parts =
        name != null && out.position() - start < NumberedName.END_OFFSET
            ? NumberedName.of(name)
            : null;
    stems.add(add(parts == null ? name : parts.stem()));
    numbers.add(parts == null ? 0 : parts.number());
  }

  /** Returns the blob's offset. */
  long add(byte @Nullable [] blob) {
    if (blob == null) {
      return 0;
    }
    int slot = offsets.indexOf(blob);
    if (offsets.indexExists(slot)) {
      return offsets.indexGet(slot);
    }
    long offset = out.position() - start;
    out.write(bytes.clear().blob(blob).segment());
    if (offset < SHARED_BYTES) {
      offsets.indexInsert(slot, blob, (int) offset);
    }
    return offset;
  }
}
