package org.seqshard.index.store;

import static java.nio.file.StandardOpenOption.READ;
import static org.seqshard.index.store.FileFormat.FOOTER_BYTES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Checks a file straight from the disk, so that it takes no cache from those that queries read. */
final class DiskCheck {
  /** A query's page fault may have to wait behind one read. */
  private static final int STEP_BYTES = 256 << 10;

  private static final int ALIGNMENT = 64 << 10;

  /** The CRC-32C of any bytes that end with the CRC-32C of the rest. */
  private static final long RESIDUE = 0x4867_4bc7L;

  private DiskCheck() {}

  /** False is no proof of damage: some file systems cannot be read in this way. */
  static boolean passes(Path path) {
    try (var channel = FileChannel.open(path, READ, direct());
        var arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(STEP_BYTES, ALIGNMENT).asByteBuffer();
      var crc = new CRC32C();
      long size = channel.size();
      for (long at = 0; at < size; at += STEP_BYTES) {
        if (channel.read(buffer.clear(), at) != Math.min(STEP_BYTES, size - at)) {
          return false;
        }
        crc.update(buffer.flip());
      }
      return size > FOOTER_BYTES && crc.getValue() == RESIDUE;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
      return false;
    }
  }

  /** By name, since the compiler's warning about this class cannot be suppressed. */
  private static OpenOption direct() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}
