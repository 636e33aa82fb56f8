package org.seqshard.index.spill;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Reads, from front to back, what a {@link ByteWriter} wrote. */
public final class ByteReader {
  private final MemorySegment bytes;
  private long position;

  public ByteReader(MemorySegment bytes, long position) {
    this.bytes = bytes;
    this.position = position;
  }

  public long position() {
    return position;
  }

  public boolean hasMore() {
    return position < bytes.byteSize();
  }

  public long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes.get(JAVA_BYTE, position++);
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public long signed() {
    long code = number();
    return code >>> 1 ^ -(code & 1);
  }

  public int smallNumber() {
    return (int) number();
  }

  public byte @Nullable [] blob() {
    int length = smallNumber() - 1;
    return length < 0 ? null : raw(length).toArray(JAVA_BYTE);
  }

  public @Nullable String nullableText() {
    byte[] blob = blob();
    return blob == null ? null : new String(blob, UTF_8);
  }

  public String text() {
    return requireNonNull(nullableText());
  }

  public MemorySegment raw(long length) {
    position += length;
    return bytes.asSlice(position - length, length);
  }
}
