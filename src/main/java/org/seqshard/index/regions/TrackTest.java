package org.seqshard.index.regions;

import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowFilter;

/** Whether some region of a track fits a row, at any distance. For one thread. */
final class TrackTest implements RowFilter {
  private final TrackLists track;
  private final FitWindow window;

  // What the last row that failed showed of its list's contig: each region ends by clearFrom or
  // starts from clearTo. In a dense track, such as variants, most of the next rows lie between.
  private long clearFrom;
  private long clearTo;
  private long clearVisit = -1;

  TrackTest(TrackLists track, FitWindow window) {
    this.track = track;
    this.window = window;
  }

  @Override
  public boolean test(Row row) {
    RegionList list = track.of(row);
    if (list == null) {
      return false;
    }
    window.aim(row.start, row.end, row.strand);
    if (clearVisit == track.visit() && window.minEnd() > clearFrom && window.maxStart() < clearTo) {
      return false;
    }
    return searchList(list) || FarRegions.someFits(list, window);
  }

  private boolean searchList(RegionList list) {
    int first = list.firstCandidate(window);
    long lastEnd = first == 0 ? list.haloStart() : FitWindow.FAR;
    long nextStart = list.haloEnd();
    for (int region = first; region < list.size(); region++) {
      long start = list.start(region);
      if (start > window.maxStart()) {
        nextStart = start;
        break;
      }
      long end = start + list.length(region);
      if (end >= window.minEnd() && window.fits(start, end, list.strand(region))) {
        return true;
      }
      lastEnd = Math.max(lastEnd, end);
    }
    clearVisit = track.visit();
    clearFrom = lastEnd;
    clearTo = nextStart;
    return false;
  }
}
