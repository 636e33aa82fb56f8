package org.seqshard.ingest.transfer;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.seqshard.common.Disk;
import org.seqshard.common.OwnerOnly;
import org.seqshard.index.store.FileStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A scratch store with one owner, so that equal content never makes two owners share a file. */
public record Workspace(FileStore store) implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workspace.class);

  /** What a file system keeps at its root, and lets nobody delete. */
  private static final Pattern OF_A_VOLUME = Pattern.compile("lost\\+found|\\..*");

  private static final Set<Path> UNDELETED = ConcurrentHashMap.newKeySet();

  public static Workspace within(Path parent) {
    return new Workspace(FileStore.scratch(parent.resolve(UUID.randomUUID().toString())));
  }

  /** What cannot be deleted now goes at the next purge, or the node's next start. */
  public static void delete(Path folder) {
    try {
      Disk.delete(folder);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", folder, e.toString());
      UNDELETED.add(folder);
    }
  }

  /** Leaves the parent itself, which will be used again and so must never be deleted later. */
  public static void deleteAllWithin(Path parent) {
    try {
      if (Files.isSymbolicLink(parent)) {
        // What it leads to may be another's.
        Files.delete(parent);
      }
      MoreFiles.listFiles(OwnerOnly.folder(parent)).stream()
          .filter(child -> !OF_A_VOLUME.matcher(String.valueOf(child.getFileName())).matches())
          .forEach(Workspace::delete);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
