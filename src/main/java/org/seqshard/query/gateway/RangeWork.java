package org.seqshard.query.gateway;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.seqshard.cluster.net.Network;
import org.seqshard.wire.ShardRequest;

/**
 * One kind of work for a set of ranges.
 *
 * @param work the request without its ranges
 */
record RangeWork(ShardRequest work, List<NeededRange> needs) {
  /** Single copies and their chance candidates take fewer calls than this. */
  private static final int WIDE_CALLS = 16;

  /** Leaves out the ranges that have no files, and so nothing to read. */
  static RangeWork of(ShardRequest.Builder work, List<NeededRange> needs, double cpuNanos) {
    List<NeededRange> read =
        needs.stream().filter(need -> need.route().range().getFilesCount() > 0).toList();
    work.setRangeNanos((long) (cpuNanos / Math.max(1, needs.size())));
    work.setWide(work.getScan().getCombine() && likelyCalls(read) >= WIDE_CALLS);
    return new RangeWork(work.build(), read);
  }

  /** The calls that it takes if every range is asked of its first replica. */
  int likelyCalls() {
    return likelyCalls(needs);
  }

  private static int likelyCalls(List<NeededRange> needs) {
    Set<NodeLink> nodes = new HashSet<>();
    for (NeededRange need : needs) {
      List<NodeLink> replicas = need.route().replicas();
      if (!replicas.isEmpty() && !replicas.getFirst().isOwn()) {
        nodes.add(replicas.getFirst());
      }
    }
    return nodes.size();
  }

  boolean meetsCrowd(Network network) {
    return work.getWide() && network.health().crowding().isCrowded();
  }

  /** Whether ranges answer in parts, at the pace of the client. */
  boolean streams() {
    return work.hasScan() && !work.getScan().getCombine();
  }
}
