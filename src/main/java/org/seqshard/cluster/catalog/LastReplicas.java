package org.seqshard.cluster.catalog;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.wire.Range;

/**
 * Follows the states to tell where each range was last, even once a split or a purge has ended it.
 * Work that holds an earlier state finds its files there. Thread-safe.
 */
public final class LastReplicas {
  /** Several purges of the largest cluster, in a few megabytes. */
  private static final int KEPT = 32_768;

  private final SequencedMap<Integer, List<String>> ended = new LinkedHashMap<>();
  private @Nullable CatalogState last;

  public synchronized void follow(CatalogState state) {
    if (last != null && !last.ranges().equals(state.ranges())) {
      last.ranges().stream()
          .filter(range -> state.range(range.getId()).isEmpty())
          .forEach(range -> ended.put(range.getId(), names(range)));
      while (ended.size() > KEPT) {
        ended.pollFirstEntry();
      }
    }
    last = state;
  }

  private static List<String> names(Range range) {
    return range.getReplicasList().stream().map(String::intern).toList();
  }

  /** Its replicas in its own state, and then the last ones. */
  public synchronized List<String> holdersOf(Range earlier) {
    List<String> latest =
        Optional.ofNullable(last)
            .flatMap(state -> state.range(earlier.getId()))
            .<List<String>>map(Range::getReplicasList)
            .orElseGet(() -> ended.getOrDefault(earlier.getId(), List.of()));
    return Stream.concat(earlier.getReplicasList().stream(), latest.stream()).distinct().toList();
  }
}
