package org.seqshard.ingest.purge;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.build.Tries;
import org.seqshard.wire.SweepResult;
import org.seqshard.wire.SweepTask;

/** This node's part in a purge: it forgets what is staged, and sees that every old file is gone. */
public final class Sweeper {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private final Catalog catalog;
  private final FileStore store;
  private final Runnable forgetStaged;
  private long purgedVersion;

  /** The action drops all that uploads have left on this node, as any may be of a purged sample. */
  public Sweeper(Catalog catalog, FileStore store, Runnable forgetStaged) {
    this.catalog = catalog;
    this.store = store;
    this.forgetStaged = forgetStaged;
  }

  /** Forgets what is staged, once for each purge, however late this node hears of it. */
  public synchronized void followPurges() {
    long newest = catalog.current().head().getPurgedVersion();
    if (newest > purgedVersion) {
      forgetStaged.run();
      purgedVersion = newest;
    }
  }

  public SweepResult run(SweepTask task) {
    var _ = catalog.awaitIndex(task.getIndex());
    followPurges();
    // Listed once, so that the files of later loads and merges cannot keep the count above zero.
    Set<String> old = new HashSet<>(store.names());
    for (int waited = 0; ; waited++) {
      catalog.current().ranges().stream()
          .flatMap(range -> range.getFilesList().stream())
          .forEach(file -> old.remove(file.getName()));
      old.removeIf(name -> !store.has(name));
      boolean records = catalog.holdsPurgedRecords();
      if ((old.isEmpty() && !records) || waited >= task.getWaitSeconds()) {
        store.unmapDeleted();
        return SweepResult.newBuilder().setOldFiles(old.size()).setOldRecords(records).build();
      }
      Tries.pause(LOOK_EVERY);
    }
  }
}
