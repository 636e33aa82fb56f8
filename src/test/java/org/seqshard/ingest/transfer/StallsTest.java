package org.seqshard.ingest.transfer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.net.OwnDisk;
import org.seqshard.common.Patience;
import org.seqshard.ingest.LoadCluster;

class StallsTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  @Test
  void silenceIsSharedOnlyWhileOtherDisksAreSilentToo(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 3)) {
      List<OwnDisk> disks = cluster.nodes.stream().map(node -> node.peers.ownDisk()).toList();

      disks.forEach(disk -> disk.setSilentSeconds(20));
      assertTrue(Patience.await(LONG, disks.getFirst()::isSilenceShared));
      assertEquals(1, cluster.nodes.getFirst().loads.problems().size());

      disks.subList(1, 3).forEach(disk -> disk.setSilentSeconds(0));
      assertTrue(Patience.await(LONG, () -> !disks.getFirst().isSilenceShared()));
    }
  }

  @Test
  void silenceIsSharedWhileNoOtherNodeAnswers(@TempDir Path folder) {
    try (var cluster = new LoadCluster(folder, 3)) {
      OwnDisk own = cluster.nodes.getFirst().peers.ownDisk();
      cluster.nodes.subList(1, 3).forEach(LoadCluster.Node::kill);

      own.setSilentSeconds(20);

      assertTrue(Patience.await(LONG, own::isSilenceShared));
    }
  }
}
