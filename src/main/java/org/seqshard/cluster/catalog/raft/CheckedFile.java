package org.seqshard.cluster.catalog.raft;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.hash.HashingOutputStream;
import com.google.common.io.ByteStreams;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.seqshard.common.OwnerOnly;

/**
 * One protobuf message in a file, followed by its CRC-32C in four little-endian bytes. It is
 * streamed, since the heap may have no room for a copy of the catalog.
 */
public final class CheckedFile {
  private CheckedFile() {}

  /** Replaces the file in one step, durably. */
  public static void write(Path path, MessageLite message) throws IOException {
    OwnerOnly.write(
        path,
        out -> {
          var summed = new HashingOutputStream(Hashing.crc32c(), out);
          message.writeTo(summed);
          out.write(summed.hash().asBytes());
        });
  }

  public static <T> T read(Path path, Parser<T> parser) throws IOException {
    try (var file = FileChannel.open(path)) {
      var in = new BufferedInputStream(Channels.newInputStream(file));
      long length = Math.max(0, file.size() - Integer.BYTES);
      var summed = new HashingInputStream(Hashing.crc32c(), ByteStreams.limit(in, length));
      // A pass of its own, since a parser may skip bytes, which are then not summed.
      ByteStreams.exhaust(summed);
      if (!Arrays.equals(summed.hash().asBytes(), in.readAllBytes())) {
        throw new IOException(path + " is damaged: its checksum is wrong.");
      }
      return parser.parseFrom(ByteStreams.limit(Channels.newInputStream(file.position(0)), length));
    } catch (InvalidProtocolBufferException e) {
      throw new IOException(path + " is damaged: " + e.getMessage(), e);
    }
  }
}
