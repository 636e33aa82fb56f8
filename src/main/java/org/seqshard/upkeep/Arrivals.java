package org.seqshard.upkeep;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.common.Foreground;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileRef;

/**
 * Reads a new version's files into the cache between its commit and its first query. They may have
 * been written minutes before, and every repeat would fetch them a page at a time. Not thread-safe.
 */
final class Arrivals {
  /** Of the files that one batch adds to a node, the smallest first. */
  private static final long MOST_BYTES = 128 << 20;

  private final String self;
  private final FileStore store;
  private @Nullable CatalogState last;

  Arrivals(String self, FileStore store) {
    this.self = self;
    this.store = store;
  }

  void step(CatalogState state) {
    CatalogState before = last;
    last = state;
    if (before != null && before.version() != state.version() && Foreground.isBusy()) {
      gained(before, state).forEach(file -> store.openScattered(file).loadAll());
    }
  }

  List<FileRef> gained(CatalogState before, CatalogState after) {
    List<FileRef> files = new ArrayList<>(ownFiles(after));
    files.removeAll(Set.copyOf(ownFiles(before)));
    files.sort(Comparator.comparingLong(FileRef::getBytes));
    for (long bytes = files.stream().mapToLong(FileRef::getBytes).sum(); bytes > MOST_BYTES; ) {
      bytes -= files.removeLast().getBytes();
    }
    return files;
  }

  private List<FileRef> ownFiles(CatalogState state) {
    return state.ranges().stream()
        .filter(range -> range.getReplicasList().contains(self))
        .flatMap(range -> range.getFilesList().stream())
        .toList();
  }
}
