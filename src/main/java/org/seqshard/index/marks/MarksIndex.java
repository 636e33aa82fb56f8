package org.seqshard.index.marks;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.seqshard.index.regions.Retained;
import org.seqshard.index.sections.BlockCursor;
import org.seqshard.index.sections.Section;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileRef;

/** The MARKS files of a bin range, read as one. Thread-safe. */
public final class MarksIndex {
  /** By track, with those of usual marks first. */
  private final Map<String, List<Section>> sections = new TreeMap<>();

  public MarksIndex(List<StoredFile> files) {
    Section.allOf(files).stream()
        .sorted(Comparator.comparingInt(Section::number))
        .forEach(
            section ->
                sections.computeIfAbsent(section.track(), _ -> new ArrayList<>()).add(section));
  }

  public Set<String> tracks() {
    return Collections.unmodifiableSet(sections.keySet());
  }

  /** A track's marks by family key, for one request and one thread. Ascending keys cost least. */
  public IntFunction<Marks> of(String track) {
    List<BlockCursor> cursors = new ArrayList<>();
    sections
        .getOrDefault(track, List.of())
        .forEach(section -> cursors.add(new BlockCursor(section)));
    List<MarkBlock> blocks = new ArrayList<>();
    return key -> {
      blocks.clear();
      int usual = 0;
      for (BlockCursor cursor : cursors) {
        open(cursor, key, blocks);
        usual = cursor.section.number() == MarksWriter.USUAL ? blocks.size() : usual;
      }
      return blocks.isEmpty() ? Marks.NONE : new Marks(blocks.toArray(new MarkBlock[0]), usual);
    };
  }

  static void open(BlockCursor cursor, int key, List<MarkBlock> blocks) {
    for (cursor.seek(key); cursor.family() == key; cursor.next()) {
      blocks.add(new MarkBlock(cursor.section, cursor.entry()));
    }
  }

  /** Writes what is retained of the families from the low key up to the high one into one file. */
  public Optional<FileRef> merge(int lowKey, int highKey, Retained retained, FileStore store) {
    try (var out = new MarksWriter(store)) {
      sections.forEach(
          (track, ofTrack) -> new MarksMerge(track, ofTrack, retained, out).run(lowKey, highKey));
      return out.finish();
    }
  }
}
