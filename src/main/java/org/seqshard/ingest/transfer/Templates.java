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
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.PartsRequest;

/** The templates that senders have given this node, by the names of their files. Thread-safe. */
public final class Templates {
  /** Once no upload needs it: long enough for a sender to come back with its next batch. */
  static final Duration KEPT_FOR = Duration.ofMinutes(10);

  private final InstantSource clock;
  private final Map<String, Kept> kept = new ConcurrentHashMap<>();

  private record Kept(FileRef file, Workspace workspace, Instant used) {}

  Templates(InstantSource clock) {
    this.clock = clock;
  }

  /** Takes over the workspace, which holds the file. */
  public void add(FileRef file, Workspace workspace) {
    Kept older = kept.put(file.getName(), new Kept(file, workspace, clock.instant()));
    if (older != null) {
      older.workspace().close();
    }
  }

  /** Puts off the template's expiry, and says whether it is here. */
  public boolean hold(String name) {
    return kept.computeIfPresent(name, (_, k) -> new Kept(k.file(), k.workspace(), clock.instant()))
        != null;
  }

  /** Throws UPLOAD_LOST if it is not here, or damaged. */
  public StoredFile open(String name) {
    Kept found = hold(name) ? kept.get(name) : null;
    if (found == null) {
      throw lost();
    }
    try {
      return found.workspace().store().open(found.file());
    } catch (SeqshardException _) {
      if (kept.remove(name, found)) {
        found.workspace().close();
      }
      throw lost();
    }
  }

  private static SeqshardException lost() {
    return new SeqshardException(
        ErrorCode.UPLOAD_LOST, "This node does not have the template. Send it again.");
  }

  List<MemorySegment> stretches(PartsRequest.Stretches request) {
    StoredFile file = open(request.getTemplate());
    List<MemorySegment> parts = new ArrayList<>();
    for (int i = 0; i < request.getEndsCount(); i += 2) {
      parts.add(file.read(request.getEnds(i), request.getEnds(i + 1) - request.getEnds(i)));
    }
    return parts;
  }

  public void discard(String name) {
    Kept removed = kept.remove(name);
    if (removed != null) {
      removed.workspace().close();
    }
  }

  void discardAll() {
    kept.keySet().forEach(this::discard);
  }

  void expire() {
    Instant oldest = clock.instant().minus(KEPT_FOR);
    Maps.filterValues(kept, template -> template.used().isBefore(oldest))
        .keySet()
        .forEach(this::discard);
  }
}
