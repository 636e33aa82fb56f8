package org.seqshard.cluster.net;

/** A node's time. A simulation passes its own. Only differences between readings have a meaning. */
public interface Clock {
  long nanos();

  /** For leases: a count that no time service slews. It cannot be compared with the others. */
  long rawNanos();

  /**
   * A recent reading of {@link #nanos}, less all time in which this node could not have heard an
   * answer. That time is no evidence against other nodes.
   */
  long listened(long now);

  default long listened() {
    return listened(nanos());
  }

  /** Runs the task on a network thread, so it must not block. */
  void after(long nanos, Runnable task);
}
