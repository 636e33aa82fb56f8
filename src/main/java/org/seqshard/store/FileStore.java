package org.seqshard.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.seqshard.common.Disk;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.SeqshardException;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder of immutable files. A file is checked whole before anything but a query uses it, and one
 * found damaged is deleted, so that to everything else damage looks like absence. Thread-safe.
 */
public final class FileStore {
  private static final Logger LOG = LoggerFactory.getLogger(FileStore.class);
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{32}");

  private final Path folder;
  private final boolean durable;
  private final Map<String, StoredFile> checked = new ConcurrentHashMap<>();
  private final Map<String, StoredFile> scattered = new ConcurrentHashMap<>();

  /** A store whose files are synced before they get their names. */
  public static FileStore durable(Path folder) {
    return new FileStore(folder, true);
  }

  /** A store for files that a crash may lose. */
  public static FileStore scratch(Path folder) {
    return new FileStore(folder, false);
  }

  private FileStore(Path folder, boolean durable) {
    this.folder = folder;
    this.durable = durable;
    try {
      OwnerOnly.folder(folder);
      try (var unfinished = Files.newDirectoryStream(folder, "*" + PendingFile.SUFFIX)) {
        for (Path path : unfinished) {
          Files.delete(path);
        }
      }
      if (durable) {
        // The folder may be new, and the last run may have died between a rename and its sync.
        Disk.sync(folder);
        Disk.sync(folder.resolve(".."));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path folder() {
    return folder;
  }

  public FileOutput create(FileKind kind) {
    return new FileOutput(receive(), kind);
  }

  /** Takes a copy of another store's {@link StoredFile#whole} file. */
  public PendingFile receive() {
    return new PendingFile(folder, durable);
  }

  /** The file, checked. Throws UNAVAILABLE if it is absent or damaged. */
  public StoredFile open(FileRef ref) {
    StoredFile file = checked.get(ref.getName());
    if (file == null || !file.untouched()) {
      file = verify(ref);
    }
    return file;
  }

  public List<StoredFile> open(List<FileRef> refs) {
    return refs.stream().map(this::open).toList();
  }

  /**
   * The file for queries, which read a few scattered pages and check those. So it is checked whole
   * only if there is a sign of damage. Throws as {@link #open} does.
   */
  public StoredFile openScattered(FileRef ref) {
    StoredFile file = mapScattered(ref);
    if (!file.untouched()
        || file.frameDamage().isPresent()
        || file.formatVersion() != FileFormat.VERSION) {
      verify(ref);
      file = mapScattered(ref);
    }
    return file;
  }

  private StoredFile mapScattered(FileRef ref) {
    return scattered.computeIfAbsent(ref.getName(), _ -> map(ref, true));
  }

  private StoredFile map(FileRef ref, boolean forScatteredReads) {
    String name = ref.getName();
    try {
      // After a failed check the next open verifies what is on the disk, which may be a new copy.
      return StoredFile.map(ref, path(name), forScatteredReads, () -> checked.remove(name));
    } catch (NoSuchFileException e) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, "No file " + name + " here.", e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Like {@link #open}, but reads the whole file even if it was checked before. */
  public StoredFile verify(FileRef ref) {
    checked.remove(ref.getName());
    scattered.computeIfPresent(ref.getName(), (_, old) -> old.untouched() ? old : null);
    StoredFile file = map(ref, false);
    Optional<String> damage = file.damage();
    if (damage.isPresent()) {
      String message = "File " + path(ref.getName()) + " is damaged: " + damage.get() + ".";
      LOG.warn("{}", message);
      delete(ref.getName());
      throw new SeqshardException(ErrorCode.UNAVAILABLE, message);
    }
    if (file.formatVersion() != FileFormat.VERSION) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "File %s has format %d, and this program reads format %d. Use a release that reads it."
              .formatted(path(ref.getName()), file.formatVersion(), FileFormat.VERSION));
    }
    checked.put(ref.getName(), file);
    return file;
  }

  /** Whether {@link #open} succeeds. */
  public boolean holds(FileRef ref) {
    try {
      open(ref);
      return true;
    } catch (SeqshardException _) {
      return false;
    }
  }

  /** Whether a file of this name is here, checked or not. */
  public boolean has(String name) {
    return Files.exists(path(name));
  }

  public List<String> names() {
    try (var paths = Files.list(folder)) {
      return paths.map(p -> p.getFileName().toString()).filter(NAME.asMatchPredicate()).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void delete(String name) {
    try {
      Files.deleteIfExists(path(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    checked.remove(name);
    scattered.remove(name);
  }

  public Path path(String name) {
    return path(folder, name);
  }

  public static Path path(Path folder, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new SeqshardException(ErrorCode.BAD_INPUT, "\"" + name + "\" is not a file's name.");
    }
    return folder.resolve(name);
  }
}
