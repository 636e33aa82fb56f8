package org.seqshard.cluster.catalog.node;

import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.seqshard.cluster.catalog.CatalogState;
import org.seqshard.cluster.catalog.Ids;
import org.seqshard.cluster.catalog.SharedRecords;
import org.seqshard.cluster.catalog.raft.CheckedFile;
import org.seqshard.cluster.catalog.raft.Seat;
import org.seqshard.common.Disk;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.CatalogImage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's files on one node, in a folder that only its owner can enter. Thread-safe.
 *
 * <pre>
 * identity  a random number, as an Int64Value in a CheckedFile
 * state     the last state known, as a CatalogImage in a CheckedFile; it may lag
 * seats/    a voter's Raft logs
 * spare     random bytes, whose room a voter takes once its disk is full
 * </pre>
 */
final class NodeFolder {
  private static final Logger LOG = LoggerFactory.getLogger(NodeFolder.class);
  private static final Duration LAYOUT_LAG = Duration.ofSeconds(10);

  private final Path folder;
  private final long identity;
  private volatile long savedVersion;
  private boolean sealed;
  private long savedIndex;
  private long savedEpoch;
  private long savedNanos = System.nanoTime();

  NodeFolder(Path folder) {
    this.folder = folder;
    try {
      Files.createDirectories(folder);
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
      Disk.syncWithParents(folder);
      this.identity = readOrDraw(folder.resolve("identity"));
      // A half-saved state may name samples that a purge must erase.
      OwnerOnly.deleteDrafts(folder);
    } catch (IOException e) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE, "Cannot use %s (%s). Make it writable.".formatted(folder, e), e);
    }
  }

  /** The identity only tells that a folder has moved to another address, so a new one is safe. */
  private static long readOrDraw(Path file) throws IOException {
    if (Files.exists(file)) {
      try {
        return CheckedFile.read(file, Int64Value.parser()).getValue();
      } catch (IOException e) {
        LOG.warn("Drawing a new identity: {}", e.getMessage());
      }
    }
    return draw(file);
  }

  /** Gives the folder another {@link #identity} from its next start, and returns that. */
  long redrawIdentity() {
    try {
      return draw(folder.resolve("identity"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long draw(Path file) throws IOException {
    long drawn = Ids.draw();
    CheckedFile.write(file, Int64Value.of(drawn));
    return drawn;
  }

  long identity() {
    return identity;
  }

  Path seats() {
    return folder.resolve("seats");
  }

  Optional<CatalogState> load() {
    Path file = folder.resolve("state");
    try {
      if (Files.exists(file)) {
        return Optional.of(
            CatalogState.of(
                CheckedFile.read(file, SharedRecords.parser(CatalogImage.getDefaultInstance()))));
      }
    } catch (IOException e) {
      LOG.warn("Ignoring the last known catalog: {}", e.getMessage());
    }
    return Optional.empty();
  }

  /** The room that a new seat takes. A snapshot and the saved state are written beside the old. */
  long bytesForASeat() {
    return 2L * (Seat.SEGMENT_BYTES + folder.resolve("state").toFile().length());
  }

  /** Holds that room against other programs, but only out of what lies beyond the kept bytes. */
  void keepSpare(long keptBytes) {
    long missing = bytesForASeat() - spare().toFile().length();
    if (missing <= 0 || folder.toFile().getUsableSpace() < keptBytes + missing) {
      return;
    }
    // Random, since a file system may compress.
    byte[] block = new byte[1 << 16];
    try (var out = OwnerOnly.append(spare())) {
      for (; missing > 0; missing -= block.length) {
        ThreadLocalRandom.current().nextBytes(block);
        out.write(block);
      }
    } catch (IOException e) {
      LOG.debug("The spare room is taken at a later try", e);
    }
  }

  void releaseSpare() {
    try {
      Files.deleteIfExists(spare());
    } catch (IOException e) {
      LOG.debug("The spare room is released at a later try", e);
    }
  }

  private Path spare() {
    return folder.resolve("spare");
  }

  /** The version of the state that this run last saved. Any thread may ask. */
  long savedVersion() {
    return savedVersion;
  }

  /** Saves the state, and no other after it. */
  synchronized void keepForNextRun(CatalogState state) {
    savedEpoch = 0;
    keep(state);
    sealed = true;
  }

  /** Saves a new epoch at once, and other changes now and then. A full disk stops no query. */
  synchronized void keep(CatalogState state) {
    boolean overdue = System.nanoTime() - savedNanos > LAYOUT_LAG.toNanos();
    if (!sealed && (state.epoch() != savedEpoch || (overdue && state.index() != savedIndex))) {
      savedEpoch = state.epoch();
      savedNanos = System.nanoTime();
      try {
        CheckedFile.write(folder.resolve("state"), state.toImage());
        savedIndex = state.index();
        savedVersion = state.version();
      } catch (IOException e) {
        LOG.warn("Cannot save the catalog in {}: {}", folder, e.toString());
      }
    }
  }
}
