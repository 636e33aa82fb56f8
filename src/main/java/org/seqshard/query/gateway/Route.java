package org.seqshard.query.gateway;

import java.util.List;
import java.util.stream.Stream;
import org.seqshard.cluster.catalog.Ranges;
import org.seqshard.index.suffix.LocalSuffixes;
import org.seqshard.wire.Range;
import org.seqshard.wire.RangeRead;

/**
 * A range with its replicas in this gateway's order. It outlasts changes to other ranges, so what
 * takes a pass over the files is kept here.
 *
 * @param whole the request for the range, which names its set of files
 */
record Route(Range range, RangeRead whole, List<NodeLink> replicas, long bytes, long localRuns) {
  Route(Range range, long fileSet, List<NodeLink> replicas) {
    this(
        range,
        RangeRead.newBuilder().setRange(range.getId()).setFileSet(fileSet).build(),
        replicas,
        Ranges.bytes(range),
        range.getFilesList().stream()
            .filter(file -> LocalSuffixes.KINDS.containsValue(file.getKind()))
            .count());
  }

  /**
   * The same files, on later replicas of the range as well. Those may lack the files, and then
   * refuse.
   */
  Route alsoOn(List<NodeLink> later) {
    if (replicas.containsAll(later)) {
      return this;
    }
    List<NodeLink> all = Stream.concat(replicas.stream(), later.stream()).distinct().toList();
    List<String> names = all.stream().map(node -> node.peer().name()).toList();
    return new Route(
        range.toBuilder().clearReplicas().addAllReplicas(names).build(),
        whole,
        all,
        bytes,
        localRuns);
  }
}
