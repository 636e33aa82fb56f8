package org.seqshard.upkeep;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Recovery;
import org.seqshard.common.Disk;
import org.seqshard.common.OwnerOnly;
import org.seqshard.index.store.FileStore;
import org.seqshard.wire.VersionRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a catalog that lacks a version which this node has seen, in this run or an earlier one.
 * Such a catalog no longer names that version's files, so they are set aside before clean-up can
 * take them. Not thread-safe.
 */
final class LostVersions {
  private static final Logger LOG = LoggerFactory.getLogger(LostVersions.class);

  private final FileStore store;
  private final Path note;
  private VersionRecord noted;
  private VersionRecord seen;

  LostVersions(FileStore store) {
    this.store = store;
    this.note = store.folder().resolveSibling("version-seen");
    this.noted = read(note);
    this.seen = noted;
  }

  private static VersionRecord read(Path note) {
    try {
      return VersionRecord.parseFrom(Files.readAllBytes(note));
    } catch (IOException e) {
      LOG.debug("No earlier run has left a note of its version", e);
      return VersionRecord.getDefaultInstance();
    }
  }

  /** Takes a state that is no older than this run's join. If it throws, delete nothing. */
  void follow(CatalogState state) {
    if (lacksSeen(state) || mayLackALaterOne(state)) {
      setAside();
    }
    seen = state.head().getVersionsList().getLast();
    try {
      if (!seen.equals(noted)) {
        OwnerOnly.write(note, seen.toByteArray());
        noted = seen;
      }
    } catch (IOException e) {
      LOG.debug("A full disk needs its clean-up all the more", e);
    }
  }

  private boolean lacksSeen(CatalogState state) {
    return state.version() < seen.getVersion()
        || Recovery.hasLost(
            Recovery.history(state.head()), seen.getVersion(), seen.getCommittedMillis());
  }

  /** The note lags, and a node may die before it hears of a version whose files it has. */
  private boolean mayLackALaterOne(CatalogState state) {
    return state.head().getLeapsList().stream().anyMatch(l -> l.getVersion() > seen.getVersion())
        && !state.inNoRange(store.names()).isEmpty();
  }

  /** As links, which take no room. */
  private void setAside() {
    try {
      Path folder = OwnerOnly.folder(store.setAsideFolder());
      for (String name : store.names()) {
        if (!Files.exists(folder.resolve(name))) {
          Files.createLink(folder.resolve(name), store.path(name));
        }
      }
      Disk.syncWithParents(folder);
      LOG.error(
          "The catalog may have lost version {} or a later one. This node's files are kept in {} until a purge, or until you delete it.",
          seen.getVersion(),
          folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
