package org.seqshard.index.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.seqshard.common.Disk;

/** Knows the names in a folder that a power loss could still take away. Thread-safe. */
class FolderSync {
  private final Path folder;
  private final Set<String> unsynced = ConcurrentHashMap.newKeySet();

  FolderSync(Path folder) {
    this.folder = folder;
  }

  /** Comes before a file gets the name. */
  void expect(String name) {
    unsynced.add(name);
  }

  /** Returns once the name, which a file has by now, would survive a power loss. */
  void require(String name) throws IOException {
    if (unsynced.contains(name)) {
      sync();
      unsynced.remove(name);
    }
  }

  void sync() throws IOException {
    Disk.sync(folder);
  }
}
