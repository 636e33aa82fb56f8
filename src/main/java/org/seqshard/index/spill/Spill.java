package org.seqshard.index.spill;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.FileFormat;

/**
 * Bytes that are appended and then read. All but the last 256 KiB go to a temporary file, which is
 * checked when it is read and again when it is closed. Damage throws UNAVAILABLE.
 */
public final class Spill implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 18;

  private final Path folder;
  private final ByteWriter buffer = new ByteWriter();
  private final CRC32C written = new CRC32C();
  private @Nullable FileChannel file;
  private @Nullable MemorySegment lastRead;
  private @Nullable Arena mapping;
  private long flushedBytes;
  private long size;

  public Spill(Path folder) {
    this.folder = folder;
  }

  public long size() {
    return size;
  }

  public void write(MemorySegment bytes) {
    buffer.raw(bytes);
    size += bytes.byteSize();
    if (size - flushedBytes > BUFFER_BYTES) {
      flush();
    }
  }

  /** All that was written, valid until the next write or {@link #close}. */
  @SuppressWarnings("MustBeClosedChecker") // The mapping is closed with this spill.
  public MemorySegment read() {
    if (file == null) {
      return buffer.segment();
    }
    flush();
    if (mapping == null) {
      mapping = Arena.ofShared();
    }
    try {
      lastRead = file.map(FileChannel.MapMode.READ_ONLY, 0, size, mapping);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    check(lastRead);
    return lastRead;
  }

  private void check(MemorySegment all) {
    if (FileFormat.checksum(all) != (int) written.getValue()) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "A temporary file in " + folder + " was damaged. Try again, and check that disk.");
    }
  }

  private void flush() {
    try {
      if (file == null) {
        Files.createDirectories(folder);
        Path path = Files.createTempFile(folder, "spill", ".tmp");
        file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
      }
      written.update(buffer.segment().asByteBuffer());
      for (ByteBuffer rest = buffer.segment().asByteBuffer(); rest.hasRemaining(); ) {
        file.write(rest);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.clear();
    flushedBytes = size;
  }

  @Override
  public void close() {
    try {
      if (lastRead != null && lastRead.byteSize() == flushedBytes) {
        check(lastRead);
      }
    } finally {
      lastRead = null;
      release();
    }
  }

  private void release() {
    if (mapping != null) {
      mapping.close();
      mapping = null;
    }
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
