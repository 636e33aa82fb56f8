package org.seqshard.index.text;

import java.util.Arrays;
import org.seqshard.index.dna.Bin;

/** Where the bins of a block lie in their samples. Not thread-safe. */
public final class Lanes {
  private final int key;
  private final Packed holes;
  private final Packed ordinals;
  private final Packed chroms;
  private final Packed chromLengths;
  private final Packed starts;
  private final Packed lengths;
  private final Packed flipped;
  private final Packed gapEnds;
  private final Packed gaps;
  private final Names names;

  Lanes(int key, Part part, int firstColumn) {
    this.key = key;
    holes = part.column(firstColumn);
    ordinals = part.column(firstColumn + 1);
    chroms = part.column(firstColumn + 2);
    chromLengths = part.column(firstColumn + 3);
    starts = part.column(firstColumn + 4);
    lengths = part.column(firstColumn + 5);
    flipped = part.column(firstColumn + 6);
    gapEnds = part.column(firstColumn + 7);
    gaps = part.column(firstColumn + 8);
    names = new Names(part, firstColumn + 9);
  }

  boolean has(int lane) {
    return holes.get(lane) == 0;
  }

  public int ordinal(int lane) {
    return ordinals.getInt(lane);
  }

  public boolean flipped(int lane) {
    return flipped.get(lane) != 0;
  }

  /** Keeps the lanes that are flipped, or those that are not. */
  public void keepFacing(boolean isFlipped, LaneBitmap lanes) {
    if (!flipped.isConstant()) {
      for (int word = lanes.from; word < lanes.to; word++) {
        lanes.words[word] &= isFlipped ? flipped.word(word) : ~flipped.word(word);
      }
    } else if (flipped(0) != isFlipped) {
      lanes.clear(0);
    }
  }

  /** Whether all lanes have the same {@link #chrom}, as they do in finished assemblies. */
  public boolean shareChrom() {
    return chroms.isConstant();
  }

  public String chrom(int lane) {
    return names.get(chroms.getInt(lane));
  }

  /** The bases that its bin owns. */
  public long length(int lane) {
    return lengths.get(lane);
  }

  /** The forward-strand start of the stretch of this length at a position. */
  public long chromStart(int lane, int position, int length) {
    return flipped(lane) ? textEnd(lane) - position - length : textStart(lane) + position;
  }

  public boolean owns(int lane, long chromStart) {
    long intoBin = chromStart - starts.get(lane);
    return intoBin >= 0 && intoBin < lengths.get(lane);
  }

  /** Whether the positions from one up to another are all in the text, and none in a gap. */
  public boolean hasBases(int lane, int from, int to) {
    if (from < 0 || to > textEnd(lane) - textStart(lane)) {
      return false;
    }
    int end = gapEnds.getInt(lane);
    int nextBound = gaps.floor(gapEnds.listStart(lane), end, from) + 1;
    return nextBound % 2 == 0 && (nextBound == end || gaps.get(nextBound) >= to);
  }

  private long textStart(int lane) {
    return Math.max(0, starts.get(lane) - Bin.FLANK);
  }

  private long textEnd(int lane) {
    return Math.min(chromLengths.get(lane), starts.get(lane) + lengths.get(lane) + Bin.FLANK);
  }

  Bin bin(int lane) {
    long start = starts.get(lane);
    long end = start + lengths.get(lane);
    return new Bin(
        key, ordinal(lane), chrom(lane), chromLengths.get(lane), start, end, flipped(lane));
  }

  int[] gaps(int lane) {
    int from = gapEnds.listStart(lane);
    int[] bounds = new int[gapEnds.getInt(lane) - from];
    Arrays.setAll(bounds, i -> gaps.getInt(from + i));
    return bounds;
  }
}
