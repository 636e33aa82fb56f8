package org.seqshard.index.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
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
  private final Map<String, Opening> openings = new ConcurrentHashMap<>();
  private final List<Runnable> releases = new CopyOnWriteArrayList<>();

  /** A file's mappings, two at most, which all its readers share. */
  private static final class Opening {
    final StoredFile file;
    volatile boolean checked;
    private @Nullable StoredFile scattered;

    Opening(StoredFile file) {
      this.file = file;
    }

    synchronized StoredFile scattered() {
      if (scattered == null) {
        scattered = mapped(file.ref(), file::mapPageByPage);
      }
      return scattered;
    }
  }

  private interface Mapper {
    StoredFile map() throws IOException;
  }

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
    return checked(ref).orElseGet(() -> verify(ref, false));
  }

  private Optional<StoredFile> checked(FileRef ref) {
    return Optional.ofNullable(openings.get(ref.getName()))
        .filter(opening -> opening.checked && opening.file.untouched())
        .map(opening -> opening.file);
  }

  public List<StoredFile> open(List<FileRef> refs) {
    return refs.stream().map(this::open).toList();
  }

  /**
   * The file for queries, which read a few scattered pages and check those. So it is checked whole
   * only if there is a sign of damage. Throws as {@link #open} does.
   */
  public StoredFile openScattered(FileRef ref) {
    StoredFile file = opening(ref).scattered();
    if (!file.untouched()
        || file.frameDamage().isPresent()
        || file.formatVersion() != FileFormat.VERSION) {
      verify(ref, false);
      file = opening(ref).scattered();
      if (file.isReleasedFormat()) {
        throw new SeqshardException(
            ErrorCode.UNAVAILABLE, "File " + ref.getName() + " has not been migrated yet.");
      }
    }
    return file;
  }

  private Opening opening(FileRef ref) {
    return openings.computeIfAbsent(
        ref.getName(),
        name -> new Opening(mapped(ref, () -> StoredFile.map(ref, path(name), () -> doubt(name)))));
  }

  /** After a failed check the next open verifies what is on the disk, which may be a new copy. */
  private void doubt(String name) {
    Opening opening = openings.get(name);
    if (opening != null) {
      opening.checked = false;
    }
  }

  private static StoredFile mapped(FileRef ref, Mapper mapper) {
    try {
      return mapper.map();
    } catch (NoSuchFileException e) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, "No file " + ref.getName() + " here.", e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Like {@link #open}, but reads the whole file from the disk even if it was checked before. */
  public StoredFile verify(FileRef ref) {
    return verify(ref, true);
  }

  private StoredFile verify(FileRef ref, boolean pastCache) {
    openings.computeIfPresent(
        ref.getName(), (_, old) -> old.file.ref().equals(ref) && old.file.untouched() ? old : null);
    Opening opening = opening(ref);
    StoredFile file = opening.file;
    Optional<String> damage =
        pastCache && DiskCheck.passes(path(ref.getName()))
            ? opening.scattered().frameDamage()
            : file.damage();
    if (damage.isPresent()) {
      String message = "File " + path(ref.getName()) + " is damaged: " + damage.get() + ".";
      LOG.warn("{}", message);
      delete(ref.getName());
      throw new SeqshardException(ErrorCode.UNAVAILABLE, message);
    }
    if (file.formatVersion() != FileFormat.VERSION && !file.isReleasedFormat()) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "File %s has format %d, and this program reads format %d. Use a release that reads it."
              .formatted(path(ref.getName()), file.formatVersion(), FileFormat.VERSION));
    }
    opening.checked = true;
    return file;
  }

  /** Whether {@link #open} would succeed. A file that is yet to be checked stays uncached. */
  public boolean holds(FileRef ref) {
    try {
      var _ = checked(ref).orElseGet(() -> verify(ref));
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

  /** Throws if a load should add no files here, since they might not all be mapped. */
  public void requireRoomForLoad() {
    MappingBudget.OF_PROCESS.requireRoomForLoad(openings.size());
  }

  public void delete(String name) {
    try {
      Files.deleteIfExists(path(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    openings.remove(name);
  }

  /** Takes an action that drops a cache's references to deleted files. */
  public void beforeUnmapping(Runnable release) {
    releases.add(release);
  }

  /**
   * Ends the mappings of the deleted files that nobody is reading. Until then a file keeps its
   * content and its space, and in a heap that never fills that could be for good.
   */
  public void unmapDeleted() {
    releases.forEach(Runnable::run);
    MappingBudget.collectGarbage();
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
