package org.seqshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.seqshard.common.ChildJvm;
import org.seqshard.tools.cli.Main;

class FolderLockTest {
  @ParameterizedTest
  @CsvSource({"secret, rwx------", "thesis.tex, rwxr-xr-x"})
  void folderMadeForANodeBecomesItsOwnersOnly(String content, String mode, @TempDir Path folder)
      throws IOException {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.createFile(folder.resolve(content));

    new FolderLock(folder, Duration.ZERO).close();

    assertEquals(mode, PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)));
  }

  /** A service manager starts no node again that has ended for a mistake of its user's. */
  @Test
  void folderThatIsStillInUseIsAFailureThatMayPass(@TempDir Path folder)
      throws IOException, InterruptedException {
    try (var _ = new FolderLock(folder, Duration.ZERO)) {
      Process node = ChildJvm.start("-ea", Main.class, "node", "--create", "--dir=" + folder);

      assertEquals(4, node.waitFor());
    }
  }
}
