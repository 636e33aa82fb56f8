package org.seqshard.cluster.replica;

import org.seqshard.wire.Range;
import org.seqshard.wire.RangeKind;

/**
 * The ranges that one step of a query may read: the bins, or one track's sections of the suffix
 * array. Each layer is cut into groups and shared among all the nodes on its own.
 */
record Layer(RangeKind kind, String track) {
  static Layer of(Range range) {
    return new Layer(range.getKind(), range.getSection().getTrack());
  }

  boolean isBins() {
    return kind == RangeKind.BIN_RANGE;
  }
}
