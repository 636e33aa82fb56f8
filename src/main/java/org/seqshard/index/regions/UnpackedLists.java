package org.seqshard.index.regions;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.seqshard.rows.Row;
import org.seqshard.rows.RowFilter;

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
  long[] ordinals = {};
  long[] binLengths = {};
  long[] starts = {};
  long[] ends = {};

  private final @Nullable RowFilter filter;
  private final RegionRow row;
  private long[] scratch = {};

  /** For each list, and one more: a list's regions end where the next list's begin. */
  private int[] firstRegions = {};

  private boolean[] read = {};
  private byte[] verdicts = {};
  private Block block;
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
  void load(Block block, int firstSample, int lastSample) {
    this.block = block;
    rowList = -1;
    firstList = block.firstListFrom(firstSample);
    lists = block.firstListFrom(lastSample + 1) - firstList;
    samples = block.sample.unpack(firstList, lists, samples);
    ordinals = block.ordinal.unpack(firstList, lists, ordinals);
    binLengths = block.binLength.unpack(firstList, lists, binLengths);
    firstRegion = block.firstRegion(firstList);
    if (read.length < lists) {
      read = new boolean[samples.length];
    }
    if (firstRegions.length <= lists) {
      firstRegions = new int[samples.length + 1];
    }
    scratch = block.regionsUpTo.unpack(firstList, lists, scratch);
    for (int list = 0; list < lists; list++) {
      firstRegions[list + 1] = (int) scratch[list] - firstRegion;
    }
    scratch = block.generation.unpack(firstList, lists, scratch);
    for (int list = 0; list < lists; list++) {
      read[list] = track.shows((int) samples[list], (int) scratch[list]);
    }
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

  int firstRegionOf(int list) {
    return firstRegions[list];
  }

  int size(int list) {
    return firstRegionOf(list + 1) - firstRegionOf(list);
  }

  boolean isFiltered() {
    return filter != null;
  }

  /** Whether the list is of a sample and a generation that the scan reads. */
  boolean isRead(int list) {
    return read[list];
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
      row.ordinal = (int) ordinals[list];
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
