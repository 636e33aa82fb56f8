package org.seqshard.ingest.transfer;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.api.KeptTemplate;
import org.seqshard.index.store.FileFormat;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.PartsRequest;

/**
 * The templates that senders have given this node, by the names of their files. One that a commit
 * has used <i>lasts</i>: it outlives its load and this process, for later senders. Thread-safe.
 */
public final class Templates {
  /** Once no upload needs it: long enough for a sender to come back with its next batch. */
  static final Duration KEPT_FOR = Duration.ofMinutes(10);

  static final Duration LASTS_FOR = Duration.ofDays(7);
  static final long MOST_LASTING_BYTES = 2L << 30;
  private static final int MOST_LASTING = 16;

  /** Lies beside a template that lasts, and holds the stamp of the last purge before it. */
  private static final String NOTE = "purged";

  private final InstantSource clock;
  private final Path folder;
  private final Map<String, Kept> kept = new ConcurrentHashMap<>();

  private static final class Kept {
    final FileRef file;
    final Workspace workspace;
    final long purged;
    volatile Instant used;
    volatile boolean lasts;

    Kept(FileRef file, Workspace workspace, long purged, Instant used) {
      this.file = file;
      this.workspace = workspace;
      this.purged = purged;
      this.used = used;
    }
  }

  /** Finds those that last in the folder, and deletes all else there. */
  public Templates(InstantSource clock, Path folder) {
    this.clock = clock;
    this.folder = FileStore.scratch(folder).folder();
    try (var found = Files.list(folder)) {
      found.forEach(this::recover);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Nothing here is synced. A damaged template shows when it is opened. */
  private void recover(Path own) {
    try {
      byte[] note = Files.readAllBytes(own.resolve(NOTE));
      long purged = Longs.fromByteArray(note);
      Preconditions.checkArgument(Arrays.equals(note, noteOf(purged)), "damaged note");
      var store = FileStore.scratch(own);
      String name = store.names().get(0);
      Path path = store.path(name);
      var found =
          new Kept(
              fileOf(name, Files.size(path)),
              new Workspace(store),
              purged,
              clock.instant().minus(KEPT_FOR));
      found.lasts = true;
      add(found);
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
      Workspace.delete(own);
    }
  }

  /** With its complement, since a stamp that damage has raised would outlive every purge. */
  private static byte[] noteOf(long purged) {
    return Bytes.concat(Longs.toByteArray(purged), Longs.toByteArray(~purged));
  }

  public static FileRef fileOf(String name, long bytes) {
    return FileRef.newBuilder()
        .setName(name)
        .setKind(FileKind.TEMPLATE)
        .setBytes(bytes)
        .setFormat(FileFormat.VERSION)
        .build();
  }

  /** Where the workspaces of templates belong. */
  public Path folder() {
    return folder;
  }

  /**
   * Takes over the workspace, which holds the file.
   *
   * @param purged the stamp of the last purge before the template was first sent
   */
  public void add(FileRef file, Workspace workspace, long purged) {
    add(new Kept(file, workspace, purged, clock.instant()));
  }

  private void add(Kept template) {
    Kept older = kept.put(template.file.getName(), template);
    if (older != null) {
      older.workspace.close();
    }
  }

  /** Puts off the template's expiry, and says whether it is here. */
  public boolean hold(String name) {
    Kept found = kept.get(name);
    if (found != null) {
      found.used = clock.instant();
    }
    return found != null;
  }

  /** Notes that a commit has used an upload that copies from this template. */
  void makeLast(String name) {
    Kept found = kept.get(name);
    if (found != null && !found.lasts) {
      found.lasts = true;
      try {
        Files.write(found.workspace.store().folder().resolve(NOTE), noteOf(found.purged));
      } catch (IOException _) {
        // It ends with this process then, and some sender sends it again.
      }
    }
  }

  /** Those that last, and are no older than this purge. */
  public List<KeptTemplate> lasting(long purged) {
    return kept.values().stream()
        .filter(template -> template.lasts && template.purged >= purged)
        .map(t -> new KeptTemplate(t.file.getName(), t.purged, t.file.getBytes()))
        .toList();
  }

  /** The stamp of the last purge before the template was first sent; 0 if it is not here. */
  public long purgedBefore(String name) {
    Kept found = kept.get(name);
    return found == null ? 0 : found.purged;
  }

  /** How many besides this one were needed within the last minute. */
  public long inUseBesides(String name) {
    Instant lately = clock.instant().minus(Duration.ofMinutes(1));
    return kept.values().stream()
        .filter(other -> !other.file.getName().equals(name) && other.used.isAfter(lately))
        .count();
  }

  /** Throws UPLOAD_LOST if it is not here, or damaged. */
  public StoredFile open(String name) {
    return open(name, FileStore::open);
  }

  private StoredFile open(String name, BiFunction<FileStore, FileRef, StoredFile> how) {
    Kept found = hold(name) ? kept.get(name) : null;
    if (found == null) {
      throw lost();
    }
    try {
      return how.apply(found.workspace.store(), found.file);
    } catch (SeqshardException _) {
      discard(found);
      throw lost();
    }
  }

  private static SeqshardException lost() {
    return new SeqshardException(
        ErrorCode.UPLOAD_LOST, "This node does not have the template. Send it again.");
  }

  List<MemorySegment> stretches(PartsRequest.Stretches request) {
    StoredFile file = open(request.getTemplate(), FileStore::openScattered);
    List<MemorySegment> parts = new ArrayList<>();
    for (int i = 0; i < request.getEndsCount(); i += 2) {
      parts.add(file.read(request.getEnds(i), request.getEnds(i + 1) - request.getEnds(i)));
    }
    return parts;
  }

  /** Discards those that were first sent before the purge of this stamp. */
  public void discardBefore(long purged) {
    discardIf(template -> template.purged < purged);
  }

  private void discardIf(Predicate<Kept> test) {
    kept.values().stream().filter(test).forEach(this::discard);
  }

  private void discard(Kept template) {
    if (kept.remove(template.file.getName(), template)) {
      template.workspace.close();
    }
  }

  void expire() {
    Instant now = clock.instant();
    discardIf(template -> template.used.isBefore(now.minus(template.lasts ? LASTS_FOR : KEPT_FOR)));
    List<Map.Entry<Instant, Kept>> newestFirst =
        kept.values().stream()
            .filter(template -> template.lasts)
            .map(template -> Map.entry(template.used, template))
            .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
            .toList();
    long bytes = 0;
    for (int i = 0; i < newestFirst.size(); i++) {
      Kept template = newestFirst.get(i).getValue();
      bytes += template.file.getBytes();
      if ((bytes > MOST_LASTING_BYTES || i >= MOST_LASTING)
          && template.used.isBefore(now.minus(KEPT_FOR))) {
        discard(template);
      }
    }
  }
}
