package org.seqshard.index.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.seqshard.common.FullDisk;
import org.seqshard.common.OwnerOnly;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a disk that hangs or keeps failing from one that is slow or full. It counts ticks and not
 * time, so that a pause of the whole process does not look like a hung disk. One thread ticks it.
 */
public final class DiskWatch {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);

  private final BooleanSupplier probe;
  private final int mostTicks;
  private final AtomicBoolean probing = new AtomicBoolean();
  private final AtomicInteger ticksSinceAnswer = new AtomicInteger();
  private int unexcusedTicks;

  /** Probes the disk through a small file of its own. */
  public static DiskWatch of(Path file, int mostTicks) throws IOException {
    if (!file.toFile().exists()) {
      OwnerOnly.write(file, "\n");
    }
    return new DiskWatch(() -> works(file), mostTicks);
  }

  DiskWatch(BooleanSupplier probe, int mostTicks) {
    this.probe = probe;
    this.mostTicks = mostTicks;
  }

  /** In place and without metadata, so that it does not wait for other files' unwritten data. */
  static boolean works(Path file) {
    try (var channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {'\n'}));
      channel.force(false);
      return true;
    } catch (IOException e) {
      LOG.debug("The disk answered a probe with an error", e);
      // A full file system that copies on write may refuse even to overwrite a byte.
      return FullDisk.caused(e) || lacksDescriptors();
    }
  }

  private static boolean lacksDescriptors() {
    try (var _ = FileChannel.open(Path.of("/dev/null"))) {
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  /** For how many whole ticks no probe has succeeded. */
  public int silentTicks() {
    return Math.max(0, ticksSinceAnswer.get() - 1);
  }

  /**
   * Never waits. Returns false once no probe has succeeded for too many ticks.
   *
   * @param excused starts that count afresh
   */
  public boolean tick(boolean excused) {
    int ticks = ticksSinceAnswer.incrementAndGet();
    unexcusedTicks = excused || ticks == 1 ? 0 : unexcusedTicks + 1;
    if (probing.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("disk-probe").start(this::probe);
    }
    return unexcusedTicks <= mostTicks;
  }

  private void probe() {
    try {
      if (probe.getAsBoolean()) {
        ticksSinceAnswer.set(0);
      }
    } finally {
      probing.set(false);
    }
  }
}
