package org.seqshard.index.text;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;

/**
 * Collects bins of one family as the lanes of a block.
 *
 * <pre>
 * samples    see {@link Roster}
 * sets       see {@link LaneSetWriter}
 * edits      see {@link EditTableWriter}
 * core       the starts at which a bin may own a match of up to 32 bases, flagged where any is in
 * edges      those of them that lie before the bin, or within 31 bases of its end or of a gap
 * rough edges  those, but for the smooth ones: the ends of a long bin that lie well within a span;
 *            all three as in {@link CoverWriter}
 * spans      see {@link Positions}
 * holes, ordinals, chrom numbers, chrom lengths, starts, lengths, flipped   for each lane
 * gap ends   for each lane, where its part of the next column ends
 * gaps       pairs of start and end, as the dictionary reads the text
 * chrom names  see {@link Names}
 * </pre>
 */
final class BlockWriter {
  /** Bounds the heap that a block takes to write or decode, and the codes of its sets. */
  private static final int MAX_WEIGHT = 3 << 18;

  /** A span or a gap weighs as much as so many edits. */
  private static final int SPAN_WEIGHT = 2;

  /** Each character of a chrom's name past so many weighs as an edit. */
  private static final int SHORT_NAME = 32;

  private static final int WEIGHT_BYTES = 40;
  private static final int DISTINCT_EDIT_BYTES = 96;
  private static final int LANE_BYTES = 384;

  private static final int OVERHANG = Bases.WINDOW - 1;

  private final List<TiledBin> bins = new ArrayList<>();
  private final EditTableWriter edits = new EditTableWriter();
  private int weight;

  void add(TiledBin bin) {
    bins.add(bin);
    edits.add(bin.edits);
    weight += bin.edits.length + SPAN_WEIGHT * (bin.spans.length + bin.gaps.length);
    weight += Math.max(0, bin.bin.chrom().length() - SHORT_NAME);
  }

  /** The heap that it takes until it is written. */
  long bytes() {
    return (long) WEIGHT_BYTES * weight
        + (long) DISTINCT_EDIT_BYTES * edits().size()
        + (long) LANE_BYTES * bins.size();
  }

  /** Each edit once. */
  List<Edit> edits() {
    return edits.edits();
  }

  boolean isEmpty() {
    return bins.isEmpty();
  }

  boolean isFull() {
    return bins.size() >= Block.MAX_LANES || weight >= MAX_WEIGHT;
  }

  PartWriter finish() {
    var part = new PartWriter();
    int[] binOfLane = Roster.write(bins.stream().mapToInt(TiledBin::sample).toArray(), part);
    var sets = new LaneSetWriter(binOfLane.length, part.words());
    edits.write(binOfLane, sets, part);
    var core = new CoverWriter();
    var edges = new CoverWriter();
    var rough = new CoverWriter();
    for (int lane = 0; lane < binOfLane.length; lane++) {
      if (binOfLane[lane] >= 0) {
        addLane(lane, bins.get(binOfLane[lane]), core, edges, rough);
      }
    }
    core.write(binOfLane.length, sets, part);
    edges.write(binOfLane.length, sets, part);
    rough.write(binOfLane.length, sets, part);
    var positions = new Positions.Writer(part);
    Arrays.stream(binOfLane).forEach(b -> positions.add(b < 0 ? new long[0] : bins.get(b).spans));
    writeBins(binOfLane, part);
    return part;
  }

  private static void addLane(
      int lane, TiledBin bin, CoverWriter core, CoverWriter edges, CoverWriter roughEdges) {
    TiledBin.Offsets smooth =
        (from, to) -> {
          edges.add(lane, from, to);
          core.flag(from, to);
        };
    TiledBin.Offsets rough =
        (from, to) -> {
          smooth.add(from, to);
          roughEdges.add(lane, from, to);
        };
    int first = bin.ownedStart() - OVERHANG;
    int end = bin.ownedEnd();
    var stretches = new LongArrayList();
    bin.anchors(first, end, (from, to) -> stretches.add((long) from << Integer.SIZE | to));
    Arrays.sort(stretches.buffer, 0, stretches.size());
    for (int i = 0, previousEnd = -1; i < stretches.size(); i++) {
      int from = (int) (stretches.get(i) >>> Integer.SIZE);
      // A cover would join the two, and a long match would seem to run through.
      if (from == previousEnd) {
        rough.add(from, from + 1);
      }
      previousEnd = (int) stretches.get(i);
      core.add(lane, from, previousEnd);
    }
    bin.anchors(first, bin.ownedStart(), isSmooth(bin, bin.ownedStart()) ? smooth : rough);
    for (int gap = 0; gap < bin.gaps.length; gap += 2) {
      // What lies before the last gap has been added with that one.
      int from = Math.max(bin.gaps[gap] - OVERHANG, gap == 0 ? first : bin.gaps[gap - 1]);
      bin.anchors(Math.max(first, from), Math.min(end, bin.gaps[gap]), rough);
    }
    bin.anchors(Math.max(first, end - OVERHANG), end, isSmooth(bin, end) ? smooth : rough);
  }

  /**
   * Whether offsets stand for positions in all windows that cross one of a bin's ends, and no other
   * edge is among them. A span may end with 32 inserted letters.
   */
  private static boolean isSmooth(TiledBin bin, int end) {
    return bin.ownedEnd() - bin.ownedStart() > 2 * Bases.WINDOW
        && end >= OVERHANG
        && bin.hasSpanOver(end - OVERHANG, end + 2 * Bases.WINDOW);
  }

  /** A hole repeats the first bin, so that it widens no column. */
  private void writeBins(int[] binOfLane, PartWriter part) {
    LongArrayList holes = part.numbers();
    LongArrayList ordinals = part.numbers();
    LongArrayList chroms = part.numbers();
    LongArrayList chromLengths = part.numbers();
    LongArrayList starts = part.numbers();
    LongArrayList lengths = part.numbers();
    LongArrayList flipped = part.numbers();
    LongArrayList gapEnds = part.numbers();
    LongArrayList gaps = part.numbers();
    var names = new Names.Writer(part);
    for (int number : binOfLane) {
      TiledBin tiled = bins.get(Math.max(0, number));
      Bin bin = tiled.bin;
      holes.add(number < 0 ? 1 : 0);
      ordinals.add(bin.ordinal());
      chroms.add(names.number(bin.chrom()));
      chromLengths.add(bin.chromLength());
      starts.add(bin.start());
      lengths.add(bin.end() - bin.start());
      flipped.add(bin.flipped() ? 1 : 0);
      for (int i = 0; number >= 0 && i < tiled.gaps.length; i++) {
        gaps.add(tiled.gaps[i]);
      }
      gapEnds.add(gaps.size());
    }
  }
}
