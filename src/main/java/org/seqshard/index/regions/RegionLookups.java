package org.seqshard.index.regions;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.seqshard.common.Cancellation;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.filter.RowFilter;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Join;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;
import org.seqshard.wire.TrackChoice;

/** What one scan asks of one range's regions, for rows found in that range's bins. */
public final class RegionLookups {
  private final RegionIndex index;
  private final Scan scan;
  private final BitSet samples;
  private final Cancellation cancellation;

  public RegionLookups(RegionIndex index, Scan scan, Cancellation cancellation) {
    this.cancellation = cancellation;
    this.index = index;
    this.scan = scan;
    this.samples = Dataset.toIds(scan.getSamples());
  }

  /** A filter for rows of the scan's samples. Its track tests are exact at any distance. */
  public RowFilter filter(Filter filter) {
    return RowFilter.compile(filter, this::trackTest);
  }

  /** The right side of a join with regions. */
  public Partners partners(Join join) {
    Source right = join.getRight();
    return join.getNearestCount() > 0
        ? new NearestRegions(join.getNearestList().stream().map(this::nearest).toList())
        : new FittingRegions(
            tracksOf(right), filter(right.getFilter()), new FitWindow(join.getFit()));
  }

  private NearestRegion nearest(Filter.TrackTest test) {
    return new NearestRegion(track(test.getTrack(), _ -> false), new FitWindow(test.getFit()));
  }

  /** One for each of the source's tracks. */
  UnpackedLists[] unpacked(Source source) {
    RowFilter filter = source.hasFilter() ? filter(source.getFilter()) : null;
    return tracksOf(source).stream()
        .map(track -> new UnpackedLists(track, filter))
        .toArray(UnpackedLists[]::new);
  }

  private List<TrackLists> tracksOf(Source source) {
    var sieve = new BlockSieve(source.getFilter());
    return source.getRegions().getTracksList().stream()
        .distinct()
        .map(name -> track(name, sieve::rejects))
        .toList();
  }

  private TrackLists track(String name, Predicate<RegionBlock> isUseless) {
    TrackChoice choice =
        scan.getTracksList().stream()
            .filter(candidate -> candidate.getTrack().equals(name))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("the scan lacks track " + name));
    return new TrackLists(index, choice, samples, isUseless, cancellation);
  }

  private RowFilter trackTest(Filter.TrackTest test) {
    return new TrackTest(track(test.getTrack(), _ -> false), new FitWindow(test.getFit()));
  }
}
