package org.seqshard.index.store;

import static org.seqshard.index.store.FileFormat.BLOCK_BYTES;
import static org.seqshard.index.store.FileFormat.BYTE;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/**
 * Checks whole blocks of stored files many at a time. One CRC runs over copies of them all, several
 * times as fast as one for each, and must equal what their stored checksums combine to. Not
 * thread-safe.
 */
public final class BlockBatch {
  /** Their copies fit in the CPU's first cache. */
  public static final int MOST_BLOCKS = 32;

  private static final int FEWEST_BLOCKS = 3;
  private static final ThreadLocal<BlockBatch> OF_THREAD = ThreadLocal.withInitial(BlockBatch::new);
  private static final int LINE_BYTES = 64;
  private static final int REVERSED_POLYNOMIAL = 0x82F6_3B78;

  /** For each byte of a CRC and each value, what it turns into when a block is appended. */
  private static final int[] ADVANCED = advanced();

  private byte[] copies = {};
  private int size;
  private int expected;

  private static int[] advanced() {
    int[] table = new int[Integer.BYTES << Byte.SIZE];
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      int crc = 1 << bit;
      for (int step = 0; step < BLOCK_BYTES * Byte.SIZE; step++) {
        crc = (crc >>> 1) ^ (REVERSED_POLYNOMIAL & -(crc & 1));
      }
      int first = (bit / Byte.SIZE) << Byte.SIZE;
      int value = 1 << (bit % Byte.SIZE);
      for (int lower = 0; lower < value; lower++) {
        table[first + value + lower] = table[first + lower] ^ crc;
      }
    }
    return table;
  }

  private static int advance(int crc) {
    return ADVANCED[crc & 0xff]
        ^ ADVANCED[0x100 | (crc >>> 8 & 0xff)]
        ^ ADVANCED[0x200 | (crc >>> 16 & 0xff)]
        ^ ADVANCED[0x300 | crc >>> 24];
  }

  /**
   * Checks a long stretch for as far as that can be done in batches, and they pass. Returns the
   * offset from which on its blocks must still be checked one by one.
   */
  static long passedUpTo(StoredFile file, long from, long to) {
    long at = from & -BLOCK_BYTES;
    long end = Math.min(to + BLOCK_BYTES - 1, file.size()) & -BLOCK_BYTES;
    while (end - at >= FEWEST_BLOCKS * BLOCK_BYTES) {
      int blocks = (int) Math.min(MOST_BLOCKS, (end - at) / BLOCK_BYTES);
      BlockBatch batch = OF_THREAD.get();
      batch.start(blocks);
      for (int block = 0; block < blocks; block++) {
        batch.add(file, at + (long) block * BLOCK_BYTES);
      }
      if (!batch.passes()) {
        break;
      }
      at += (long) blocks * BLOCK_BYTES;
    }
    return at;
  }

  /** Loads all that checking a block will read. The result means nothing, but must be used. */
  public static int touch(StoredFile file, long blockAt) {
    MemorySegment body = file.unchecked();
    return file.touchChecksum(blockAt)
        + body.get(BYTE, blockAt)
        + body.get(BYTE, blockAt + LINE_BYTES)
        + body.get(BYTE, blockAt + 2 * LINE_BYTES)
        + body.get(BYTE, blockAt + 3 * LINE_BYTES);
  }

  /** Begins a batch of at most so many blocks. */
  public void start(int blocks) {
    if (copies.length < blocks * BLOCK_BYTES) {
      copies = new byte[Math.max(blocks * BLOCK_BYTES, 2 * copies.length)];
    }
    size = 0;
    expected = 0;
  }

  public void add(StoredFile file, long blockAt) {
    int stored = file.touchChecksum(blockAt) ^ (int) (blockAt / BLOCK_BYTES);
    expected = advance(expected) ^ stored;
    BlockChecksums.copy(file.unchecked(), blockAt, copies, size);
    size += BLOCK_BYTES;
  }

  /** If not, {@link StoredFile#check} finds the block that is damaged. */
  public boolean passes() {
    var crc = new CRC32C();
    crc.update(copies, 0, size);
    return (int) crc.getValue() == expected;
  }
}
