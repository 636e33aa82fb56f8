package org.seqshard.index.regions;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowFilter;

/**
 * A run of a block's lists in plain arrays, for a scan that reads most of them. Lists and regions
 * are numbered from the run's first, and positions count from the start of their bin.
 */
final class UnpackedLists {
  private static final byte UNTESTED = 0;
  private static final byte PASSED = 1;
  private static final byte FAILED = 2;

  final TrackLists track;
  int lists;
  long[] samples = {};
  long[] binLengths = {};
  long[] starts = {};
  long[] ends = {};

  private final @Nullable RowFilter filter;
  private final RegionRow row;
  private long[] ownSamples = {};
  private long[] ownBinLengths = {};
  private long[] sizes = {};

  /** For each list, and one more: a list's regions end where the next list's begin. */
  private int[] firstRegions = {};

  private boolean readsAll;
  private byte[] verdicts = {};
  private RegionBlock block;
  private BinTable bins;
  private int firstList;
  private int firstRegion;
  private int rowList;

  @SuppressWarnings("NullAway.Init") // Nothing is read before the first load.
  UnpackedLists(TrackLists track, @Nullable RowFilter filter) {
    this.track = track;
    this.filter = filter;
    this.row = new RegionRow(track);
  }

  /** Takes the lists of the samples from firstSample to lastSample. */
  void load(RegionBlock block, int firstSample, int lastSample) {
    BinTable bins = block.bins();
    firstList = block.firstListFrom(firstSample);
    lists = block.firstListFrom(lastSample + 1) - firstList;
    samples = ownSamples = bins.sampleLessRow.unpack(firstList, lists, ownSamples);
    for (int list = 0; list < lists; list++) {
      samples[list] += firstList + list;
    }
    binLengths = ownBinLengths = bins.length.unpack(firstList, lists, ownBinLengths);
    loadRegions(block, bins, firstSample, lastSample);
  }

  /** Like {@link #load}, for a block that has the same bins as that of another run. */
  void loadBeside(UnpackedLists other, RegionBlock block, int firstSample, int lastSample) {
    firstList = other.firstList;
    lists = other.lists;
    samples = other.samples;
    binLengths = other.binLengths;
    loadRegions(block, other.bins, firstSample, lastSample);
  }

  private void loadRegions(RegionBlock block, BinTable bins, int firstSample, int lastSample) {
    this.block = block;
    this.bins = bins;
    rowList = -1;
    firstRegion = block.firstRegion(firstList);
    if (firstRegions.length <= lists) {
      firstRegions = new int[samples.length + 1];
    }
    sizes = block.size.unpack(firstList, lists, sizes);
    for (int list = 0, end = 0; list < lists; list++) {
      end += (int) sizes[list];
      firstRegions[list + 1] = end;
    }
    readsAll = showsAll(firstSample, lastSample);
    int regions = firstRegions[lists];
    starts = block.startInBin.unpack(firstRegion, regions, starts);
    ends = block.length.unpack(firstRegion, regions, ends);
    for (int region = 0; region < regions; region++) {
      ends[region] += starts[region];
    }
    if (filter != null) {
      verdicts = verdicts.length < regions ? new byte[starts.length] : verdicts;
      Arrays.fill(verdicts, 0, regions, UNTESTED);
    }
  }

  private boolean showsAll(int firstSample, int lastSample) {
    if (bins.generation.least() == bins.generation.most()) {
      return track.showsAll(firstSample, lastSample, (int) bins.generation.least());
    }
    for (int list = 0; list < lists; list++) {
      if (!shows(list)) {
        return false;
      }
    }
    return true;
  }

  private boolean shows(int list) {
    return track.shows((int) samples[list], (int) bins.generation.get(firstList + list));
  }

  int firstRegionOf(int list) {
    return firstRegions[list];
  }

  int longestList() {
    return (int) block.size.most();
  }

  boolean isFiltered() {
    return filter != null;
  }

  /** Whether the list is of a sample and a generation that the scan reads. */
  boolean isRead(int list) {
    return readsAll || shows(list);
  }

  boolean readsAllOfTheSameBinsAs(UnpackedLists other) {
    return readsAll && other.readsAll && block.sharesBinsWith(other.block);
  }

  int ordinal(int list) {
    return (int) bins.ordinal.get(firstList + list);
  }

  /** The list that is read of a bin, or -1. Any lists of its sample begin at the one given. */
  int find(int from, long sample, long ordinal) {
    for (int list = from; list < lists && samples[list] == sample; list++) {
      if (ordinal(list) == ordinal && isRead(list)) {
        return list;
      }
    }
    return -1;
  }

  boolean passes(int list, int region) {
    if (filter == null) {
      return true;
    }
    if (verdicts[region] == UNTESTED) {
      verdicts[region] = filter.test(row(list, region)) ? PASSED : FAILED;
    }
    return verdicts[region] == PASSED;
  }

  int strand(int region) {
    return (int) block.strand.get(firstRegion + region);
  }

  /** A row with only the fields that the whole list shares. */
  Row row(int list) {
    if (list != rowList) {
      rowList = list;
      track.list().moveTo(block, firstList + list);
      row.family = track.family();
      row.sample = (int) samples[list];
      row.ordinal = ordinal(list);
    }
    return row;
  }

  Row row(int list, int region) {
    row(list);
    long binStart = track.list().binStart();
    row.moveTo(region - firstRegionOf(list), binStart + starts[region], binStart + ends[region]);
    return row;
  }
}
