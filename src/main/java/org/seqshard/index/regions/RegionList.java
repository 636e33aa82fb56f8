package org.seqshard.index.regions;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.spill.Bisect;
import org.seqshard.wire.Field;

/**
 * A movable view of one bin's regions of one track, in order of start: its own, and copies of all
 * that come within the halo. Positions are the contig's.
 */
public final class RegionList {
  /** Up to this size, reading a list from its front beats a binary search. */
  private static final int SHORT_LIST = 8;

  private RegionBlock block;
  private BinTable bins;
  private int index;
  private int first;
  private int size;
  private long binStart;

  @SuppressWarnings("NullAway.Init") // A view is moved to a list before anything is read.
  RegionList() {}

  void moveTo(RegionBlock block, int index) {
    if (this.block != block) {
      this.block = block;
      this.bins = block.bins();
    }
    this.index = index;
    this.first = block.firstRegion(index);
    this.size = (int) block.size.get(index);
    this.binStart = bins.start.get(index);
  }

  public int sample() {
    return bins.sample(index);
  }

  public int generation() {
    return (int) bins.generation.get(index);
  }

  public int ordinal() {
    return (int) bins.ordinal.get(index);
  }

  public int size() {
    return size;
  }

  public long start(int region) {
    return binStart + block.startInBin.get(first + region);
  }

  public long end(int region) {
    return start(region) + length(region);
  }

  long length(int region) {
    return block.length.get(first + region);
  }

  public int strand(int region) {
    return (int) block.strand.get(first + region);
  }

  /** The bin owns the regions that start from here to {@link #binEnd} - 1. */
  long binStart() {
    return binStart;
  }

  long binEnd() {
    return binStart + bins.length.get(index);
  }

  /** The list has every region that starts by {@link #haloEnd} and ends here or later. */
  long haloStart() {
    return binStart - bins.halo.get(index);
  }

  public long haloEnd() {
    return binEnd() - 1 + bins.halo.get(index);
  }

  long beyond(int number) {
    return block.beyond(number, index);
  }

  RegionBlock block() {
    return block;
  }

  String chrom(PoolValues values) {
    return (String) requireNonNull(values.get(Field.CHROM, bins.chroms, bins.chrom.get(index)));
  }

  long detailAt(int detail, int region) {
    return block.detailAt(detail, first + region);
  }

  /**
   * Where a search may begin: no earlier region can fit, even one as long as the block's longest.
   */
  int firstCandidate(FitWindow window) {
    if (size <= SHORT_LIST) {
      return 0;
    }
    return firstStartingFrom(Math.max(window.minStart(), window.minEnd() - block.length.most()));
  }

  int firstStartingFrom(long position) {
    return (int) Bisect.first(0, size, region -> start((int) region) >= position);
  }

  /** The first region from this one on that fits, or -1. */
  int nextFit(int from, FitWindow window) {
    for (int region = from; region < size; region++) {
      long start = start(region);
      if (start > window.maxStart()) {
        break;
      }
      long end = start + length(region);
      if (end >= window.minEnd() && window.fits(start, end, strand(region))) {
        return region;
      }
    }
    return -1;
  }

  ListHead head(ListHead.Key key) {
    return new ListHead(
        key,
        new ListHead.Place(bins.chromOf(index), binStart, binEnd(), (int) bins.halo.get(index)),
        FarRegions.of(this),
        size);
  }

  StoredRegion stored(int region) {
    byte[] @Nullable [] details = new byte[StoredRegion.DETAILS.size()][];
    for (int detail = 0; detail < details.length; detail++) {
      details[detail] = block.pool.blob(detailAt(detail, region));
    }
    return new StoredRegion(start(region), end(region), strand(region), details);
  }
}
