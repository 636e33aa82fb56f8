package org.seqshard.query.gateway;

import java.util.List;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeRead;

/** A range with the name of its set of files, and its replicas in this gateway's order. */
record Route(Range range, long fileSet, List<NodeLink> replicas) {
  /** The start of a request for this range. */
  RangeRead.Builder read() {
    return RangeRead.newBuilder().setRange(range.getId()).setFileSet(fileSet);
  }
}
