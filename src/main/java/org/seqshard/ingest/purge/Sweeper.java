package org.seqshard.ingest.purge;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.build.Tries;
import org.seqshard.ingest.transfer.Uploads;
import org.seqshard.wire.SweepResult;
import org.seqshard.wire.SweepTask;

/** This node's part in checking a purge: it sees that clean-up has deleted every old file. */
public record Sweeper(Catalog catalog, FileStore store, Uploads uploads, LandmarkTable landmarks) {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  public SweepResult run(SweepTask task) {
    var _ = catalog.awaitIndex(task.getIndex());
    if (task.getDropUploads()) {
      uploads.discardAll();
      landmarks.forget();
    }
    // Listed once, so that the files of later loads and merges cannot keep the count above zero.
    Set<String> old = new HashSet<>(store.names());
    for (int waited = 0; ; waited++) {
      catalog.current().ranges().stream()
          .flatMap(range -> range.getFilesList().stream())
          .forEach(file -> old.remove(file.getName()));
      old.removeIf(name -> !store.has(name));
      if (old.isEmpty() || waited >= task.getWaitSeconds()) {
        return SweepResult.newBuilder().setOldFiles(old.size()).build();
      }
      Tries.pause(LOOK_EVERY);
    }
  }
}
