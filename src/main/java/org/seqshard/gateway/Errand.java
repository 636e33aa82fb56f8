package org.seqshard.gateway;

import java.util.List;
import org.seqshard.wire.ShardRequest;

/**
 * One kind of work for a set of ranges.
 *
 * @param work the request without its ranges
 */
record Errand(ShardRequest work, List<Need> needs) {
  /** Leaves out the ranges that have no files, and so nothing to read. */
  static Errand of(ShardRequest.Builder work, List<Need> needs, double cpuNanos) {
    return new Errand(
        work.setRangeNanos((long) (cpuNanos / Math.max(1, needs.size()))).build(),
        needs.stream().filter(need -> need.route().range().getFilesCount() > 0).toList());
  }

  /** Whether ranges answer in parts, at the pace of the client. */
  boolean streams() {
    return work.hasScan() && !work.getScan().getCombine();
  }
}
