package org.seqshard.cluster.catalog;

import com.google.common.collect.LinkedListMultimap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.seqshard.wire.Range;

/**
 * Follows the states to tell who had each range when a merge, a split or a purge took files from
 * it. Those nodes keep the files for work that holds an earlier state. Thread-safe.
 */
public final class FormerReplicas {
  private record Loss(long index, List<String> replicas) {}

  /** By range, and in all the oldest first. */
  private final LinkedListMultimap<Integer, Loss> losses = LinkedListMultimap.create();

  private @Nullable CatalogState last;

  /** No range has lost a file since this index. */
  private long keptSinceIndex = Long.MAX_VALUE;

  /** Forgets what no work of this node can ask for, given the oldest index that it holds. */
  public synchronized void follow(CatalogState state, long oldestHeld) {
    if (last != null && !last.ranges().equals(state.ranges())) {
      for (Range old : last.ranges()) {
        if (!isKept(old, state)) {
          losses.put(old.getId(), new Loss(state.index(), old.getReplicasList()));
          keptSinceIndex = state.index();
        }
      }
    }
    // A state that was skipped may have had files of its own.
    if (last == null || state.index() != last.index() + 1) {
      keptSinceIndex = state.index();
    }
    last = state;
    while (!losses.isEmpty() && losses.values().getFirst().index <= oldestHeld) {
      losses.values().removeFirst();
    }
  }

  private static boolean isKept(Range old, CatalogState state) {
    return state
        .range(old.getId())
        .filter(now -> now.getFilesList().containsAll(old.getFilesList()))
        .isPresent();
  }

  /** See {@link Catalog#keepsFilesSince}. */
  public synchronized boolean keepsFilesSince(long index, CatalogState state) {
    return keptSinceIndex <= index && last != null && state.index() <= last.index();
  }

  /** Its replicas in its own state, at each later loss of files, and now. */
  public synchronized List<String> holdersOf(Range earlier) {
    Optional<Range> now = Optional.ofNullable(last).flatMap(state -> state.range(earlier.getId()));
    return Stream.of(
            earlier.getReplicasList().stream(),
            losses.get(earlier.getId()).stream().flatMap(loss -> loss.replicas.stream()),
            now.stream().flatMap(range -> range.getReplicasList().stream()))
        .flatMap(nodes -> nodes)
        .distinct()
        .toList();
  }
}
