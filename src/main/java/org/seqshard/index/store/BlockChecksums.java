package org.seqshard.index.store;

import static org.seqshard.index.store.FileFormat.BLOCK_BYTES;

import com.carrotsearch.hppc.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Gathers the checksums of a body's blocks as it is written. Not thread-safe. */
final class BlockChecksums {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final ThreadLocal<byte[]> COPY =
      ThreadLocal.withInitial(() -> new byte[BLOCK_BYTES]);

  private final IntArrayList checksums = new IntArrayList();
  private final CRC32C crc = new CRC32C();
  private int filled;

  /** The checksum that a block has now. */
  static int of(MemorySegment body, long block) {
    long at = block * BLOCK_BYTES;
    int bytes = (int) Math.min(BLOCK_BYTES, body.byteSize() - at);
    // A page that cannot be read fails a copy with an error, but would end the JVM inside CRC32C.
    byte[] copy = COPY.get();
    if (bytes == BLOCK_BYTES) {
      copy(body, at, copy, 0);
    } else {
      MemorySegment.copy(body, FileFormat.BYTE, at, copy, 0, bytes);
    }
    var crc = new CRC32C();
    crc.update(copy, 0, bytes);
    return checksum(crc, block);
  }

  /** A loop of a constant length is unrolled in place, and a third faster than a bulk copy. */
  static void copy(MemorySegment body, long blockAt, byte[] target, int targetAt) {
    MemorySegment block = body.asSlice(blockAt, BLOCK_BYTES);
    for (int i = 0; i < BLOCK_BYTES; i += Long.BYTES) {
      LONGS.set(target, targetAt + i, block.get(FileFormat.LONG, i));
    }
  }

  /** With its number, a block and its checksum do not pass in another block's place. */
  private static int checksum(CRC32C crc, long block) {
    return (int) (crc.getValue() ^ block);
  }

  void add(byte[] bytes, int from, int to) {
    for (int at = from; at < to; ) {
      int step = Math.min(BLOCK_BYTES - filled, to - at);
      crc.update(bytes, at, step);
      at += step;
      filled += step;
      if (filled == BLOCK_BYTES) {
        endBlock();
      }
    }
  }

  IntArrayList finish() {
    if (filled > 0) {
      endBlock();
    }
    return checksums;
  }

  private void endBlock() {
    checksums.add(checksum(crc, checksums.size()));
    crc.reset();
    filled = 0;
  }
}
