package org.seqshard.index.marks;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Works out a tile's usual marks and exceptions, from its stretches in order of sample. */
final class TileMarker {
  /**
   * In a satellite, a sample visits a tile hundreds of times, from places with different regions.
   * Exact marks would be many, and leave it unsure all the same.
   */
  private static final int MOST_STRETCHES = 24;

  /** So many stretches, evenly spread, choose the usual marks about as well as all would. */
  private static final int VOTERS = 64;

  private final MarkList own = new MarkList();
  private final MarkList other = new MarkList();
  private final BitSet filled = new BitSet();

  /**
   * Usual marks for the places from one on: of a few tries, the one that fewest stretches differ
   * from. The first sample may be odd, and a track of peaks is best served by none.
   */
  MarkList chooseUsual(List<Stretch> stretches, int from) {
    MarkList best = fill(stretches, 0, from);
    IntArrayList dissent = dissent(stretches, from, best);
    if (dissent.size() > Math.min(stretches.size(), VOTERS) / 4) {
      for (MarkList rival : List.of(new MarkList(), fill(stretches, dissent.get(0), from))) {
        IntArrayList itsDissent = dissent(stretches, from, rival);
        if (itsDissent.size() < dissent.size()) {
          best = rival;
          dissent = itsDissent;
        }
      }
    }
    return best;
  }

  /** Each place gets the marks of the first stretch that has it, counting round from one. */
  private MarkList fill(List<Stretch> stretches, int leader, int from) {
    var usual = new MarkList();
    filled.clear();
    filled.set(0, from);
    for (int i = 0, open = Marks.WORD_BASES - from; i < stretches.size() && open > 0; i++) {
      Stretch stretch = stretches.get((leader + i) % stretches.size());
      int first = filled.nextClearBit(stretch.first());
      while (first <= stretch.last() && stretch.use() != Stretch.Use.INSERTED) {
        int next = filled.nextSetBit(first);
        int last = next < 0 ? stretch.last() : Math.min(stretch.last(), next - 1);
        stretch.marks(first, last, own);
        for (int mark = 0; mark < own.size(); mark++) {
          usual.join(own.get(mark));
        }
        filled.set(first, last + 1);
        open -= last + 1 - first;
        first = filled.nextClearBit(last);
      }
    }
    return usual;
  }

  private IntArrayList dissent(List<Stretch> stretches, int from, MarkList usual) {
    var indexes = new IntArrayList();
    for (int i = 0; i < stretches.size(); i += Math.ceilDiv(stretches.size(), VOTERS)) {
      Stretch stretch = stretches.get(i);
      if (stretch.use() == Stretch.Use.OWNED
          && stretch.last() >= from
          && differs(stretch, Math.max(from, stretch.first()), usual)) {
        indexes.add(i);
      }
    }
    return indexes;
  }

  /** Leaves the stretch's marks in {@link #own}, and the usual ones there in {@link #other}. */
  private boolean differs(Stretch stretch, int from, MarkList usual) {
    return !stretch
        .marks(from, stretch.last(), own)
        .hasSameMarksAs(other.clear().addClipped(usual, from, stretch.last()));
  }

  /** Adds the entries of the samples that are exceptions, and returns the cells that need them. */
  long findExceptions(List<Stretch> stretches, MarkList usual, LongArrayList entries) {
    long cells = 0;
    for (int from = 0, to = 0; from < stretches.size(); from = to) {
      while (to < stretches.size() && stretches.get(to).sample() == stretches.get(from).sample()) {
        to++;
      }
      cells |= addIfException(stretches.subList(from, to), usual, entries);
    }
    return cells;
  }

  private long addIfException(List<Stretch> ofSample, MarkList usual, LongArrayList entries) {
    int sample = ofSample.getFirst().sample();
    int before = entries.size();
    long cells = 0;
    boolean isException = false;
    for (int i = 0; i < ofSample.size(); i++) {
      Stretch stretch = ofSample.get(i);
      if (stretch.use() == Stretch.Use.INSERTED) {
        long touched = stretch.marks(own).cells();
        cells |= touched == 0 ? 0 : touched & ~usual.cells();
      } else if (stretch.use() == Stretch.Use.OWNED) {
        if (differs(stretch, stretch.first(), usual)) {
          if (ofSample.size() > MOST_STRETCHES) {
            entries.elementsCount = before;
            return addRoughly(ofSample, entries) | usual.cells();
          }
          isException = true;
          cells |= own.cellsThatMayDiffer(other, stretch.first(), stretch.last());
        }
        for (int mark = 0; mark < own.size(); mark++) {
          entries.add(MarksWriter.entry(own.get(mark), sample));
        }
      }
    }
    if (!isException) {
      entries.elementsCount = before;
    } else if (entries.size() == before) {
      entries.add(MarksWriter.entry(Mark.BLANK, sample));
    } else if (mayOverlap(ofSample)) {
      cells |= addConflicts(ofSample, entries);
    }
    return cells;
  }

  /** Adds one entry, which leaves the sample unsure wherever it may touch a region. */
  private long addRoughly(List<Stretch> ofSample, LongArrayList entries) {
    long cells = 0;
    for (Stretch stretch : ofSample) {
      cells |= stretch.use() == Stretch.Use.FLANK ? 0 : stretch.marks(own).cells();
    }
    int first = Long.numberOfTrailingZeros(cells) * Marks.CELL_BASES;
    int last = Mark.LAST_PLACE - Long.numberOfLeadingZeros(cells) * Marks.CELL_BASES;
    entries.add(
        MarksWriter.entry(
            cells == 0 ? Mark.BLANK : Mark.unsure(first, last), ofSample.getFirst().sample()));
    return cells;
  }

  /** A bin's stretches mostly ascend. */
  private static boolean mayOverlap(List<Stretch> ofSample) {
    int last = -1;
    for (Stretch stretch : ofSample) {
      if (stretch.use() == Stretch.Use.OWNED) {
        if (stretch.first() <= last) {
          return true;
        }
        last = stretch.last();
      }
    }
    return false;
  }

  /** A sample is unsure where two of its bins use the same places and have different marks. */
  private long addConflicts(List<Stretch> ofSample, LongArrayList entries) {
    long cells = 0;
    List<Stretch> sorted = new ArrayList<>(ofSample);
    sorted.sort(Comparator.comparingInt(Stretch::first));
    Stretch furthest = null;
    for (Stretch stretch : sorted) {
      if (stretch.use() != Stretch.Use.OWNED) {
        continue;
      }
      int first = stretch.first();
      int last = furthest == null ? -1 : Math.min(stretch.last(), furthest.last());
      if (furthest != null
          && first <= last
          && !stretch.marks(first, last, own).hasSameMarksAs(furthest.marks(first, last, other))) {
        entries.add(MarksWriter.entry(Mark.unsure(first, last), stretch.sample()));
        cells |= Mark.cells(first, last);
      }
      furthest = furthest == null || stretch.last() > furthest.last() ? stretch : furthest;
    }
    return cells;
  }
}
