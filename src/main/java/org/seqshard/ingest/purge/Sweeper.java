package org.seqshard.ingest.purge;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.commons.io.function.Uncheck;
import org.seqshard.cluster.catalog.Catalog;
import org.seqshard.common.Disk;
import org.seqshard.index.store.FileStore;
import org.seqshard.ingest.build.Tries;
import org.seqshard.ingest.transfer.Workspace;
import org.seqshard.wire.SweepResult;
import org.seqshard.wire.SweepTask;

/** This node's part in a purge: it forgets what is staged, and sees that every old file is gone. */
public final class Sweeper {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private final Catalog catalog;
  private final FileStore store;
  private final Runnable forgetStaged;
  private long followed;

  /** The action drops all that uploads have left on this node, as any may be of a purged sample. */
  public Sweeper(Catalog catalog, FileStore store, Runnable forgetStaged) {
    this.catalog = catalog;
    this.store = store;
    this.forgetStaged = forgetStaged;
  }

  /** Forgets what is staged, once for each purge, however late this node hears of it. */
  public synchronized void followPurges() {
    long newest = catalog.current().purgeStamp();
    if (newest > followed) {
      forgetStaged.run();
      followed = newest;
    }
  }

  public SweepResult run(SweepTask task) {
    var _ = catalog.awaitIndex(task.getIndex());
    followPurges();
    if (task.getPurge()) {
      Uncheck.run(() -> Disk.delete(store.setAsideFolder()));
    }
    Set<String> old = new HashSet<>();
    // Work that began earlier may still write old data. Later loads and merges are not listed, or
    // their files could keep the count above zero.
    boolean earlierWork = true;
    for (int waited = 0; ; waited++) {
      old.removeIf(name -> !store.has(name));
      if (earlierWork) {
        earlierWork = catalog.oldestIndexInUse() < task.getIndex();
        old.addAll(store.names());
      }
      old = catalog.current().inNoRange(old);
      boolean records = catalog.holdsPurgedRecords();
      boolean clean = old.isEmpty() && !records && !(earlierWork && task.getErased());
      if (clean || waited >= task.getWaitSeconds()) {
        Uncheck.run(this::finishDeleting);
        store.awaitUnmapped();
        String[] setAside = store.setAsideFolder().toFile().list();
        int left = old.size() + (setAside == null ? 0 : setAside.length);
        return SweepResult.newBuilder().setOldFiles(left).setOldRecords(records).build();
      }
      Tries.pause(LOOK_EVERY);
    }
  }

  /** The syncs keep a power loss from bringing files back. A start deletes staged ones again. */
  private void finishDeleting() throws IOException {
    Workspace.deleteLeftovers();
    Disk.sync(store.folder());
    Disk.sync(store.setAsideFolder().resolveSibling("."));
  }
}
