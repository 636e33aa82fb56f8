package org.seqshard.query.join;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.seqshard.common.Locus;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.common.engine.FamilyFinder;
import org.seqshard.index.filter.Conjuncts;
import org.seqshard.index.filter.Extent;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.index.regions.Labels;
import org.seqshard.wire.FamilySet;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** Confines a scan of regions with given names, or in a window, to the families that hold them. */
record NarrowingEngine(Engine shards, FamilyFinder finder) implements Engine {
  /** Each sample's directory is in a range of its own, so more would touch many ranges anyway. */
  private static final int MAX_SAMPLES = 64;

  /** Keeps a scan's list of families to some tens of thousands. */
  private static final double MAX_BASES = 1e9;

  /** A name can be that of most regions of a track. */
  private static final int MAX_FAMILIES = 30_000;

  /** With more, the look-up and the scan would each touch hundreds of ranges. */
  private static final int MAX_LABELS = 256;

  @Override
  public Dataset dataset() {
    return shards.dataset();
  }

  @Override
  public RowSource scan(Scan scan) {
    return shards.scan(narrowed(scan));
  }

  @Override
  public void requireChroms(List<String> chroms, BitSet likely) {
    shards.requireChroms(chroms, likely);
  }

  @Override
  public List<String> sequences(List<Locus> stretches) {
    return shards.sequences(stretches);
  }

  @Override
  public String explain(Scan scan) {
    return shards.explain(narrowed(scan));
  }

  private Scan narrowed(Scan scan) {
    if (!scan.getLeft().hasRegions()) {
      return scan;
    }
    // The bin that reports a pair has both of its regions, so either side may confine the scan.
    return byNames(scan, scan.getLeft())
        .or(() -> byNames(scan, scan.getJoin().getRight()))
        .or(() -> byWindow(scan, scan.getLeft()))
        .or(() -> byWindow(scan, scan.getJoin().getRight()))
        .filter(keys -> keys.length <= MAX_FAMILIES)
        .map(keys -> scan.toBuilder().setFamilies(familySet(Arrays.stream(keys))).build())
        .orElse(scan);
  }

  private static FamilySet familySet(IntStream keys) {
    var families = FamilySet.newBuilder();
    keys.sorted().distinct().forEach(families::addKeys);
    return families.build();
  }

  private Optional<int[]> byNames(Scan scan, Source side) {
    return Conjuncts.allowed(side.getFilter(), Field.NAME)
        .filter(names -> names.size() <= MAX_LABELS)
        .filter(
            _ ->
                side.getRegions().getTracksList().stream()
                    .allMatch(t -> dataset().track(t).labelled()))
        .map(names -> lookUp(scan, side, names.stream().map(Labels::ofName).toList()));
  }

  /** Asks the labels or the samples' directories, whichever takes fewer look-ups. */
  private Optional<int[]> byWindow(Scan scan, Source side) {
    List<String> chroms = Conjuncts.allowed(side.getFilter(), Field.CHROM).orElse(null);
    if (chroms == null) {
      return Optional.empty();
    }
    Extent extent =
        Extent.of(side.getFilter()).forLengthsUpTo(largest(side, Dataset.Track::longestRegion));
    long first = extent.minStart();
    long last = lastReportingPosition(scan, extent);
    if (first > Math.min(extent.maxStart(), last)) {
      return Optional.of(new int[0]);
    }
    BitSet samples = Dataset.toIds(scan.getSamples());
    double tiles = (last / Labels.TILE_BASES - first / Labels.TILE_BASES + 1.0) * chroms.size();
    if (tiles < samples.cardinality() && tiles <= MAX_LABELS) {
      return Optional.of(
          lookUp(
              scan,
              side,
              chroms.stream()
                  .flatMap(chrom -> Labels.ofTiles(chrom, first, last).boxed())
                  .toList()));
    }
    return samples.cardinality() <= MAX_SAMPLES
            && bases(samples, (double) (last - first) * chroms.size()) <= MAX_BASES
        ? Optional.of(finder.families(samples, chroms, first, last))
        : Optional.empty();
  }

  private int[] lookUp(Scan scan, Source side, List<Long> labels) {
    if (labels.isEmpty()) {
      return new int[0];
    }
    var lookUp = Scan.newBuilder().setSamples(scan.getSamples()).addAllLabels(labels);
    lookUp.setFamilies(familySet(labels.stream().mapToInt(Labels::key)));
    lookUp.getLeftBuilder().setRegions(side.getRegions());
    lookUp.addMeasures(Measure.COUNT).addOutputsBuilder().setField(Field.FAMILY);
    IntStream.Builder keys = IntStream.builder();
    try (RowSource rows = shards.scan(lookUp.build())) {
      for (RowBatch batch = rows.next(); batch != null; batch = rows.next()) {
        long[] families = ((Column.Longs) batch.columns().getFirst()).values();
        Arrays.stream(families, 0, batch.rows()).forEach(key -> keys.add((int) key));
      }
    }
    return keys.build().toArray();
  }

  private long largest(Source source, ToLongFunction<Dataset.Track> figure) {
    return source.getRegions().getTracksList().stream()
        .map(dataset()::track)
        .mapToLong(figure)
        .max()
        .orElse(0);
  }

  /** A row is reported at its start, a pair at its later start, and coverage all along. */
  private static long lastReportingPosition(Scan scan, Extent extent) {
    boolean pairs = scan.hasJoin() && scan.getJoin().getNearestCount() == 0;
    return pairs || scan.getMeasuresList().contains(Measure.COVERED_BASES)
        ? extent.maxEnd() + FitWindow.distance(scan.getJoin().getFit())
        : extent.maxStart();
  }

  private double bases(BitSet samples, double windowBases) {
    return dataset().samples().stream()
        .filter(sample -> samples.get(sample.getId()))
        .mapToLong(SampleRecord::getBases)
        .mapToDouble(bases -> Math.min((double) bases, windowBases))
        .sum();
  }
}
