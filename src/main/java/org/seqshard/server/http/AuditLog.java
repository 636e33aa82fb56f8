package org.seqshard.server.http;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.seqshard.common.Disk;
import org.seqshard.common.Json;
import org.seqshard.common.OwnerOnly;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who asked what, a line of JSON a request. Requests only queue their lines, so a slow or full disk
 * costs lines, which are counted, and never answers.
 */
final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int OLD_FILES = 9;

  private final Path file;
  private final long fileBytes;
  private final BlockingQueue<Map<String, Object>> queue = new ArrayBlockingQueue<>(16_384);
  private final AtomicLong lost = new AtomicLong();
  private volatile LongSupplier keptFree = () -> 0;
  private boolean failing;

  AuditLog(Path file, long fileBytes) {
    this.file = file;
    this.fileBytes = fileBytes;
  }

  void keepFree(LongSupplier bytes) {
    keptFree = bytes;
  }

  void add(Map<String, Object> line) {
    if (!queue.offer(line)) {
      lost.incrementAndGet();
    }
  }

  long lostLines() {
    return lost.get();
  }

  synchronized void flush() {
    List<Map<String, Object>> lines = new ArrayList<>();
    if (queue.drainTo(lines) == 0) {
      return;
    }
    try {
      Disk.requireFree(file.resolveSibling("."), keptFree.getAsLong());
      rotateIfFull();
      try (var out = new BufferedOutputStream(OwnerOnly.append(file), 1 << 16)) {
        for (var line : lines) {
          out.write(Json.write(line));
          out.write('\n');
        }
      }
      failing = false;
    } catch (IOException e) {
      lost.addAndGet(lines.size());
      if (!failing) {
        LOG.warn("Cannot write the audit log: {}", e.toString());
      }
      failing = true;
    }
  }

  private void rotateIfFull() throws IOException {
    if (Files.exists(file) && Files.size(file) >= fileBytes) {
      for (int age = OLD_FILES; age > 0; age--) {
        if (Files.exists(aged(age - 1))) {
          Files.move(aged(age - 1), aged(age), REPLACE_EXISTING);
        }
      }
    }
  }

  private Path aged(int age) {
    return age == 0 ? file : file.resolveSibling(file.getFileName() + "." + age);
  }
}
