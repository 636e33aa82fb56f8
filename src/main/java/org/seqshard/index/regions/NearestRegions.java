package org.seqshard.index.regions;

import java.util.List;
import org.seqshard.index.filter.Row;

/** The one partner that a nearest join gives a row. */
final class NearestRegions extends Row implements Partners {
  private final NearestRegion[] regions;
  private boolean isNew;

  NearestRegions(List<NearestRegion> regions) {
    this.regions = regions.toArray(NearestRegion[]::new);
  }

  @Override
  public void find(Row row) {
    for (NearestRegion region : regions) {
      region.find(row);
    }
    isNew = true;
  }

  @Override
  public boolean next() {
    boolean wasNew = isNew;
    isNew = false;
    return wasNew;
  }

  @Override
  public Row row() {
    return this;
  }

  @Override
  public Row nearest(int place) {
    return regions[place];
  }
}
