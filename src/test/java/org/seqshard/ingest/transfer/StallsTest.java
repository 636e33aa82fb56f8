package org.seqshard.ingest.transfer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.cluster.catalog.MemoryCatalog;
import org.seqshard.cluster.catalog.Tokens;
import org.seqshard.cluster.net.OwnDisk;
import org.seqshard.cluster.net.Peers;
import org.seqshard.cluster.net.Security;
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
  void comparisonThatIsHeldUpCountsAsStuckUntilItEnds() {
    try (var peers = new Peers(new Security(Tokens.generate()))) {
      OwnDisk own = peers.ownDisk();
      Catalog real = new MemoryCatalog(LoadCluster.SETTINGS, List.of("a")).at("a");
      var wasStuck = new AtomicBoolean();
      Catalog heldUp =
          Reflection.newProxy(
              Catalog.class,
              (_, method, arguments) -> {
                assertTrue(Patience.await(LONG, own::isComparisonStuck));
                wasStuck.set(true);
                return method.invoke(real, arguments);
              });
      own.setSilentSeconds(20);

      new Stalls(heldUp, peers).judgeOwnDisk();

      assertTrue(wasStuck.get());
      assertFalse(own.isComparisonStuck());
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
