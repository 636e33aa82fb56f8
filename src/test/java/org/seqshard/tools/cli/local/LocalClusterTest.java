package org.seqshard.tools.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.ChildJvm;
import org.seqshard.common.Disk;
import org.seqshard.tools.cli.Main;
import org.seqshard.tools.client.Client;

class LocalClusterTest {
  @TempDir Path home;

  /** In a process of its own, which notes the cluster as the last one in this home. */
  private int tryUp(Path dir, String option) throws IOException, InterruptedException {
    return ChildJvm.start("-Duser.home=" + home, Main.class, "up", "--dir=" + dir, option)
        .waitFor();
  }

  private void up(Path dir, String option) throws IOException, InterruptedException {
    assertEquals(0, tryUp(dir, option));
  }

  private static void down(Path dir) throws IOException {
    try (var cluster = new LocalCluster(new ClusterFolder(dir))) {
      cluster.down();
    }
  }

  /** The first is the one that would be given the flag. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void recoveryGoesOnWithoutANodeThatCannotStart(int broken, @TempDir Path dir)
      throws IOException, InterruptedException {
    try {
      up(dir, "--port=" + Ports.freeBlock(12));
      down(dir);
      Disk.delete(dir.resolve("node-" + broken));
      Files.createFile(dir.resolve("node-" + broken));

      assertEquals(4, tryUp(dir, "--recover"));

      var folder = new ClusterFolder(dir);
      try (var client = new Client(folder.urls(), folder.token())) {
        assertEquals(0, client.versions().versions().getLast().version());
      }
    } finally {
      down(dir);
    }
  }

  @Test
  void recoveryIsLeftToTheLastNodeToStartEvenIfTheFirstHasNoFolder(@TempDir Path dir)
      throws IOException, InterruptedException {
    try {
      up(dir, "--port=" + Ports.freeBlock(12));
      down(dir);
      Disk.delete(dir.resolve("node-0"));

      up(dir, "--recover");

      List<ProcessHandle> byStart =
          IntStream.range(0, 3)
              .mapToObj(
                  node -> new NodeProcess(new ClusterFolder(dir), node).running().orElseThrow())
              .sorted(Comparator.comparing(node -> node.info().startInstant().orElseThrow()))
              .toList();
      for (ProcessHandle node : byStart) {
        // The handle cuts a long command line short.
        String command = Files.readString(Path.of("/proc/" + node.pid(), "cmdline"));
        assertEquals(node.equals(byStart.getLast()), command.contains("--recover"));
      }
    } finally {
      down(dir);
    }
  }
}
