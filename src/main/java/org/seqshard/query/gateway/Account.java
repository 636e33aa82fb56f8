package org.seqshard.query.gateway;

/** Hears, on a query's thread, what the query costs and how long it stands in queues. */
@FunctionalInterface
public interface Account {
  Account NONE = _ -> {};

  /** The CPU time that the next step is about to cost the cluster. This may wait or throw. */
  void charge(double cpuNanos);

  /** The query's first count would go to nodes that are crowded with such. This may throw. */
  default void crowded() {}

  /** A step took this much longer than the shards say that its work did. */
  default void queued(long nanos) {}

  /** The query's thread has slept this long for the shards' answers. */
  default void slept(long nanos) {}

  /** Whose query it is. */
  default String user() {
    return "";
  }

  /** Returns once the query is one of the few heavy ones. This may wait or throw. */
  default void becomeHeavy() {}

  /** Whether rows have gone to the client, so that a refusal could only break the transfer. */
  default boolean answerHasBegun() {
    return false;
  }

  /** Runs the action whenever the query is about to wait for a place, until the result is run. */
  default Runnable beforeEachWait(Runnable action) {
    return () -> {};
  }
}
