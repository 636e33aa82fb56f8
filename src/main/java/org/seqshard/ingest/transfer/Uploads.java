package org.seqshard.ingest.transfer;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.Upload;

/** The uploads that this node keeps until a commit uses them or they expire. Thread-safe. */
public final class Uploads {
  /** Long enough for a batch of human genomes to arrive over a slow link. */
  static final Duration KEPT_FOR = Duration.ofHours(12);

  private final String node;
  private final InstantSource clock;
  private final Map<Upload, Kept> kept = new ConcurrentHashMap<>();

  private record Kept(Workspace workspace, Instant used) {}

  public Uploads(String node, InstantSource clock) {
    this.node = node;
    this.clock = clock;
  }

  /** Takes over the workspace, which holds the upload's file. */
  public Upload add(Upload.Builder staged, Workspace workspace) {
    Upload upload = staged.setNode(node).setId(ThreadLocalRandom.current().nextLong()).build();
    kept.put(upload, new Kept(workspace, clock.instant()));
    return upload;
  }

  /** Puts off the upload's expiry, and says whether it is here. */
  public boolean hold(Upload upload) {
    return kept.computeIfPresent(upload, (_, k) -> new Kept(k.workspace(), clock.instant()))
        != null;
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

  public void discard(Upload upload) {
    Kept removed = kept.remove(upload);
    if (removed != null) {
      removed.workspace().close();
    }
  }

  public void discardAll() {
    kept.keySet().forEach(this::discard);
  }

  public void expire() {
    Instant oldest = clock.instant().minus(KEPT_FOR);
    Maps.filterValues(kept, upload -> upload.used().isBefore(oldest))
        .keySet()
        .forEach(this::discard);
  }
}
