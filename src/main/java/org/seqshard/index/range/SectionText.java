package org.seqshard.index.range;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.marks.Marks;
import org.seqshard.index.marks.MarksIndex;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.suffix.Sections;
import org.seqshard.index.suffix.Share;
import org.seqshard.index.suffix.SuffixSorter;
import org.seqshard.index.text.FamilyText;
import org.seqshard.index.text.NewText;
import org.seqshard.index.text.TextIndex;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Section;
import org.seqshard.wire.Section.Text;

/**
 * Sorts what one bin range adds to the sections of one track, or of the whole text.
 *
 * <p>A track's sections have every window that starts in a cell which the track touches. A build
 * keeps that true in two steps: it adds its new windows in the cells that were touched before, and
 * then all windows, old or new, of the cells that it touched first. Not thread-safe.
 */
final class SectionText implements AutoCloseable {
  private interface StretchSink {
    void accept(int from, int to);
  }

  private final String track;
  private final boolean deep;
  private final Map<Section, SuffixSorter> sorters = new LinkedHashMap<>();
  private final SuffixSorter pieces;
  private final SuffixSorter variants;
  private final MarksIndex before;

  /** Null for the whole text. */
  private final @Nullable IntFunction<Marks> marksBefore;

  private int lastKey = -1;
  private IntToLongFunction touchedBefore = _ -> 0;

  SectionText(
      String track,
      boolean deep,
      MarksIndex before,
      int stride,
      int bufferEntries,
      FileStore store,
      Function<Section, Share> shares) {
    this.track = track;
    this.deep = deep;
    this.before = before;
    this.marksBefore = track.equals(Sections.NO_TRACK) ? null : before.of(track);
    List<Section> sections = Sections.of(track, deep);
    for (Section section : sections) {
      Text text = section.getText();
      FileKind kind = Sections.runKind(section);
      int entries = bufferEntries / sections.size();
      sorters.put(
          section,
          new SuffixSorter(
              Sections.stride(text, stride), kind, store, entries, shares.apply(section)));
    }
    this.pieces = requireNonNull(sorters.get(sections.getFirst()));
    this.variants = requireNonNull(sorters.get(sections.getLast()));
  }

  /** The first step. Takes new text as {@link NewText} gives it. */
  void add(boolean variant, int key, int firstOffset, long[] bases, int length) {
    SuffixSorter sorter = variant ? variants : pieces;
    if (marksBefore == null) {
      sorter.add(key, firstOffset, bases, length);
      return;
    }
    if (key != lastKey) {
      lastKey = key;
      touchedBefore = marksBefore.apply(key)::touchedCells;
    }
    forEachStretch(
        touchedBefore,
        firstOffset,
        firstOffset + length - Bases.WINDOW + 1,
        (from, to) ->
            sorter.add(key, firstOffset, bases, length, from - firstOffset, to - firstOffset));
  }

  /** The second step, given the range with the build's files. */
  void addNewlyTouched(BinRange after) {
    if (marksBefore == null) {
      return;
    }
    IntFunction<Marks> earlier = before.of(track);
    IntFunction<Marks> later = after.marks().of(track);
    TextIndex text = after.text();
    NewText sink = unfiltered();
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      Marks old = earlier.apply(key);
      Marks now = later.apply(key);
      FamilyText family = text.family(key);
      forEachStretch(
          offset -> now.touchedCells(offset) & ~old.touchedCells(offset),
          0,
          now.touchedEnd(),
          (from, to) -> family.describe(from, to, sink));
    }
  }

  /** Instead of both steps, for sections that are new. The marks before must be none. */
  void addAll(BinRange range) {
    if (marksBefore != null) {
      addNewlyTouched(range);
      return;
    }
    TextIndex text = range.text();
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      text.family(key).describe(0, 1 << Candidate.OFFSET_BITS, unfiltered());
    }
  }

  private NewText unfiltered() {
    return NewSuffixes.sink(
        deep,
        (variant, key, firstOffset, bases, length) ->
            (variant ? variants : pieces).add(key, firstOffset, bases, length));
  }

  /**
   * Gives the offsets from one up to another that lie in some cells, a longest stretch at a time.
   */
  private static void forEachStretch(IntToLongFunction cells, int from, int to, StretchSink sink) {
    for (int start = next(cells, 0, from, to), end; start < to; start = next(cells, 0, end, to)) {
      end = next(cells, -1, start, to);
      sink.accept(start, end);
    }
  }

  /** The first offset whose cell's bit differs from those of a word of equal bits; else the end. */
  private static int next(IntToLongFunction cells, long unlike, int from, int end) {
    for (int at = from; at < end; at = (at & -Marks.WORD_BASES) + Marks.WORD_BASES) {
      long ahead = (cells.applyAsLong(at) ^ unlike) >>> (at / Marks.CELL_BASES);
      if (ahead != 0) {
        int cell = at / Marks.CELL_BASES + Long.numberOfTrailingZeros(ahead);
        return Math.min(end, Math.max(at, cell * Marks.CELL_BASES));
      }
    }
    return end;
  }

  void finish(Map<Section, FileRef> runs) {
    sorters.forEach((section, sorter) -> sorter.finish().ifPresent(run -> runs.put(section, run)));
  }

  @Override
  public void close() {
    sorters.values().forEach(SuffixSorter::close);
  }
}
