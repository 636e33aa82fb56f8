package org.seqshard.store;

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
    try (var channel = FileChannel.open(file, READ, WRITE)) {
      FileTime modified = Files.getLastModifiedTime(file);
      ByteBuffer one = ByteBuffer.allocate(1);
      channel.read(one, bit / Byte.SIZE);
      one.put(0, (byte) (one.get(0) ^ (1 << (bit % Byte.SIZE))));
      channel.write(one.clear(), bit / Byte.SIZE);
      Files.setLastModifiedTime(file, modified);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
