package org.seqshard.ingest.transfer;

import com.google.common.collect.Maps;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.bins.DirectoryFiles;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.regions.StagedTrack;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.Addition;
import org.seqshard.wire.PartsRequest;
import org.seqshard.wire.Upload;

/** The uploads that this node keeps until a commit uses them or they expire. Thread-safe. */
public final class Uploads {
  /** Long enough for a batch of human genomes to arrive over a slow link. */
  static final Duration KEPT_FOR = Duration.ofHours(12);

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
  List<MemorySegment> slices(PartsRequest.Slices request) {
    int low = request.getLow();
    int high = request.getHigh();
    List<MemorySegment> parts = new ArrayList<>();
    for (Addition addition : request.getAdditionsList()) {
      StoredFile file = open(addition.getUpload());
      if (addition.getTrack().isEmpty()) {
        var genome = new StagedGenome(file);
        int key = DirectoryFiles.keyOf(addition.getSample());
        parts.add(genome.slice(low, high));
        parts.add(low <= key && key < high ? genome.directory() : NO_BYTES);
      } else {
        parts.add(new StagedTrack(file).slice(low, high));
        parts.add(NO_BYTES);
      }
    }
    return parts;
  }

  StoredFile open(Upload upload) {
    Kept found = kept.get(upload);
    if (found == null) {
      throw Receipts.lost(List.of(upload));
    }
    try {
      return found.workspace().store().open(upload.getFile());
    } catch (SeqshardException _) {
      discard(upload);
      throw Receipts.lost(List.of(upload));
    }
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
