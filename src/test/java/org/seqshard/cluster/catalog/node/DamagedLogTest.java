package org.seqshard.cluster.catalog.node;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.seqshard.cluster.catalog.raft.SeatFolders;
import org.seqshard.wire.Remains;

/** A log that damage has made shorter never passes for all that its voter voted on. */
@Execution(ExecutionMode.CONCURRENT)
class DamagedLogTest {
  @TempDir Path root;

  private static Path segment(Path folder) throws IOException {
    try (var paths = Files.walk(folder)) {
      return paths
          .filter(path -> path.toString().contains("log_inprogress"))
          .collect(onlyElement());
    }
  }

  private Path snapshot() throws IOException {
    try (var paths = Files.walk(root)) {
      return paths.filter(p -> p.toString().matches(".*snapshot[._\\d]+")).collect(onlyElement());
    }
  }

  /** Without the zeros that reserve room for more entries. */
  private static int written(Path segment) throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    int end = bytes.length;
    while (bytes[end - 1] == 0) {
      end--;
    }
    return end;
  }

  private static void flip(Path segment, int at, int bits) throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    bytes[at] ^= (byte) bits;
    Files.write(segment, bytes);
  }

  @Test
  void versionBehindTheDamageIsNotMadeAgain() throws IOException {
    try (var nodes = Nodes.withOneCopy(root, 1)) {
      nodes.commit(0);
      Path segment = segment(nodes.folder(0));
      int withinVersionTwo = written(segment) + 40;
      Nodes.await(() -> nodes.saved(0).filter(state -> state.version() == 1).isPresent());
      byte[] early = Files.readAllBytes(nodes.folder(0).resolve("state"));
      nodes.commit(0);
      nodes.commit(0);
      nodes.kill(0);
      Files.write(nodes.folder(0).resolve("state"), early);
      flip(segment, withinVersionTwo, 0xff);

      nodes.start(0);
      assertTrue(nodes.read(0) > 3);
    }
  }

  @Test
  void logWithoutItsSnapshotLacksSomething() throws IOException {
    try (var nodes = Nodes.withOneCopy(root, 1)) {
      nodes.commit(0);
    }
    Files.delete(snapshot());

    assertTrue(new SeatFolders(root.resolve("node-0/seats")).best().getLacksLog());
  }

  @Test
  void damagedSnapshotMayHoldPurgedRecords() throws IOException {
    try (var nodes = Nodes.withOneCopy(root, 1)) {
      nodes.commit(0);
    }
    var seats = new SeatFolders(root.resolve("node-0/seats"));
    assertFalse(seats.holdRecordsBefore(0));
    flip(snapshot(), 40, 1);

    assertTrue(seats.holdRecordsBefore(0));
  }

  @Test
  void everyDamagedByteIsNoticed() throws IOException {
    try (var nodes = Nodes.withOneCopy(root, 1)) {
      nodes.commit(0);
      nodes.commit(0);
    }
    Path seats = root.resolve("node-0/seats");
    Path segment = segment(seats);
    int end = written(segment);
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), end + 16));
    Remains whole = new SeatFolders(seats).best();
    assertEquals(2, whole.getLedger().getCatalog().getHead().getVersion());
    assertFalse(whole.getLacksLog());

    for (int at = 0; at < end; at++) {
      for (int bits : new int[] {0x40, 0xff}) {
        flip(segment, at, bits);
        assertTrue(new SeatFolders(seats).best().getLacksLog(), "byte " + at);
        flip(segment, at, bits);
      }
    }
  }
}
