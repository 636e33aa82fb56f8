package org.seqshard.index.marks;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.seqshard.index.regions.Retained;
import org.seqshard.index.sections.Section;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.FileRef;

/** The MARKS files of a bin range, read as one. Thread-safe. */
public final class MarksIndex {
  private final Map<String, TrackMarks> tracks = new TreeMap<>();

  public MarksIndex(List<StoredFile> files) {
    Section.allOf(files).stream()
        .sorted(Comparator.comparingInt(Section::number))
        .collect(Collectors.groupingBy(Section::track))
        .forEach((track, sections) -> tracks.put(track, new TrackMarks(sections)));
  }

  public Set<String> tracks() {
    return Collections.unmodifiableSet(tracks.keySet());
  }

  /** A track's marks by family key, for one request and one thread. Ascending keys cost least. */
  public IntFunction<Marks> of(String track) {
    TrackMarks marks = tracks.get(track);
    return marks == null ? _ -> Marks.NONE : marks.reader();
  }

  /** Writes what is retained of the families from the low key up to the high one into one file. */
  public Optional<FileRef> merge(int lowKey, int highKey, Retained retained, FileStore store) {
    try (var out = new MarksWriter(store)) {
      tracks.forEach(
          (track, ofTrack) ->
              new MarksMerge(track, ofTrack.sections, retained, out).run(lowKey, highKey));
      return out.finish();
    }
  }
}
