package org.seqshard.index.regions;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.seqshard.common.WorkMemory;
import org.seqshard.index.sections.Section;
import org.seqshard.index.sections.SectionWriter;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;

/** Makes REGIONS files, streaming. The result is empty if there is nothing to store. */
public final class RegionFiles {
  private static final int CURSOR_BYTES = 256;

  /** With the block that it has opened. */
  private static final int FILE_CURSOR_BYTES = 2048;

  private RegionFiles() {}

  /** A cursor and its next list. The numbers decide nearly every comparison. */
  private record Head(long familyAndTrack, int sample, ListHead.Key list, ListCursor cursor)
      implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      if (familyAndTrack != other.familyAndTrack) {
        return Long.compare(familyAndTrack, other.familyAndTrack);
      }
      return sample != other.sample
          ? Integer.compare(sample, other.sample)
          : ListHead.Key.WITHIN_SAMPLE.compare(list, other.list);
    }
  }

  public static Optional<FileRef> build(List<TrackSlice> slices, FileStore store) {
    return write(
        labels ->
            slices.stream()
                .sorted(
                    Comparator.comparingInt(TrackSlice::sample).thenComparing(TrackSlice::track))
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
      var heads = new PriorityQueue<Head>();
      Map<String, Integer> tracks = new HashMap<>();
      source
          .apply(labels)
          .forEach(
              cursor -> {
                WorkMemory.take(cursor instanceof FileCursor ? FILE_CURSOR_BYTES : CURSOR_BYTES);
                advance(cursor, tracks, heads);
              });
      var writer = new RegionWriter(out);
      for (Head head = heads.poll(); head != null; head = heads.poll()) {
        head.cursor().addTo(writer, head.list());
        advance(head.cursor(), tracks, heads);
      }
      writer.endBlock();
      labels.writeTo(out);
      return out.finish();
    }
  }

  private static void advance(
      ListCursor cursor, Map<String, Integer> tracks, PriorityQueue<Head> heads) {
    ListHead.Key list = cursor.nextList();
    if (list != null) {
      int track = tracks.computeIfAbsent(list.track(), _ -> tracks.size());
      heads.add(
          new Head((long) list.family() << Integer.SIZE | track, list.sample(), list, cursor));
    }
  }
}
