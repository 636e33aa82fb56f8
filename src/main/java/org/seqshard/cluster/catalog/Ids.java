package org.seqshard.cluster.catalog;

import java.security.SecureRandom;

/** Random names for clusters, folders, boots and commands. */
public final class Ids {
  /** The faster generators are seeded from the clock, and many nodes start at once. */
  private static final SecureRandom RANDOM = new SecureRandom();

  private Ids() {}

  /** Never 0, which stands for none. */
  public static long draw() {
    return RANDOM.nextLong() | 1;
  }
}
