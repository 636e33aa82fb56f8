package org.seqshard.server.admission;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/** The threads that run this process's virtual threads. */
public final class Carriers {
  /** One poll of the sockets may wake a few at once. */
  private static final int USUAL_QUEUE = 4;

  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  private Carriers() {}

  /**
   * Whether requests wait for a carrier, and so before admission can see them. That happens when
   * queries find all that they need on this node, and never give up their carriers to wait.
   */
  public static boolean areCrowded() {
    return SCHEDULER.getQueuedVirtualThreadCount() > USUAL_QUEUE;
  }
}
