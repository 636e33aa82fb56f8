package org.seqshard.query.shard;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.function.BooleanSupplier;

/**
 * So many calls of one kind may be under way. Some more places are kept for users who hold few, so
 * that one user's flood refuses nobody else. Thread-safe.
 */
final class Places {
  /** As many as a gateway always takes of one user's light queries. */
  private static final int FEW = 16;

  private final int common;
  private final int kept;
  private final BooleanSupplier memoryRunsShort;
  private final Multiset<String> holders = HashMultiset.create();

  /** While the memory runs short, all places are kept ones. */
  Places(int common, int kept, BooleanSupplier memoryRunsShort) {
    this.memoryRunsShort = memoryRunsShort;
    this.common = common;
    this.kept = kept;
  }

  /** If there is one, the caller must {@link #leave} it. */
  synchronized boolean take(String user) {
    int places =
        holders.count(user) < FEW ? common + kept : memoryRunsShort.getAsBoolean() ? 0 : common;
    return holders.size() < places && holders.add(user);
  }

  synchronized void leave(String user) {
    holders.remove(user);
  }
}
