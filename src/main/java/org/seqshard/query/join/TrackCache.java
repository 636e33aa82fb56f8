package org.seqshard.query.join;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.seqshard.common.Locus;
import org.seqshard.common.Region;
import org.seqshard.common.Strand;
import org.seqshard.common.engine.Dataset;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.filter.Row;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Source;

/** Answers for one locus at a time, from tracks that it fetches as their samples come up. */
final class TrackCache implements AutoCloseable {
  /** A fetch asks every bin range, so it takes further samples along up to this many regions. */
  private static final long REGIONS_PER_FETCH = 100_000;

  /** A query that has needed this many fetches probably needs the whole track. */
  private static final int FETCHES_BEFORE_ALL = 16;

  private static final List<Field> DETAILS =
      List.of(Field.NAME, Field.SCORE, Field.TYPE, Field.ATTRIBUTES);
  private static final Comparator<Region> TIES =
      Comparator.comparingLong(Region::start)
          .thenComparingLong(Region::end)
          .thenComparing(Region::strand)
          .thenComparing(Region::name, Comparator.nullsFirst(Comparator.naturalOrder()))
          .thenComparing(Region::type, Comparator.nullsFirst(Comparator.naturalOrder()));

  private final JoinWorkspace workspace;
  private final Dataset dataset;
  private final Map<Selection, List<Fetch>> fetches = new HashMap<>();

  /** A track's regions on some strands, given as in {@link FitWindow#strands}. */
  private record Selection(String track, int strands, boolean withDetails) {}

  private record Fetch(BitSet samples, LocusIndex index) {}

  TrackCache(JoinWorkspace workspace) {
    this.workspace = workspace;
    this.dataset = workspace.shards().dataset();
  }

  boolean someFits(Locus locus, String track, Fit fit) {
    Row a = row(locus);
    var window = new FitWindow(fit);
    window.aim(a.start, a.end, a.strand);
    LocusIndex index = index(new Selection(track, window.strands(), false), a.sample);
    index.find(a, window);
    return index.next(window) != null;
  }

  Optional<Region> nearest(Locus locus, String track, Fit.Strands strands) {
    Row a = row(locus);
    FitWindow window = near(a, 0, strands);
    LocusIndex index = index(new Selection(track, window.strands(), true), a.sample);
    // The first round finds it, unless two contigs of the sample have the same hash.
    for (long gap = index.leastGap(a); gap < FitWindow.FAR; gap = 2 * gap + 1) {
      window = near(a, gap, strands);
      index.find(a, window);
      Region best = null;
      for (Row b = index.next(window); b != null; b = index.next(window)) {
        workspace.cancellation().check();
        Region region = region(b);
        best = best == null || isNearer(a, region, best) ? region : best;
      }
      if (best != null) {
        return Optional.of(best);
      }
    }
    return Optional.empty();
  }

  private static FitWindow near(Row a, long distance, Fit.Strands strands) {
    var window = new FitWindow(Fit.Relation.NEAR, distance, strands);
    window.aim(a.start, a.end, a.strand);
    return window;
  }

  private static boolean isNearer(Row a, Region b, Region other) {
    int order = Long.compare(remoteness(a, b), remoteness(a, other));
    return (order != 0 ? order : TIES.compare(b, other)) < 0;
  }

  private static long remoteness(Row a, Region b) {
    return FitWindow.remoteness(a.start, a.end, b.start(), b.end());
  }

  private Row row(Locus locus) {
    var row = new Row();
    row.sample = dataset.sample(locus.sample()).getId();
    row.chrom = locus.chrom();
    row.start = locus.start();
    row.end = locus.end();
    row.strand = locus.strand();
    return row;
  }

  @SuppressWarnings("unchecked") // ATTRIBUTES is always a map of text to text.
  private static Region region(Row row) {
    return new Region(
        row.chrom,
        row.start,
        row.end,
        row.strand,
        (String) row.value(Field.NAME),
        (Double) row.value(Field.SCORE),
        (String) row.value(Field.TYPE),
        (Map<String, String>) requireNonNull(row.value(Field.ATTRIBUTES)));
  }

  private LocusIndex index(Selection selection, int sample) {
    List<Fetch> done = fetches.computeIfAbsent(selection, _ -> new ArrayList<>());
    for (Fetch fetch : done) {
      if (fetch.samples().get(sample)) {
        return fetch.index();
      }
    }
    BitSet samples = samplesToFetch(selection.track(), sample, done);
    var source = Source.newBuilder();
    source.getRegionsBuilder().addTracks(selection.track());
    Filter.TextIn.Builder strand = source.getFilterBuilder().getTextInBuilder();
    strand.setField(Field.STRAND);
    Arrays.stream(Strand.values())
        .filter(candidate -> (selection.strands() >> candidate.code() & 1) != 0)
        .forEach(allowed -> strand.addValues(allowed.symbol()));
    var side =
        new Side(
            Dataset.toBytes(samples),
            source.build(),
            selection.withDetails() ? DETAILS : List.of());
    done.add(new Fetch(samples, LocusIndex.load(side, workspace, _ -> {})));
    return done.getLast().index();
  }

  private BitSet samplesToFetch(String track, int wanted, List<Fetch> done) {
    BitSet missing = dataset.allIds();
    done.forEach(fetch -> missing.andNot(fetch.samples()));
    if (done.size() >= FETCHES_BEFORE_ALL) {
      return missing;
    }
    long regionsPerSample = 1 + dataset.track(track).regions() / dataset.samples().size();
    var samples = new BitSet();
    samples.set(wanted);
    missing.stream().limit(REGIONS_PER_FETCH / regionsPerSample).forEach(samples::set);
    return samples;
  }

  @Override
  public void close() {
    fetches.values().forEach(done -> done.forEach(fetch -> fetch.index().close()));
    fetches.clear();
  }
}
