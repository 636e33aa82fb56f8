package org.seqshard.index.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hasher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Disk;

/** Raw bytes on their way to becoming a stored file. Closing it unpublished leaves nothing. */
public final class PendingFile implements AutoCloseable {
  static final String SUFFIX = ".tmp";
  private static final int STEP_BYTES = 1 << 18;

  private final Path folder;
  private final @Nullable FolderSync durable;
  private final LongSupplier keptFree;
  private final Path path;
  private final FileChannel channel;
  private final Hasher digest = FileFormat.DIGEST.newHasher();

  /** Without a FolderSync, nothing is synced. */
  PendingFile(Path folder, @Nullable FolderSync durable, LongSupplier keptFree) {
    this.keptFree = keptFree;
    this.folder = folder;
    this.durable = durable;
    try {
      // A temporary file is readable by its owner only, and keeps that when renamed.
      this.path = Files.createTempFile(folder, "", SUFFIX);
      this.channel = FileChannel.open(path, WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void write(ByteBuffer bytes) {
    digest.putBytes(bytes.duplicate());
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A step at a time through the heap, where a page that cannot be read is only an error. */
  public void write(MemorySegment bytes) {
    byte[] step = new byte[(int) Math.min(STEP_BYTES, bytes.byteSize())];
    for (long at = 0; at < bytes.byteSize(); at += step.length) {
      int count = (int) Math.min(step.length, bytes.byteSize() - at);
      MemorySegment.copy(bytes, FileFormat.BYTE, at, step, 0, count);
      write(ByteBuffer.wrap(step, 0, count));
    }
  }

  /** Writes, syncs, renames and syncs the folder. Returns the name that the content earned. */
  public String publish() {
    String name = FileFormat.name(digest.hash());
    try {
      // File times are coarse. Backdated, the file shows a write that follows within one tick.
      Files.setLastModifiedTime(path, FileTime.from(Instant.now().minusSeconds(1)));
      if (durable != null) {
        channel.force(true);
        requireRoomLeft(name);
        durable.expect(name);
      } else {
        requireRoomLeft(name);
      }
      Files.move(path, folder.resolve(name), ATOMIC_MOVE);
      if (durable != null) {
        // Another writer of the same content may have settled the name before this rename.
        durable.expect(name);
        durable.require(name);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return name;
  }

  /** A file that takes the place of its damaged copy needs none. */
  private void requireRoomLeft(String name) throws IOException {
    long kept = keptFree.getAsLong();
    if (kept > 0 && !Files.exists(folder.resolve(name))) {
      Disk.requireFree(folder, kept);
    }
  }

  @Override
  public void close() {
    try (channel) {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
