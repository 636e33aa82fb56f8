package org.seqshard.index.range;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.marks.Marks;
import org.seqshard.index.marks.MarksIndex;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.suffix.Sections;
import org.seqshard.index.suffix.Share;
import org.seqshard.index.text.NewText;
import org.seqshard.index.text.TextIndex;
import org.seqshard.wire.Coverage;
import org.seqshard.wire.DescribeTask;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Range;
import org.seqshard.wire.Section;

/**
 * The sorted runs that one bin range gives to some sections of the suffix array, in at most 100 MiB
 * of heap. Those of a deep cohort's whole text are also the range's new local suffixes. Not
 * thread-safe.
 */
public final class NewSuffixes implements AutoCloseable {
  private static final int WHOLE_BUFFER_ENTRIES = 1 << 21;
  private static final int TRACK_BUFFER_ENTRIES = 1 << 19;

  /** {@link NewText} with one method. */
  interface TextSink {
    void add(boolean variant, int key, int firstOffset, long[] bases, int length);
  }

  private final boolean deep;
  private final List<SectionText> byTrack;

  /**
   * @param sections all deep or none, and all of a track's or none
   * @param before the marks whose cells the sections have already
   */
  public NewSuffixes(List<Section> sections, MarksIndex before, int stride, FileStore store) {
    this(sections, before, stride, store, _ -> Share.ALL);
  }

  private NewSuffixes(
      List<Section> sections,
      MarksIndex before,
      int stride,
      FileStore store,
      Function<Section, Share> shares) {
    this.deep = sections.stream().anyMatch(section -> section.getText() != Section.Text.ALL);
    this.byTrack =
        sections.stream()
            .map(Section::getTrack)
            .distinct()
            .map(
                track -> {
                  boolean whole = track.equals(Sections.NO_TRACK);
                  int entries = whole ? WHOLE_BUFFER_ENTRIES : TRACK_BUFFER_ENTRIES;
                  return new SectionText(track, deep, before, stride, entries, store, shares);
                })
            .toList();
  }

  /** The runs of sections that are new, and so need all of a range's text. */
  public static Map<Section, FileRef> ofAll(
      BinRange range, DescribeTask task, int stride, FileStore store) {
    var none = new MarksIndex(List.of());
    try (var suffixes =
        new NewSuffixes(
            task.getSectionsList(), none, stride, store, section -> share(task, section))) {
      Map<Section, FileRef> runs = new LinkedHashMap<>();
      for (SectionText text : suffixes.byTrack) {
        text.addAll(range);
        text.finish(runs);
      }
      return runs;
    }
  }

  /** Which of a section's entries the task asks for. */
  public static Share share(DescribeTask task, Section section) {
    if (task.getRangesCount() == 0) {
      return task.getOneIn() == 0 || Sections.isLocal(section)
          ? Share.ALL
          : Share.oneIn(task.getOneIn());
    }
    List<Range> own =
        task.getRangesList().stream().filter(range -> range.getSection().equals(section)).toList();
    return own.isEmpty()
        ? Share.NONE
        : new Share(own.getFirst().getLow().getKey(), own.getLast().getHigh().getKey(), 1);
  }

  /** For the builder of the range's new text. */
  public NewText newText() {
    return sink(
        deep,
        (variant, key, firstOffset, bases, length) -> {
          for (SectionText text : byTrack) {
            text.add(variant, key, firstOffset, bases, length);
          }
        });
  }

  /** Takes the range with the build's files. A section that gains no entries has no run. */
  public Map<Section, FileRef> finish(BinRange after) {
    Map<Section, FileRef> runs = new LinkedHashMap<>();
    for (SectionText text : byTrack) {
      text.addNewlyTouched(after);
      text.finish(runs);
    }
    return runs;
  }

  /** What {@link Sections#choose} needs to know of a range. */
  public static Coverage coverage(BinRange range) {
    Map<String, IntFunction<Marks>> marks = Maps.toMap(range.marks().tracks(), range.marks()::of);
    Map<String, Long> touched = new TreeMap<>();
    long dictionary = 0;
    TextIndex text = range.text();
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      dictionary += text.family(key).dictionary().length();
      for (var track : marks.entrySet()) {
        touched.merge(track.getKey(), touchedBases(track.getValue().apply(key)), Long::sum);
      }
    }
    return Coverage.newBuilder().setDictionary(dictionary).putAllTracks(touched).build();
  }

  private static long touchedBases(Marks marks) {
    long cells = 0;
    for (int offset = 0, end = marks.touchedEnd(); offset < end; offset += Marks.WORD_BASES) {
      cells += Long.bitCount(marks.touchedCells(offset));
    }
    return cells * Marks.CELL_BASES;
  }

  static NewText sink(boolean deep, TextSink sink) {
    return new NewText() {
      @Override
      public void piece(int key, int firstOffset, long[] bases, int length) {
        sink.add(false, key, firstOffset, bases, length);
      }

      @Override
      public void variant(int key, int firstOffset, long[] bases, int length) {
        sink.add(true, key, firstOffset, bases, length);
      }

      @Override
      public int slack() {
        return Sections.slack(deep ? Section.Text.PLAIN : Section.Text.ALL);
      }
    };
  }

  @Override
  public void close() {
    byTrack.forEach(SectionText::close);
  }
}
