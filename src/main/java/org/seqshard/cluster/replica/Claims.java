package org.seqshard.cluster.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.FileRef;

/**
 * The files that this node has promised to keep for commits still to come.
 *
 * <p>A claim is a catalog index: the id of a build, or the claim of a merge, split or move. The
 * catalog says when no command with a given claim can be committed any more. Claims live in memory
 * only, because the catalog counts no holder from before a restart. Thread-safe.
 */
public final class Claims {
  private final FileStore store;
  private final Map<String, Long> newest = new HashMap<>();

  Claims(FileStore store) {
    this.store = store;
  }

  /** Must come before the check that the files are here. */
  synchronized void add(List<FileRef> files, long claim) {
    files.forEach(file -> newest.merge(file.getName(), claim, Math::max));
  }

  /** The newest claim on a file, or 0. */
  public synchronized long on(String name) {
    return newest.getOrDefault(name, 0L);
  }

  /** Deletes a file unless it has a claim of at least this index. Returns whether it did. */
  public synchronized boolean deleteUnlessClaimed(String name, long oldestLiveClaim) {
    if (on(name) >= oldestLiveClaim) {
      return false;
    }
    store.delete(name);
    newest.remove(name);
    return true;
  }
}
