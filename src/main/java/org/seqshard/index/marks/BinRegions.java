package org.seqshard.index.marks;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import org.seqshard.common.Strand;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.regions.RegionList;

/**
 * One bin's regions of a track, in its text's positions and strands as the dictionary reads it.
 * Those within another on their strand are left out, since they decide no test that marks serve.
 */
final class BinRegions {
  /** A stretch with more marks is left to be tested by position. That bounds a tile's bytes. */
  private static final int MOST_MARKS = 32;

  private static final int STRANDS = 3;

  /** Positions are cut to this far from the text, which no window can tell. */
  private static final int MARGIN = 2 * Bases.WINDOW;

  /** Each is an end and a start. A kind's are side by side, and ascend. */
  private final LongArrayList regions = new LongArrayList();

  private final int[] kindEnds = new int[STRANDS];
  private final Bin bin;
  private final int length;
  private int sureFrom;
  private int sureTo;

  BinRegions(Bin bin) {
    this.bin = bin;
    this.length = (int) (bin.textEnd() - bin.textStart());
  }

  void clear() {
    regions.elementsCount = 0;
    Arrays.fill(kindEnds, 0);
    sureFrom = 0;
    sureTo = length;
  }

  void set(RegionList list) {
    for (int kind = 0; kind < STRANDS; kind++) {
      boolean swaps = bin.flipped() && kind != Strand.NONE.code();
      addStrand(list, swaps ? 1 - kind : kind);
      kindEnds[kind] = regions.size();
    }
    // With a halo shorter than a window, a match can reach regions that the list lacks.
    int known = inText(list.haloEnd());
    if (list.haloEnd() < Math.min(bin.textEnd(), bin.end() + Bases.WINDOW)) {
      sureFrom = bin.flipped() ? length - known : 0;
      sureTo = bin.flipped() ? length : known - Bases.WINDOW + 1;
    }
  }

  private void addStrand(RegionList list, int strand) {
    int first = regions.size();
    int reach = -MARGIN;
    for (int region = 0; region < list.size(); region++) {
      if (list.strand(region) != strand) {
        continue;
      }
      int start = inText(list.start(region));
      int end = inText(list.end(region));
      if (end > reach && start <= length) {
        reach = end;
        if (regions.size() > first && start == forwardStart(regions.get(regions.size() - 1))) {
          regions.elementsCount--;
        }
        regions.add(bin.flipped() ? pack(length - end, length - start) : pack(start, end));
      }
    }
    if (bin.flipped()) {
      Arrays.sort(regions.buffer, first, regions.size());
    }
  }

  private int inText(long position) {
    return Math.clamp(position - bin.textStart(), -MARGIN, length + MARGIN);
  }

  private int forwardStart(long region) {
    return bin.flipped() ? length - end(region) : start(region);
  }

  private static long pack(int start, int end) {
    return (long) end << Integer.SIZE | (start + MARGIN);
  }

  private static int start(long region) {
    return (int) region - MARGIN;
  }

  private static int end(long region) {
    return (int) (region >> Integer.SIZE);
  }

  /** Gives the marks for some places of a tile, at which positions are so much larger. */
  MarkList marks(int from, int to, int shift, MarkList marks) {
    marks.clear();
    for (int kind = 0, first = 0; kind < STRANDS; first = kindEnds[kind++]) {
      for (int i = firstEndingFrom(from + shift, first, kindEnds[kind]); i < kindEnds[kind]; i++) {
        long region = regions.buffer[i];
        if (start(region) - shift > to + Bases.WINDOW) {
          break;
        }
        marks.add(Mark.of(kind, start(region) - shift, end(region) - shift, from, to));
        if (marks.size() > MOST_MARKS) {
          marks.clear().add(Mark.unsure(from, to));
          return marks;
        }
      }
    }
    if (from + shift < sureFrom) {
      marks.add(Mark.unsure(from, Math.min(to, sureFrom - 1 - shift)));
    }
    if (to + shift >= sureTo) {
      marks.add(Mark.unsure(Math.max(from, sureTo - shift), to));
    }
    return marks;
  }

  private int firstEndingFrom(int position, int from, int to) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (end(regions.buffer[middle]) < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
