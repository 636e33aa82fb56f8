package org.seqshard.index.regions;

import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.index.filter.Row;
import org.seqshard.wire.Field;

/** A region of a list as a row. */
final class RegionRow extends Row {
  private final PoolValues values = new PoolValues();
  private final TrackLists track;
  private final RegionList list;
  private int region;

  /** A row of whichever list the track is at. */
  RegionRow(TrackLists track) {
    this.track = track;
    this.list = track.list();
  }

  void moveTo(int region, long start, long end) {
    this.region = region;
    this.start = start;
    this.end = end;
    this.strand = Strand.ofCode(list.strand(region));
  }

  @Override
  public @Nullable Object value(Field field) {
    return switch (field) {
      case TRACK -> track.name();
      case CHROM -> list.chrom(values);
      case NAME, TYPE, SCORE, ATTRIBUTES ->
          values.get(
              field, list.block().pool, list.detailAt(StoredRegion.DETAILS.indexOf(field), region));
      default -> super.value(field);
    };
  }
}
