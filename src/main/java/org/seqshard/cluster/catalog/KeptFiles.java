package org.seqshard.cluster.catalog;

import java.util.List;
import org.seqshard.wire.Range;

/**
 * Follows the states to tell since when no range has lost a file. Work that holds a later state can
 * read all that it needs from today's replicas. Thread-safe.
 */
public final class KeptFiles {
  private List<Range> ranges = List.of();
  private long sinceIndex = Long.MAX_VALUE;
  private long seenIndex = -1;

  private KeptFiles() {}

  public static KeptFiles following(Catalog catalog) {
    var files = new KeptFiles();
    catalog.onChange(files::follow);
    return files;
  }

  private synchronized void follow(CatalogState state) {
    boolean kept =
        ranges.equals(state.ranges()) || ranges.stream().allMatch(old -> isKept(old, state));
    // A state that was skipped may have had files of its own.
    if (!kept || state.index() != seenIndex + 1) {
      sinceIndex = state.index();
    }
    ranges = state.ranges();
    seenIndex = state.index();
  }

  static boolean isKept(Range old, CatalogState state) {
    return state
        .range(old.getId())
        .filter(now -> now.getFilesList().containsAll(old.getFilesList()))
        .isPresent();
  }

  /** Whether this state still names every file that the states from that index on have named. */
  public synchronized boolean coverAllSince(long index, CatalogState state) {
    return sinceIndex <= index && state.index() <= seenIndex;
  }
}
