package org.seqshard.cluster.catalog.lease;

/**
 * A moment on another node, which this node's clock can only bound: a reply, for one, was made
 * between the sending of the call and its return.
 */
public record Moment(long earliestNanos, long latestNanos) {
  /**
   * Clocks need not agree, but their rates must, to within one part in this many. They are raw
   * clocks, which no time service slews.
   */
  private static final long DRIFT = 100;

  /** The moment that the other node's clock puts this long after. */
  public Moment plus(long nanos) {
    return new Moment(earliestNanos + nanos - nanos / DRIFT, latestNanos + nanos + nanos / DRIFT);
  }

  /** A moment that the other node's clock puts between these times before. */
  public Moment minus(long mostNanos, long leastNanos) {
    return new Moment(
        earliestNanos - mostNanos - mostNanos / DRIFT,
        latestNanos - leastNanos + leastNanos / DRIFT);
  }

  public boolean isSurelyAfter(Moment other) {
    return earliestNanos - other.latestNanos > 0;
  }
}
