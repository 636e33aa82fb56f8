package org.seqshard.query.shard;

import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.seqshard.index.store.BitPacking;
import org.seqshard.wire.PackedNumbers;

/** Numbers as fixed-width offsets from the least: unlike varints, they cost under a nanosecond. */
final class Offsets {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long min;
  private final int width;
  private final long mask;
  private final byte[] bytes;

  private Offsets(long min, int width, byte[] bytes) {
    this.min = min;
    this.width = width;
    this.mask = width == Long.BYTES ? -1 : (1L << (Byte.SIZE * width)) - 1;
    this.bytes = bytes;
  }

  static Offsets between(long min, long max, int rows) {
    int width = Math.ceilDiv(BitPacking.bitsFor(max - min), Byte.SIZE);
    return new Offsets(min, width, new byte[rows * width + Long.BYTES]);
  }

  static Offsets of(PackedNumbers packed) {
    return new Offsets(packed.getMin(), packed.getWidth(), packed.getOffsets().toByteArray());
  }

  /** Rows must be put in order, since each overwrites the start of the next. */
  void put(int row, long value) {
    WORDS.set(bytes, row * width, value - min);
  }

  long get(int row) {
    return min + ((long) WORDS.get(bytes, row * width) & mask);
  }

  PackedNumbers packed() {
    return PackedNumbers.newBuilder()
        .setMin(min)
        .setWidth(width)
        .setOffsets(UnsafeByteOperations.unsafeWrap(bytes))
        .build();
  }
}
