package org.seqshard.index.regions;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Strand;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.filter.Row;
import org.seqshard.wire.Field;

/**
 * The region of a track that is nearest to a row. The row must start in its bin: then the nearest
 * region is in the bin's list, or is one of those that its {@link FarRegions} has.
 */
final class NearestRegion extends Row {
  static final Comparator<@Nullable String> NAME_ORDER =
      Comparator.nullsFirst(Comparator.<String>naturalOrder());

  private static final long NONE = -1;

  private final TrackLists track;
  private final FitWindow window;
  private final FarRegions.Visitor offer = this::offer;
  private final PoolValues values = new PoolValues();
  private Row left = new Row();
  private long nameAt;
  private long least;

  NearestRegion(TrackLists track, FitWindow window) {
    this.track = track;
    this.window = window;
  }

  void find(Row row) {
    left = row;
    least = FitWindow.FAR;
    window.aim(row.start, row.end, row.strand);
    RegionList list = track.of(row);
    if (list != null) {
      searchList(list);
      if (least > Math.min(row.start - list.haloStart(), list.haloEnd() - row.end)) {
        searchBeyond(list);
      }
    }
    distance = Math.max(0, least);
    if (least == FitWindow.FAR) {
      start = NONE;
      end = NONE;
      distance = NONE;
    }
  }

  /** Walks outwards from the row's end, until no further region could be as near. */
  private void searchList(RegionList list) {
    int after = list.firstStartingFrom(left.end + 1);
    for (int i = after; i < list.size() && list.start(i) - left.end <= least; i++) {
      offer(list, i);
    }
    long longest = list.block().length.most();
    for (int i = after - 1; i >= 0 && left.start - list.start(i) - longest <= least; i--) {
      offer(list, i);
    }
  }

  private void searchBeyond(RegionList list) {
    for (int code = 0; code < FarRegions.STRANDS; code++) {
      if (window.allows(code)) {
        FarRegions.visitNearest(list, code, offer);
      }
    }
  }

  private void offer(RegionList list, int region) {
    long itsStart = list.start(region);
    long itsEnd = itsStart + list.length(region);
    if (FitWindow.remoteness(left.start, left.end, itsStart, itsEnd) <= least
        && window.allows(list.strand(region))) {
      offer(itsStart, itsEnd, list.strand(region), list.detailAt(StoredRegion.NAME, region));
    }
  }

  private void offer(long itsStart, long itsEnd, int strandCode, long itsNameAt) {
    long remoteness = FitWindow.remoteness(left.start, left.end, itsStart, itsEnd);
    Strand itsStrand = Strand.ofCode(strandCode);
    if (remoteness < least
        || (remoteness == least && winsTie(itsStart, itsEnd, itsStrand, itsNameAt))) {
      least = remoteness;
      start = itsStart;
      end = itsEnd;
      strand = itsStrand;
      nameAt = itsNameAt;
    }
  }

  private boolean winsTie(long itsStart, long itsEnd, Strand itsStrand, long itsNameAt) {
    if (itsStart != start || itsEnd != end) {
      return itsStart != start ? itsStart < start : itsEnd < end;
    }
    return itsStrand != strand
        ? itsStrand.compareTo(strand) < 0
        : NAME_ORDER.compare(name(itsNameAt), name(nameAt)) < 0;
  }

  private @Nullable String name(long at) {
    return (String) values.get(Field.NAME, track.list().block().pool, at);
  }

  @Override
  public @Nullable Object value(Field field) {
    if (field != Field.NAME) {
      return super.value(field);
    }
    return distance == NONE ? null : name(nameAt);
  }
}
