package org.seqshard.index.regions;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowFilter;

/** The regions that fit a row, among those within the halo of its bin. For one thread. */
final class FittingRegions implements Partners {
  private final TrackLists[] tracks;
  private final RowFilter filter;
  private final FitWindow window;
  private final RegionRow[] partners;
  private Row left = new Row();
  private int nextTrack;
  private @Nullable RegionList list;
  private int nextRegion;

  FittingRegions(List<TrackLists> tracks, RowFilter filter, FitWindow window) {
    this.tracks = tracks.toArray(TrackLists[]::new);
    this.partners = tracks.stream().map(RegionRow::new).toArray(RegionRow[]::new);
    this.filter = filter;
    this.window = window;
  }

  @Override
  public void find(Row row) {
    left = row;
    window.aim(row.start, row.end, row.strand);
    nextTrack = 0;
    list = null;
  }

  @Override
  public boolean next() {
    while (true) {
      if (list != null) {
        int region = list.nextFit(nextRegion, window);
        if (region >= 0) {
          nextRegion = region + 1;
          RegionRow partner = partners[nextTrack - 1];
          partner.family = left.family;
          partner.sample = left.sample;
          partner.ordinal = left.ordinal;
          partner.moveTo(region, list.start(region), list.end(region));
          if (filter.test(partner)) {
            return true;
          }
          continue;
        }
      }
      if (nextTrack == tracks.length) {
        return false;
      }
      list = tracks[nextTrack++].of(left);
      nextRegion = list == null ? 0 : list.firstCandidate(window);
    }
  }

  @Override
  public Row row() {
    return partners[nextTrack - 1];
  }
}
