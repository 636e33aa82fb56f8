package org.seqshard.index.regions;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.spill.ByteReader;
import org.seqshard.index.spill.ByteWriter;

/**
 * What a list says of the track's regions that lie past its bin's halo. For each strand, it has the
 * nearest region on either side, the highest start before the halo and the lowest end after it.
 *
 * <p>A locus that touches the halo already reaches towards every such region, so whether one fits
 * depends only on how far the locus extends. That makes a track test exact in a single bin for a
 * locus of any length, at any distance.
 *
 * @param names of the nearest regions, by {@link #slot}
 */
public record FarRegions(long[] numbers, byte[] @Nullable [] names) {
  static final int STRANDS = Strand.values().length;

  // For each strand, as stored. A gap is from the halo's edge, and 0 means that there is no region.
  // The nearest region mostly has the highest start, or lowest end, so its excess packs to nothing.
  static final int GAP_BEFORE = 0;
  static final int LAST_START_TO_LAST_END = 1;
  static final int NEAREST_START_TO_LAST_START = 2;
  static final int GAP_AFTER = 3;
  static final int FIRST_START_TO_FIRST_END = 4;
  static final int FIRST_END_TO_NEAREST_END = 5;
  static final int PER_STRAND = 6;

  private static final int PER_SLOT = PER_STRAND / 2;
  static final int NUMBERS = STRANDS * PER_STRAND;
  static final int NAMES = STRANDS * 2;

  /** A block stores the numbers, then the names' stems, then their numbers. */
  static final int COLUMNS = NUMBERS + 2 * NAMES;

  static final FarRegions NOTHING = new FarRegions(new long[NUMBERS], new byte[NAMES][]);

  /** Is shown regions past a halo. */
  interface Visitor {
    void visit(long start, long end, int strand, long nameAt);
  }

  static int slot(int strand, boolean after) {
    return 2 * strand + (after ? 1 : 0);
  }

  /** A bit for each slot that has a region, and then each such slot's numbers and name. */
  void writeTo(ByteWriter out) {
    int slots = 0;
    for (int slot = 0; slot < NAMES; slot++) {
      slots |= numbers[slot * PER_SLOT] == 0 ? 0 : 1 << slot;
    }
    out.number(slots);
    for (; slots != 0; slots &= slots - 1) {
      int slot = Integer.numberOfTrailingZeros(slots);
      for (int i = slot * PER_SLOT; i < (slot + 1) * PER_SLOT; i++) {
        out.number(numbers[i]);
      }
      out.blob(names[slot]);
    }
  }

  static FarRegions read(ByteReader in) {
    var beyond = new FarRegions(new long[NUMBERS], new byte[NAMES][]);
    for (int slots = in.smallNumber(); slots != 0; slots &= slots - 1) {
      int slot = Integer.numberOfTrailingZeros(slots);
      for (int i = slot * PER_SLOT; i < (slot + 1) * PER_SLOT; i++) {
        beyond.numbers[i] = in.number();
      }
      beyond.names[slot] = in.blob();
    }
    return beyond;
  }

  static FarRegions of(RegionList list) {
    var beyond = new FarRegions(new long[NUMBERS], new byte[NAMES][]);
    Arrays.setAll(beyond.numbers, list::beyond);
    Arrays.setAll(beyond.names, slot -> list.block().pool.blob(nameAt(list, slot)));
    return beyond;
  }

  private static long nameAt(RegionList list, int slot) {
    return NumberedName.place(list.beyond(NUMBERS + slot), list.beyond(NUMBERS + NAMES + slot));
  }

  /** Shows the strand's nearest region on each side of the list's halo, where there is one. */
  static void visitNearest(RegionList list, int strand, Visitor visitor) {
    int at = strand * PER_STRAND;
    long gap = list.beyond(at + GAP_BEFORE);
    if (gap > 0) {
      long end = list.haloStart() - gap;
      long lastStart = end - list.beyond(at + LAST_START_TO_LAST_END);
      long start = lastStart - list.beyond(at + NEAREST_START_TO_LAST_START);
      visitor.visit(start, end, strand, nameAt(list, slot(strand, false)));
    }
    gap = list.beyond(at + GAP_AFTER);
    if (gap > 0) {
      long start = list.haloEnd() + gap;
      long firstEnd = start + list.beyond(at + FIRST_START_TO_FIRST_END);
      long end = firstEnd + list.beyond(at + FIRST_END_TO_NEAREST_END);
      visitor.visit(start, end, strand, nameAt(list, slot(strand, true)));
    }
  }

  /** Whether a region past the list's halo fits. The window's locus must touch the halo. */
  static boolean someFits(RegionList list, FitWindow window) {
    long haloStart = list.haloStart();
    long haloEnd = list.haloEnd();
    if (window.minEnd() >= haloStart && window.maxStart() <= haloEnd) {
      return false;
    }
    for (int strand = 0; strand < STRANDS; strand++) {
      if (!window.allows(strand)) {
        continue;
      }
      int at = strand * PER_STRAND;
      long lastEnd = haloStart - list.beyond(at + GAP_BEFORE);
      if (lastEnd < haloStart
          && lastEnd >= window.minEnd()
          && lastEnd - list.beyond(at + LAST_START_TO_LAST_END) >= window.minStart()) {
        return true;
      }
      long firstStart = haloEnd + list.beyond(at + GAP_AFTER);
      if (firstStart > haloEnd
          && firstStart <= window.maxStart()
          && firstStart + list.beyond(at + FIRST_START_TO_FIRST_END) <= window.maxEnd()) {
        return true;
      }
    }
    return false;
  }
}
