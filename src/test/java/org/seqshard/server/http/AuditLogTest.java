package org.seqshard.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @TempDir Path folder;

  @Test
  void tenFilesAreKept() throws IOException {
    var log = new AuditLog(folder.resolve("audit.log"), 1);
    for (int line = 1; line <= 12; line++) {
      log.add(Map.of("n", line));
      log.flush();
    }

    assertEquals("{\"n\":12}\n", Files.readString(folder.resolve("audit.log")));
    assertEquals("{\"n\":3}\n", Files.readString(folder.resolve("audit.log.9")));
    assertFalse(Files.exists(folder.resolve("audit.log.10")));
  }

  @Test
  void linesDoNotTakeTheRoomKeptFree() {
    var log = new AuditLog(folder.resolve("audit.log"), 1000);
    log.keepFree(() -> Long.MAX_VALUE);
    log.add(Map.of("n", 1));
    log.flush();

    assertEquals(1, log.lostLines());
    assertFalse(Files.exists(folder.resolve("audit.log")));
  }

  @Test
  void linesThatCannotBeWrittenAreCounted() {
    var log = new AuditLog(folder.resolve("missing/audit.log"), 1000);
    log.add(Map.of("n", 1));
    log.flush();

    assertEquals(1, log.lostLines());
  }
}
