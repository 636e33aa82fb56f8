package org.seqshard.cluster.catalog.raft;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Bytes;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.io.function.Uncheck;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.wire.LedgerImage;

class SeatFoldersTest {
  /** The new bytes lie in the part that the reader has already passed or buffered. */
  @Test
  void segmentThatGrowsWhileItIsReadIsNotTakenForDamaged(@TempDir Path root) throws IOException {
    Path segment = root.resolve("log_inprogress_1");
    int header = SegmentedRaftLogFormat.getHeaderLength();
    try (var log =
        new SegmentedRaftLogOutputStream(
            segment.toFile(), false, 1 << 16, 1 << 10, ByteBuffer.allocate(1 << 12))) {
      log.write(LogEntryProto.newBuilder().setTerm(1).setIndex(1).build());
    }
    byte[] one = Files.readAllBytes(segment);
    Files.write(segment, Arrays.copyOf(one, 1 << 10));
    byte[] two = Bytes.concat(one, Arrays.copyOfRange(one, header, one.length));

    assertTrue(
        LogSegments.read(
            List.of(segment),
            _ -> Uncheck.run(() -> Files.write(segment, two, StandardOpenOption.WRITE))));
  }

  /** As it is just after a running voter has made it. */
  @Test
  void lookForPurgedRecordsLeavesAnEmptySegmentInPlace(@TempDir Path root) throws IOException {
    Path log = Files.createDirectories(root.resolve("1-1/group/current"));
    Path segment = Files.createFile(log.resolve("log_inprogress_1"));

    assertFalse(new SeatFolders(root).holdRecordsBefore(7));

    assertTrue(Files.exists(segment));
  }

  /** A link to itself fails a look-up as a failing disk does. */
  @Test
  void folderThatCannotBeLookedUpIsNotTakenForEmpty(@TempDir Path root) throws IOException {
    Path seats = Files.createSymbolicLink(root.resolve("seats"), Path.of("seats"));

    assertThrows(UncheckedIOException.class, new SeatFolders(seats)::best);
    assertTrue(new SeatFolders(seats).holdRecordsBefore(7));
  }

  @Test
  void damagedSegmentMayHidePurgedRecords(@TempDir Path root) throws IOException {
    Path segment = Files.createDirectories(root.resolve("1-1/group/current")).resolve("log_1-2");
    try (var log =
        new SegmentedRaftLogOutputStream(
            segment.toFile(), false, 1 << 16, 1 << 10, ByteBuffer.allocate(1 << 12))) {
      log.write(LogEntryProto.newBuilder().setTerm(1).setIndex(1).build());
      log.write(LogEntryProto.newBuilder().setTerm(1).setIndex(2).build());
    }
    assertFalse(new SeatFolders(root).holdRecordsBefore(7));

    byte[] bytes = Files.readAllBytes(segment);
    bytes[SegmentedRaftLogFormat.getHeaderLength() + 2] ^= 2;
    Files.write(segment, bytes);

    assertTrue(new SeatFolders(root).holdRecordsBefore(7));
  }

  @Test
  void lookForPurgedRecordsMakesNoCopyOfTheCatalog(@TempDir Path root) throws IOException {
    var image = LedgerImage.newBuilder();
    image.getCatalogBuilder().getHeadBuilder().setVersion(7);
    String notes = "x".repeat(16_000);
    for (int i = 0; i < 4_000; i++) {
      image.getCatalogBuilder().addSamplesBuilder().putAttributes("notes", notes);
    }
    Path snapshot = Files.createDirectories(root.resolve("1-1/group/sm")).resolve("snapshot.1_1");
    CheckedFile.write(snapshot, image.build());
    var seats = new SeatFolders(root);
    assertTrue(seats.holdRecordsBefore(8));

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    assertFalse(seats.holdRecordsBefore(7));

    assertTrue(threads.getCurrentThreadAllocatedBytes() - before < Files.size(snapshot) / 4);
  }
}
