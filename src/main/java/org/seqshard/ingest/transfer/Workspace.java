package org.seqshard.ingest.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.seqshard.common.Disk;
import org.seqshard.index.store.FileStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A scratch store with one owner, so that equal content never makes two owners share a file. */
public record Workspace(FileStore store) implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workspace.class);

  private static final Set<Path> UNDELETED = ConcurrentHashMap.newKeySet();

  public static Workspace within(Path parent) {
    return new Workspace(FileStore.scratch(parent.resolve(UUID.randomUUID().toString())));
  }

  /** What cannot be deleted now goes at the next purge, or the node's next start. */
  public static void delete(Path folder) {
    if (!tryToDelete(folder)) {
      UNDELETED.add(folder);
    }
  }

  /** For a folder that will be used again, and so must never be deleted later. */
  public static boolean tryToDelete(Path folder) {
    try {
      Disk.delete(folder);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", folder, e.toString());
      return false;
    }
  }

  /** Tries again what this process could not delete, and throws if any of it stays. */
  public static void deleteLeftovers() throws IOException {
    for (Path folder : Set.copyOf(UNDELETED)) {
      Disk.delete(folder);
      UNDELETED.remove(folder);
    }
  }

  @Override
  public void close() {
    delete(store.folder());
  }
}
