package org.seqshard.index.store;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/** Damage as a disk does it: open mappings see it, and the file's size and time do not change. */
public final class BitRot {
  private BitRot() {}

  /** A second flip of the same bit mends the file. */
  public static void flip(Path file, long bit) {
    flip(file, bit / Byte.SIZE, new byte[] {(byte) (1 << (bit % Byte.SIZE))});
  }

  /** Flips the bits that are set in a pattern, which is laid over the file at an offset. */
  public static void flip(Path file, long offset, byte[] pattern) {
    try (var channel = FileChannel.open(file, READ, WRITE)) {
      FileTime modified = Files.getLastModifiedTime(file);
      byte[] bytes = new byte[pattern.length];
      channel.read(ByteBuffer.wrap(bytes), offset);
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] ^= pattern[i];
      }
      channel.write(ByteBuffer.wrap(bytes), offset);
      Files.setLastModifiedTime(file, modified);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
