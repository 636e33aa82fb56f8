package org.seqshard.upkeep;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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

  private final FileStore store;
  private @Nullable Survey last;

  Arrivals(FileStore store) {
    this.store = store;
  }

  void step(Survey survey) {
    Survey before = last;
    last = survey;
    if (before != null
        && before.state().version() != survey.state().version()
        && Foreground.isBusy()) {
      // Or the first query of the version would list its samples, and others wait for that.
      var _ = survey.state().dataset();
      gained(before, survey).forEach(file -> store.openScattered(file).loadAll());
    }
  }

  static List<FileRef> gained(Survey before, Survey after) {
    Set<FileRef> old =
        before.state().ranges().stream().flatMap(r -> r.getFilesList().stream()).collect(toSet());
    List<FileRef> gained = new ArrayList<>();
    long bytes = 0;
    for (FileRef file :
        after.held().stream()
            .flatMap(range -> range.getFilesList().stream())
            .filter(file -> !old.contains(file))
            .sorted(Comparator.comparingLong(FileRef::getBytes))
            .toList()) {
      bytes += file.getBytes();
      if (bytes <= MOST_BYTES) {
        gained.add(file);
      }
    }
    return gained;
  }
}
