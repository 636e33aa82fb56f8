package org.seqshard.tools.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.common.Patience;

class NodeProcessTest {
  /** Once it is started, it waits for ever to read its secret from the pipe. */
  @Test
  void nodeWhoseIdCannotBeSavedIsNotLeftRunning(@TempDir Path dir)
      throws IOException, InterruptedException {
    Path pipe = dir.resolve("secret");
    assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
    Files.createDirectories(dir.resolve("node-0.pid/in-the-way"));
    var node = new NodeProcess(new ClusterFolder(dir), 0);
    try {
      assertThrows(IOException.class, () -> node.start(2, List.of("--secret-file=" + pipe)));

      var _ = Patience.await(Duration.ofMinutes(1), () -> processesOf(dir).isEmpty());
      assertEquals(List.of(), processesOf(dir));
    } finally {
      processesOf(dir).forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static List<ProcessHandle> processesOf(Path dir) {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(dir + "/"))
        .toList();
  }
}
