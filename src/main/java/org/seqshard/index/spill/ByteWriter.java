package org.seqshard.index.spill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable buffer of varints and length-prefixed bytes, which {@link ByteReader} reads back. */
public final class ByteWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[256];
  private int size;

  public ByteWriter clear() {
    size = 0;
    return this;
  }

  public int size() {
    return size;
  }

  /** What has been written, valid until the next write. */
  public MemorySegment segment() {
    return MemorySegment.ofArray(bytes).asSlice(0, size);
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Seven bits a byte, low bits first, so a negative number takes ten bytes. */
  public ByteWriter number(long value) {
    reserve(MAX_VARINT_BYTES);
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  /** A number of either sign, in few bytes if it is near zero. */
  public ByteWriter signed(long value) {
    return number(value << 1 ^ value >> 63);
  }

  /** The length plus one, or zero for null, and then the bytes. */
  public ByteWriter blob(byte @Nullable [] blob) {
    return blob == null ? number(0) : number(blob.length + 1L).raw(blob);
  }

  private ByteWriter raw(byte[] source) {
    reserve(source.length);
    System.arraycopy(source, 0, bytes, size, source.length);
    size += source.length;
    return this;
  }

  public ByteWriter text(@Nullable String text) {
    return blob(text == null ? null : text.getBytes(UTF_8));
  }

  public ByteWriter raw(byte value) {
    reserve(1);
    bytes[size++] = value;
    return this;
  }

  public ByteWriter raw(MemorySegment source) {
    int length = Math.toIntExact(source.byteSize());
    reserve(length);
    MemorySegment.copy(source, ValueLayout.JAVA_BYTE, 0, bytes, size, length);
    size += length;
    return this;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    }
  }
}
