package org.seqshard.server.admission;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;

/** The threads that run this process's virtual threads. */
public final class CarrierThreads {
  /** One poll of the sockets may wake a few at once. */
  private static final int USUAL_QUEUE = 4;

  private static final long START_NANOS = Duration.ofSeconds(1).toNanos();

  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  private CarrierThreads() {}

  /**
   * Starts them all from this thread. A carrier takes the priority of whichever thread makes the
   * pool grow, for good, and a merge that wakes a virtual thread would give it a low one.
   */
  public static void startAll() {
    long end = System.nanoTime() + START_NANOS;
    Runnable occupy =
        () -> {
          while (SCHEDULER.getPoolSize() < SCHEDULER.getParallelism()
              && System.nanoTime() - end < 0) {
            Thread.onSpinWait();
          }
        };
    Stream.generate(() -> Thread.startVirtualThread(occupy))
        .limit(SCHEDULER.getParallelism())
        .toList()
        .forEach(Uninterruptibles::joinUninterruptibly);
  }

  /**
   * Whether requests wait for a carrier, and so before admission can see them. That happens when
   * queries find all that they need on this node, and never give up their carriers to wait.
   */
  public static boolean areCrowded() {
    return SCHEDULER.getQueuedVirtualThreadCount() > USUAL_QUEUE;
  }
}
