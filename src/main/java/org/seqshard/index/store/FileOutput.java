package org.seqshard.index.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.seqshard.index.store.FileFormat.FOOTER_BYTES;
import static org.seqshard.index.store.FileFormat.HEADER_BYTES;

import com.carrotsearch.hppc.cursors.IntCursor;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/** Writes the body of a new file from front to back, little-endian. Not thread-safe. */
public final class FileOutput implements AutoCloseable {
  private final PendingFile file;
  private final FileKind kind;
  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 17).order(LITTLE_ENDIAN);
  private final CRC32C checksum = new CRC32C();
  private final BlockChecksums blocks = new BlockChecksums();
  private long flushedBytes;

  FileOutput(PendingFile file, FileKind kind) {
    this.file = file;
    this.kind = kind;
    buffer.putLong(FileFormat.MAGIC).putInt(kind.getNumber()).putInt(FileFormat.VERSION);
    buffer.position(HEADER_BYTES);
  }

  /** The offset in the body of the next byte written. */
  public long position() {
    return flushedBytes + buffer.position() - HEADER_BYTES;
  }

  public void writeByte(int value) {
    room(Byte.BYTES).put((byte) value);
  }

  public void writeInt(int value) {
    room(Integer.BYTES).putInt(value);
  }

  public void writeLong(long value) {
    room(Long.BYTES).putLong(value);
  }

  public void write(byte[] bytes) {
    write(MemorySegment.ofArray(bytes));
  }

  public void write(MemorySegment bytes) {
    for (long at = 0; at < bytes.byteSize(); ) {
      int step = (int) Math.min(room(1).remaining(), bytes.byteSize() - at);
      MemorySegment.copy(bytes, FileFormat.BYTE, at, buffer.array(), buffer.position(), step);
      buffer.position(buffer.position() + step);
      at += step;
    }
  }

  /** Pads with zeros up to a multiple of this many bytes. */
  public void align(int bytes) {
    while (position() % bytes != 0) {
      writeByte(0);
    }
  }

  /** Ends the file and puts it in its store. */
  public FileRef finish() {
    flush();
    for (IntCursor block : blocks.finish()) {
      if (!buffer.hasRemaining()) {
        drain();
      }
      buffer.putInt(block.value);
    }
    drain();
    file.write(buffer.putInt((int) checksum.getValue()).flip());
    return FileRef.newBuilder()
        .setName(file.publish())
        .setKind(kind)
        .setFormat(FileFormat.VERSION)
        .setBytes(flushedBytes + FOOTER_BYTES)
        .build();
  }

  private ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      flush();
    }
    return buffer;
  }

  private void flush() {
    blocks.add(buffer.array(), flushedBytes == 0 ? HEADER_BYTES : 0, buffer.position());
    drain();
  }

  private void drain() {
    checksum.update(buffer.array(), 0, buffer.position());
    flushedBytes += buffer.position();
    file.write(buffer.flip());
    buffer.clear();
  }

  /** Drops the file unless it was finished. */
  @Override
  public void close() {
    file.close();
  }
}
