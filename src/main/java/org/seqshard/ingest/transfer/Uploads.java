package org.seqshard.ingest.transfer;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.regions.StagedTrack;
import org.seqshard.index.store.FileOutput;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.Addition;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Upload;

/** The uploads that this node keeps until a commit uses them or they expire. Thread-safe. */
public final class Uploads {
  /** Long enough for a batch of human genomes to arrive over a slow link. */
  static final Duration KEPT_FOR = Duration.ofHours(12);

  /** With more, none stays mapped: a batch may have more files than a process has mappings. */
  private static final int MOST_MAPPED = 4096;

  private static final MemorySegment NO_BYTES = MemorySegment.ofArray(new byte[0]);

  private final InstantSource clock;
  private final Templates templates;
  private final Map<Upload, Kept> kept = new ConcurrentHashMap<>();

  private record Kept(Workspace workspace, Instant used) {}

  public Uploads(InstantSource clock, Templates templates) {
    this.clock = clock;
    this.templates = templates;
  }

  public Templates templates() {
    return templates;
  }

  /** The nodes that hold an upload, or soon will. */
  public static List<String> holders(Upload upload) {
    return upload.getSecondNode().isEmpty()
        ? List.of(upload.getNode())
        : List.of(upload.getNode(), upload.getSecondNode());
  }

  /** Takes over the workspace, which holds the upload's file. */
  public void add(Upload upload, Workspace workspace) {
    if (kept.putIfAbsent(upload, new Kept(workspace, clock.instant())) != null) {
      workspace.close();
    }
  }

  public boolean has(Upload upload) {
    return kept.containsKey(upload);
  }

  /** Puts off the upload's expiry, and says whether it is here. */
  public boolean hold(Upload upload) {
    return kept.computeIfPresent(upload, (_, k) -> new Kept(k.workspace(), clock.instant())) != null
        && (!upload.hasTemplate() || templates.hold(upload.getTemplate().getName()));
  }

  /** As {@link PartsRequest} has them. */
  List<MemorySegment> slices(PartsRequest.Slices request, Path scratch) {
    if (kept.size() > MOST_MAPPED) {
      return copiedSlices(request, scratch);
    }
    return request.getAdditionsList().stream()
        .flatMap(addition -> slices(request, addition, open(addition.getUpload())).stream())
        .toList();
  }

  private static List<MemorySegment> slices(
      PartsRequest.Slices request, Addition addition, StoredFile file) {
    int low = request.getLow();
    int high = request.getHigh();
    if (!addition.getTrack().isEmpty()) {
      return List.of(new StagedTrack(file).slice(low, high), NO_BYTES);
    }
    var genome = new StagedGenome(file);
    int key = DirectoryFiles.keyOf(addition.getSample());
    return List.of(
        genome.slice(low, high), low <= key && key < high ? genome.directory() : NO_BYTES);
  }

  /** Into one file, which stays mapped after it is deleted. */
  private List<MemorySegment> copiedSlices(PartsRequest.Slices request, Path scratch) {
    try (var copies = Workspace.within(scratch);
        FileOutput out = copies.store().create(FileKind.STAGED_GENOME)) {
      List<Long> bounds = new ArrayList<>(List.of(out.position()));
      for (Addition addition : request.getAdditionsList()) {
        readOnce(
            addition.getUpload(),
            file -> {
              for (MemorySegment slice : slices(request, addition, file)) {
                out.write(slice);
                bounds.add(out.position());
              }
            });
      }
      MemorySegment all = copies.store().open(out.finish()).readAll();
      return IntStream.range(1, bounds.size())
          .mapToObj(i -> all.asSlice(bounds.get(i - 1), bounds.get(i) - bounds.get(i - 1)))
          .toList();
    }
  }

  private void readOnce(Upload upload, Consumer<StoredFile> reader) {
    Path path = storeOf(upload).path(upload.getFile().getName());
    try {
      StoredFile.readOnce(upload.getFile(), path, () -> discard(upload), reader);
    } catch (IOException _) {
      throw lose(upload);
    } catch (SeqshardException e) {
      throw has(upload) ? e : lose(upload);
    }
  }

  StoredFile open(Upload upload) {
    FileStore store = storeOf(upload);
    try {
      // A store keeps what it has mapped.
      return (kept.size() > MOST_MAPPED ? FileStore.scratch(store.folder()) : store)
          .open(upload.getFile());
    } catch (SeqshardException _) {
      throw lose(upload);
    }
  }

  private FileStore storeOf(Upload upload) {
    Kept found = kept.get(upload);
    if (found == null) {
      throw Receipts.lost(List.of(upload));
    }
    return found.workspace().store();
  }

  private SeqshardException lose(Upload upload) {
    discard(upload);
    return Receipts.lost(List.of(upload));
  }

  /** Discards an upload that a commit has used, and keeps its template for later senders. */
  public void discardCommitted(Upload upload) {
    if (has(upload)) {
      templates.makeLast(upload.getTemplate().getName());
    }
    discard(upload);
  }

  public void discard(Upload upload) {
    Kept removed = kept.remove(upload);
    if (removed != null) {
      removed.workspace().close();
    }
  }

  /** Discards all uploads, and the templates from before the purge of this stamp. */
  public void followPurge(long purged) {
    kept.keySet().forEach(this::discard);
    templates.discardBefore(purged);
  }

  public void expire() {
    Instant oldest = clock.instant().minus(KEPT_FOR);
    Maps.filterValues(kept, upload -> upload.used().isBefore(oldest))
        .keySet()
        .forEach(this::discard);
    kept.keySet().stream().map(upload -> upload.getTemplate().getName()).forEach(templates::hold);
    templates.expire();
  }
}
