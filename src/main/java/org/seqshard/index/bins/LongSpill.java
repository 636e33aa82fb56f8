package org.seqshard.index.bins;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.seqshard.index.spill.Spill;

/** A {@link Spill} of little-endian longs. */
final class LongSpill implements AutoCloseable {
  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 14).order(ByteOrder.LITTLE_ENDIAN);
  private final Spill spill;

  LongSpill(Path folder) {
    this.spill = new Spill(folder);
  }

  void add(long value) {
    if (!buffer.putLong(value).hasRemaining()) {
      flush();
    }
  }

  MemorySegment read() {
    flush();
    return spill.read();
  }

  private void flush() {
    spill.write(MemorySegment.ofBuffer(buffer.flip()));
    buffer.clear();
  }

  @Override
  public void close() {
    spill.close();
  }
}
