package org.seqshard.index.regions;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.MemorySegment;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.store.FileFormat;
import org.seqshard.index.store.StoredFile;

/**
 * A block's texts and other blobs, known by their offsets. Checks what it reads, for one request.
 */
final class Pool {
  private static final int MAX_LENGTH_BYTES = 5;

  private final StoredFile file;
  private final long start;
  private final long bytes;

  /** Blobs are checked singly until that has cost as much as checking them all. */
  private long singleChecksLeft;

  Pool(StoredFile file, long start, long bytes) {
    this.file = file;
    this.start = start;
    this.bytes = bytes;
    this.singleChecksLeft = bytes / FileFormat.BLOCK_BYTES / 2;
  }

  long bytes() {
    return bytes;
  }

  /** Takes a blob's offset, or a {@link NumberedName#place}. */
  byte @Nullable [] blob(long offset) {
    if (offset <= 0) {
      return offset == 0 ? null : NumberedName.read(this, offset);
    }
    long at = start + offset;
    if (singleChecksLeft > 0) {
      singleChecksLeft--;
      var length = new ByteReader(file.read(at, MAX_LENGTH_BYTES), 0);
      long size = length.number() - 1;
      return file.read(at + length.position(), size).toArray(JAVA_BYTE);
    }
    checkAll();
    return new ByteReader(file.unchecked(), at).blob();
  }

  /** Whether any blob is one of these texts, of which none has more bytes than given. */
  boolean hasAny(Set<String> texts, int mostBytes) {
    checkAll();
    for (var in = new ByteReader(file.unchecked(), start + 1); in.position() < start + bytes; ) {
      MemorySegment blob = in.raw(in.number() - 1);
      if (blob.byteSize() <= mostBytes
          && texts.contains(new String(blob.toArray(JAVA_BYTE), UTF_8))) {
        return true;
      }
    }
    return false;
  }

  private void checkAll() {
    if (singleChecksLeft >= 0) {
      file.check(start, bytes);
      singleChecksLeft = -1;
    }
  }
}
