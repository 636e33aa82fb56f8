package org.seqshard.server;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** How many bytes of files a node that has its machine or container to itself can keep cached. */
public final class CacheRoom {
  /** The JVM's own memory beyond the heap, and the system's. */
  private static final long OTHER_BYTES = 640L << 20;

  /**
   * A node may hold three times its cache. The rest of the disk is for merges, uploads and files
   * that await clean-up.
   */
  private static final int DISK_SHARE = 9;

  private CacheRoom() {}

  public static long of(Path folder) throws IOException {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long disk = Files.getFileStore(folder).getTotalSpace();
    return Math.clamp(
        memory - Runtime.getRuntime().maxMemory() - OTHER_BYTES, 0, disk / DISK_SHARE);
  }
}
