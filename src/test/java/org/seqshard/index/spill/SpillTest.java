package org.seqshard.index.spill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.BitRot;

@EnabledOnOs(OS.LINUX)
class SpillTest {
  @TempDir Path folder;

  @Test
  void damageFailsTheReadOrElseTheClose() throws IOException {
    var spill = new Spill(folder);
    spill.write(MemorySegment.ofArray(new byte[1 << 20]));
    Path file = openFile();

    BitRot.flip(file, 12_345);
    assertEquals(ErrorCode.UNAVAILABLE, assertThrows(SeqshardException.class, spill::read).code());
    BitRot.flip(file, 12_345);
    assertEquals(1 << 20, spill.read().byteSize());
    BitRot.flip(file, 7_654_321);
    assertEquals(ErrorCode.UNAVAILABLE, assertThrows(SeqshardException.class, spill::close).code());
  }

  /** A spill's file has no name in its folder. */
  private Path openFile() throws IOException {
    try (var descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).startsWith(folder.toRealPath())) {
            return descriptor;
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed it.
        }
      }
    }
    throw new AssertionError("The spill has no file.");
  }
}
