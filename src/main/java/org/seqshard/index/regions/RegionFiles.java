package org.seqshard.index.regions;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.seqshard.index.sections.Section;
import org.seqshard.index.sections.SectionWriter;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/** Makes REGIONS files, streaming. The result is empty if there is nothing to store. */
public final class RegionFiles {
  private RegionFiles() {}

  private record Head(ListHead list, ListCursor cursor) {}

  public static Optional<FileRef> build(List<TrackSlice> slices, FileStore store) {
    return write(slices.stream().map(StagedTrack::cursor), store);
  }

  /** Keeps what is retained of the families from low to high - 1. */
  public static Optional<FileRef> merge(
      List<StoredFile> files, long low, long high, Retained retained, FileStore store) {
    return write(
        Section.allOf(files).stream().map(section -> new FileCursor(section, low, high, retained)),
        store);
  }

  public static Optional<FileRef> write(Stream<ListCursor> cursors, FileStore store) {
    var heads =
        new PriorityQueue<Head>(Comparator.comparing(h -> h.list().key(), ListHead.Key.ORDER));
    cursors.forEach(cursor -> advance(cursor, heads));
    if (heads.isEmpty()) {
      return Optional.empty();
    }
    try (var out = new SectionWriter(store, FileKind.REGIONS)) {
      var writer = new RegionWriter(out);
      for (Head head = heads.poll(); head != null; head = heads.poll()) {
        writer.add(head.list(), head.cursor());
        advance(head.cursor(), heads);
      }
      writer.finish();
      return out.finish();
    }
  }

  private static void advance(ListCursor cursor, PriorityQueue<Head> heads) {
    ListHead list = cursor.nextList();
    if (list != null) {
      heads.add(new Head(list, cursor));
    }
  }
}
