package org.seqshard.cluster.catalog.raft;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.seqshard.common.OwnerOnly;

/** One protobuf message in a file, followed by its CRC-32C in four little-endian bytes. */
public final class CheckedFile {
  private CheckedFile() {}

  /** Replaces the file in one step, durably. */
  public static void write(Path path, MessageLite message) throws IOException {
    byte[] bytes = message.toByteArray();
    OwnerOnly.write(path, Bytes.concat(bytes, checksum(bytes, bytes.length)));
  }

  public static <T> T read(Path path, Parser<T> parser) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    int length = bytes.length - Integer.BYTES;
    if (length < 0
        || !Arrays.equals(checksum(bytes, length), 0, Integer.BYTES, bytes, length, bytes.length)) {
      throw new IOException(path + " is damaged: its checksum is wrong.");
    }
    return parser.parseFrom(bytes, 0, length);
  }

  private static byte[] checksum(byte[] bytes, int length) {
    return Hashing.crc32c().hashBytes(bytes, 0, length).asBytes();
  }
}
