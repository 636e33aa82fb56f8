package org.seqshard.index.regions;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;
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
    return write(
        labels ->
            slices.stream()
                .sorted(Comparator.comparingInt(TrackSlice::sample))
                .map(slice -> StagedTrack.cursor(slice, labels)),
        store);
  }

  /** Keeps what is retained of the families from low to high - 1. */
  public static Optional<FileRef> merge(
      List<StoredFile> files, int low, int high, Retained retained, FileStore store) {
    List<Section> sections = Section.allOf(files);
    return write(
        labels -> {
          sections.stream()
              .filter(section -> section.number() == LabelWriter.SECTION)
              .map(LabelBlocks::new)
              .sorted(Comparator.comparingInt(LabelBlocks::firstSample))
              .forEach(blocks -> blocks.copy(low, high, retained, labels));
          return sections.stream()
              .filter(section -> section.number() == RegionWriter.SECTION)
              .map(section -> new FileCursor(section, low, high, retained));
        },
        store);
  }

  /** The source gives the lists, and by their end has given the writer all labels. */
  public static Optional<FileRef> write(
      Function<LabelWriter, Stream<ListCursor>> source, FileStore store) {
    try (var labels = new LabelWriter(store.folder());
        var out = new SectionWriter(store, FileKind.REGIONS)) {
      var heads =
          new PriorityQueue<Head>(Comparator.comparing(h -> h.list().key(), ListHead.Key.ORDER));
      source.apply(labels).forEach(cursor -> advance(cursor, heads));
      var writer = new RegionWriter(out);
      for (Head head = heads.poll(); head != null; head = heads.poll()) {
        writer.add(head.list(), head.cursor());
        advance(head.cursor(), heads);
      }
      writer.endBlock();
      labels.writeTo(out);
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
