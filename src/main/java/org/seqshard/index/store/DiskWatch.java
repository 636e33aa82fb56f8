package org.seqshard.index.store;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.seqshard.common.OwnerOnly;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a disk that has hung from one that is slow, full or failing. It counts ticks and not time,
 * so that a pause of the whole process does not look like a hung disk. Thread-safe.
 */
public final class DiskWatch {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);
  private static final int TICKS_A_PROBE = 1;

  private final Runnable probe;
  private final int mostTicks;
  private final AtomicInteger ticksSinceAnswer = new AtomicInteger();

  /** Probes the disk through a small file of its own. */
  public static DiskWatch of(Path file, int mostTicks) throws IOException {
    if (!file.toFile().exists()) {
      OwnerOnly.write(file, "\n");
    }
    return new DiskWatch(() -> overwrite(file), mostTicks);
  }

  DiskWatch(Runnable probe, int mostTicks) {
    this.probe = probe;
    this.mostTicks = mostTicks;
  }

  /** In place and without metadata, so that it does not wait for other files' unwritten data. */
  private static void overwrite(Path file) {
    try (var channel = FileChannel.open(file, WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {'\n'}));
      channel.force(false);
    } catch (IOException e) {
      LOG.debug("The disk answered a probe with an error, so it has not hung", e);
    }
  }

  /** For how many whole ticks the running probe has gone unanswered. */
  public int silentTicks() {
    return Math.max(0, ticksSinceAnswer.get() - TICKS_A_PROBE);
  }

  /** Never waits. Returns false once a probe has gone unanswered for too many ticks. */
  public boolean tick() {
    int ticks = ticksSinceAnswer.incrementAndGet();
    if (ticks == TICKS_A_PROBE) {
      Thread.ofPlatform()
          .daemon()
          .name("disk-probe")
          .start(
              () -> {
                probe.run();
                ticksSinceAnswer.set(0);
              });
    }
    return ticks <= TICKS_A_PROBE + mostTicks;
  }
}
