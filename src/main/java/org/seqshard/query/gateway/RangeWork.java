package org.seqshard.query.gateway;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.seqshard.wire.ShardRequest;

/**
 * One kind of work for a set of ranges.
 *
 * @param work the request without its ranges
 */
record RangeWork(ShardRequest work, List<NeededRange> needs) {
  /** Leaves out the ranges that have no files, and so nothing to read. */
  static RangeWork of(ShardRequest.Builder work, List<NeededRange> needs, double cpuNanos) {
    return new RangeWork(
        work.setRangeNanos((long) (cpuNanos / Math.max(1, needs.size()))).build(),
        needs.stream().filter(need -> need.route().range().getFilesCount() > 0).toList());
  }

  /** The calls that it takes if every range is asked of its first replica. */
  int likelyCalls() {
    Set<NodeLink> nodes = new HashSet<>();
    for (NeededRange need : needs) {
      List<NodeLink> replicas = need.route().replicas();
      if (!replicas.isEmpty() && !replicas.getFirst().isOwn()) {
        nodes.add(replicas.getFirst());
      }
    }
    return nodes.size();
  }

  /** Whether ranges answer in parts, at the pace of the client. */
  boolean streams() {
    return work.hasScan() && !work.getScan().getCombine();
  }
}
