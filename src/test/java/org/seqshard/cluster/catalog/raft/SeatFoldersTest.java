package org.seqshard.cluster.catalog.raft;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.wire.LedgerImage;

class SeatFoldersTest {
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
