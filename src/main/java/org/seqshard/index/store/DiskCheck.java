package org.seqshard.index.store;

import static java.nio.file.StandardOpenOption.READ;
import static org.seqshard.index.store.FileFormat.FOOTER_BYTES;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Checks the files of one folder straight from the disk. The system's cache would hide damage, and
 * belongs to the files that queries read. Thread-safe.
 */
class DiskCheck {
  /** A query's page fault may have to wait behind one read. */
  private static final int STEP_BYTES = 256 << 10;

  private static final int ALIGNMENT = 64 << 10;

  /** The CRC-32C of any bytes that end with the CRC-32C of the rest. */
  private static final long RESIDUE = 0x4867_4bc7L;

  sealed interface Verdict {
    record Sound() implements Verdict {}

    /** The bytes are wrong, or cannot be read. */
    record Damaged(String how) implements Verdict {}

    /** Some file systems cannot be read in this way. */
    record Unknown() implements Verdict {}
  }

  /** An error tells of the file only where another has been read, since it has no code. */
  private volatile boolean supported;

  Verdict of(Path path) {
    try {
      boolean sound = hasItsChecksum(path);
      supported = supported || sound;
      return sound ? new Verdict.Sound() : new Verdict.Damaged("its checksum on the disk is wrong");
    } catch (ClosedByInterruptException
        | ReflectiveOperationException
        | UnsupportedOperationException _) {
      return new Verdict.Unknown();
    } catch (IOException e) {
      return supported
          ? new Verdict.Damaged("it cannot be read (" + e + ")")
          : new Verdict.Unknown();
    }
  }

  boolean hasItsChecksum(Path path) throws IOException, ReflectiveOperationException {
    try (var channel = FileChannel.open(path, READ, direct());
        var arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(STEP_BYTES, ALIGNMENT).asByteBuffer();
      var crc = new CRC32C();
      long size = channel.size();
      for (long at = 0; at < size; at += STEP_BYTES) {
        if (channel.read(buffer.clear(), at) != Math.min(STEP_BYTES, size - at)) {
          throw new IOException("a read at " + at + " ended early");
        }
        crc.update(buffer.flip());
      }
      return size > FOOTER_BYTES && crc.getValue() == RESIDUE;
    }
  }

  /** By name, since the compiler's warning about this class cannot be suppressed. */
  private static OpenOption direct() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }
}
