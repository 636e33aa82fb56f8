package org.seqshard.cluster.replica;

import org.seqshard.wire.RangeKind;
import org.seqshard.wire.Settings;

/**
 * How many ranges and groups there are. A call costs more than the work that it asks for, and a
 * query calls one node of each group that it needs, so groups are few however many nodes there are.
 */
public final class Groups {
  /** Enough to share out a build or a repeat, and few enough to call them all. */
  private static final int MOST_BIN_GROUPS_FOR_NODES = 32;

  private static final int FIRST_SUFFIX_RANGES_A_GROUP = 8;

  /** By default 1 GiB and 512 MiB, which a machine of 4 GiB keeps cached beside a node. */
  private static final int FULL_RANGES_A_SUFFIX_GROUP = 4;

  private static final int FULL_RANGES_A_BIN_GROUP = 2;

  private Groups() {}

  /** The fewest ranges of a kind that share out the work. Beyond these, only data adds ranges. */
  public static int leastRanges(RangeKind kind, int nodes) {
    boolean bins = kind == RangeKind.BIN_RANGE;
    return Math.min(2 * nodes, bins ? MOST_BIN_GROUPS_FOR_NODES : FIRST_SUFFIX_RANGES_A_GROUP);
  }

  /** Every seek needs nearly all suffix groups, but most motifs need only one group of bins. */
  static int least(RangeKind kind, int nodes) {
    return kind == RangeKind.BIN_RANGE ? leastRanges(kind, nodes) : 1;
  }

  /** For new ranges, which are at most half full. */
  static int first(RangeKind kind, int nodes, int ranges) {
    int bySize = Math.ceilDiv(ranges, 2 * fullRanges(kind));
    return Math.min(ranges, Math.max(least(kind, nodes), bySize));
  }

  static long mostBytes(RangeKind kind, Settings settings) {
    return fullRanges(kind) * settings.getRangeBytes();
  }

  private static int fullRanges(RangeKind kind) {
    return kind == RangeKind.BIN_RANGE ? FULL_RANGES_A_BIN_GROUP : FULL_RANGES_A_SUFFIX_GROUP;
  }
}
