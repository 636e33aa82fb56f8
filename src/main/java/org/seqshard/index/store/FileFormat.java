package org.seqshard.index.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * The frame of every stored file. All numbers are little-endian.
 *
 * <pre>
 * header     64 bytes: magic (8), kind (4), format version (4), zeros
 * body       whatever the kind's writer put there
 * checksums  4 bytes for each block of the body, of which the last may be short:
 *            its CRC-32C, exclusive-or its number
 * footer     4 bytes: CRC-32C of all before it
 * </pre>
 *
 * A file's name is the first 128 bits of the SHA-256 of all of it, in hex.
 */
public final class FileFormat {
  public static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
  public static final ValueLayout.OfByte BYTE = ValueLayout.JAVA_BYTE;

  public static final HashFunction DIGEST = Hashing.sha256();

  /** The unit in which a body is checked. Its checksums add 1.6% to a file. */
  public static final int BLOCK_BYTES = 256;

  /** "seqshard" in ASCII. */
  static final long MAGIC = 0x6472_6168_7371_6573L;

  /** The one format version that all kinds of file share. */
  public static final int VERSION = 4;

  /** What release 0.1.0 wrote. Such a file is copied and migrated, but answers no query. */
  static final int RELEASED_VERSION = 3;

  static final int HEADER_BYTES = 64;
  static final int FOOTER_BYTES = 4;

  private static final int NAME_BYTES = 16;
  private static final int CHECKSUM_STEP_BYTES = 1 << 14;

  private FileFormat() {}

  /** The name of a file with this {@link #DIGEST}. */
  public static String name(HashCode digest) {
    return HexFormat.of().formatHex(digest.asBytes(), 0, NAME_BYTES);
  }

  /** The CRC-32C of bytes of any size, mapped or not. */
  public static int checksum(MemorySegment bytes) {
    var crc = new CRC32C();
    byte[] copy = new byte[(int) Math.min(CHECKSUM_STEP_BYTES, bytes.byteSize())];
    for (long at = 0; at < bytes.byteSize(); at += copy.length) {
      int step = (int) Math.min(copy.length, bytes.byteSize() - at);
      MemorySegment.copy(bytes, BYTE, at, copy, 0, step);
      crc.update(copy, 0, step);
    }
    return (int) crc.getValue();
  }
}
