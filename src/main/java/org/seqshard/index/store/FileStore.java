package org.seqshard.index.store;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Chores;
import org.seqshard.common.Disk;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.OwnerOnly;
import org.seqshard.common.Patience;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.DiskCheck.Verdict;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder of immutable files. A file is checked whole before anything but a query uses it, and one
 * found damaged looks absent. It stays until a sound copy takes its name: the fault may pass, and
 * there may be no other copy. Thread-safe.
 */
public final class FileStore {
  /** A detail of a refusal for too many files, while merges and clean-up are removing some. */
  public static final String GETTING_FEWER = "getting_fewer";

  private static final Logger LOG = LoggerFactory.getLogger(FileStore.class);
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{32}");

  /** How long a damaged file is spared another reading. */
  private static final Duration FLAW_STANDS = Duration.ofSeconds(5);

  private static final int MOST_COLLECTIONS = 8;
  private static final Duration UNMAPPING_TAKES = Duration.ofMillis(200);

  private final Path folder;
  private final @Nullable FolderSync durable;
  private final DiskCheck diskCheck;
  private final Map<String, Opening> openings = new ConcurrentHashMap<>();
  private final List<Runnable> releases = new CopyOnWriteArrayList<>();

  private volatile LongSupplier keptFree = () -> 0;

  /** A file's mappings, two at most, which all its readers share. */
  private static final class Opening {
    final StoredFile file;
    volatile boolean checked;
    volatile @Nullable Flaw flaw;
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

  private record Flaw(String message, Stopwatch age) {}

  private interface Mapper {
    StoredFile map() throws IOException;
  }

  /** A store whose files are synced before they get their names. */
  public static FileStore durable(Path folder) {
    return new FileStore(folder, new FolderSync(folder), new DiskCheck());
  }

  /** A store for files that a crash may lose. */
  public static FileStore scratch(Path folder) {
    return new FileStore(folder, null, new DiskCheck());
  }

  FileStore(Path folder, @Nullable FolderSync durable, DiskCheck diskCheck) {
    this.diskCheck = diskCheck;
    this.folder = folder;
    this.durable = durable;
    try {
      OwnerOnly.folder(folder);
      try (var unfinished = Files.newDirectoryStream(folder, "*" + PendingFile.SUFFIX)) {
        for (Path path : unfinished) {
          Files.delete(path);
        }
      }
      if (durable != null) {
        // The folder may be new, and the last run may have died between a rename and its sync.
        Disk.syncWithParents(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The bytes that new files may take. */
  public long freeBytes() {
    return Math.max(0, folder.toFile().getUsableSpace() - keptFree.getAsLong());
  }

  /** From now on no file gets its name if that leaves the disk fewer free bytes. */
  public void keepFree(LongSupplier bytes) {
    keptFree = bytes;
  }

  public long keptFreeBytes() {
    return keptFree.getAsLong();
  }

  public Path folder() {
    return folder;
  }

  /** Where files are kept that the catalog should name, and does not. It need not exist. */
  public Path setAsideFolder() {
    return folder.resolveSibling("set-aside");
  }

  public FileOutput create(FileKind kind) {
    return new FileOutput(receive(), kind);
  }

  /** Takes a copy of another store's {@link StoredFile#whole} file. */
  public PendingFile receive() {
    return new PendingFile(folder, durable, keptFree);
  }

  /** The file, checked. Throws UNAVAILABLE if it is absent or damaged. */
  public StoredFile open(FileRef ref) {
    return checked(ref).orElseGet(() -> verifyUnlessFlawed(ref, false));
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
    Opening opening = opening(ref);
    StoredFile file = opening.scattered();
    if (opening.flaw != null
        || !file.untouched()
        || file.frameDamage().isPresent()
        || file.formatVersion() != FileFormat.VERSION) {
      verifyUnlessFlawed(ref, false);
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
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE, "File " + ref.getName() + " cannot be opened: " + e, e);
    }
  }

  /** Like {@link #open}, but reads the whole file from the disk even if it was checked before. */
  public StoredFile verify(FileRef ref) {
    return verify(present(ref), true);
  }

  private Opening present(FileRef ref) {
    openings.computeIfPresent(
        ref.getName(), (_, old) -> old.file.ref().equals(ref) && old.file.untouched() ? old : null);
    return opening(ref);
  }

  private StoredFile verifyUnlessFlawed(FileRef ref, boolean pastCache) {
    Opening opening = present(ref);
    Flaw flaw = opening.flaw;
    if (flaw != null && flaw.age.elapsed().compareTo(FLAW_STANDS) < 0) {
      throw new SeqshardException(ErrorCode.UNAVAILABLE, flaw.message);
    }
    return verify(opening, pastCache);
  }

  private StoredFile verify(Opening opening, boolean pastCache) {
    StoredFile file = opening.file;
    FileRef ref = file.ref();
    Optional<String> damage = damage(opening, pastCache);
    if (damage.isPresent()) {
      String message = "File " + path(ref.getName()) + " is damaged: " + damage.get() + ".";
      if (opening.flaw == null) {
        LOG.warn("{}", message);
      }
      opening.flaw = new Flaw(message, Stopwatch.createStarted());
      opening.checked = false;
      throw new SeqshardException(ErrorCode.UNAVAILABLE, message);
    }
    if (file.formatVersion() != FileFormat.VERSION && !file.isReleasedFormat()) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE,
          "File %s has format %d, and this program reads format %d. Use a release that reads it."
              .formatted(path(ref.getName()), file.formatVersion(), FileFormat.VERSION));
    }
    requireSynced(ref.getName());
    opening.flaw = null;
    opening.checked = true;
    return file;
  }

  /** A file that has failed before must pass both on the disk and in the cache. */
  private Optional<String> damage(Opening opening, boolean pastCache) {
    StoredFile file = opening.file;
    boolean failedBefore = opening.flaw != null;
    try {
      if (!pastCache && !failedBefore) {
        return file.damage();
      }
      return switch (diskCheck.of(path(file.ref().getName()))) {
        case Verdict.Sound() -> failedBefore ? file.damage() : opening.scattered().frameDamage();
        case Verdict.Damaged(String how) -> Optional.of(how);
        case Verdict.Unknown() -> file.damage();
      };
    } catch (InternalError _) {
      // That is how a failed read of a mapped file shows.
      return Optional.of("it cannot be read");
    }
  }

  private void requireSynced(String name) {
    try {
      if (durable != null) {
        durable.require(name);
      }
    } catch (IOException e) {
      throw new SeqshardException(
          ErrorCode.UNAVAILABLE, "File " + path(name) + " cannot be synced: " + e, e);
    }
  }

  /** Whether {@link #open} would succeed. A file that is yet to be checked stays uncached. */
  public boolean holds(FileRef ref) {
    try {
      var _ = checked(ref).orElseGet(() -> verifyUnlessFlawed(ref, true));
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
    MappingBudget.OF_PROCESS.requireRoomForLoad(openings.size(), Chores.STEADY_CLOCK.instant());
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

  /**
   * The same, and waits for it. A concurrent collection passes over young objects, so it can take
   * several. Gives up on files that somebody goes on reading.
   */
  public void awaitUnmapped() {
    for (int round = 0; round < MOST_COLLECTIONS && mapsDeleted(); round++) {
      unmapDeleted();
      var _ = Patience.await(UNMAPPING_TAKES, () -> !mapsDeleted());
    }
  }

  private boolean mapsDeleted() {
    try {
      return MappingBudget.mapsDeletedUnder(folder.resolve("..").toRealPath());
    } catch (IOException e) {
      LOG.debug("This system does not list a process's mappings", e);
      return true;
    }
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
