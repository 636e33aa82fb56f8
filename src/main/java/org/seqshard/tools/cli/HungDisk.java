package org.seqshard.tools.cli;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.seqshard.cluster.net.OwnDisk;
import org.seqshard.index.store.DiskWatch;
import org.seqshard.server.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node whose disk hangs or keeps failing. It would still answer pings, and so count as a
 * copy and hold up some queries for ever. The cluster does without a dead one, but not without all
 * of them, so storage that fails many nodes at once ends none.
 */
final class HungDisk {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int HUNG_SECONDS = 25;

  private HungDisk() {}

  static void watch(Path folder, OwnDisk own, Runnable hangUp) throws IOException {
    watch(DiskWatch.of(folder.resolve("probe"), HUNG_SECONDS), folder, own, hangUp);
  }

  static void watch(DiskWatch disk, Path folder, OwnDisk own, Runnable hangUp) {
    Thread.ofPlatform()
        .daemon()
        .name("disk-watch")
        .start(() -> haltIfHung(disk, folder, own, hangUp));
  }

  private static void haltIfHung(DiskWatch disk, Path folder, OwnDisk own, Runnable hangUp) {
    while (disk.tick(own.isSilenceShared() || own.isComparisonStuck())) {
      own.setSilentSeconds(disk.silentTicks());
      sleepUninterruptibly(TICK);
    }
    // The log may be on the same disk.
    Thread.ofPlatform().start(() -> report(folder));
    // A process keeps its sockets until the disk lets go of its last thread.
    Thread.ofPlatform().start(hangUp);
    sleepUninterruptibly(TICK);
    Runtime.getRuntime().halt(ExitCode.FAILED);
  }

  private static void report(Path folder) {
    LOG.error(
        "The disk of {} has hung or failed for {} s, so this node ends. Start it again once the disk works.",
        folder,
        HUNG_SECONDS);
  }
}
