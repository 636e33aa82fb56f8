package org.seqshard.loci;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.seqshard.plan.Dataset;
import org.seqshard.plan.Engine;
import org.seqshard.plan.FamilyFinder;
import org.seqshard.rows.Conjuncts;
import org.seqshard.rows.Extent;
import org.seqshard.rows.FitWindow;
import org.seqshard.table.RowSource;
import org.seqshard.wire.FamilySet;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** Confines a scan of regions in a window of a few samples to the families that hold the window. */
record NarrowingEngine(Engine shards, FamilyFinder finder) implements Engine {
  /** Each sample's directory is in a range of its own, so more would touch many ranges anyway. */
  private static final int MAX_SAMPLES = 64;

  /** Keeps a scan's list of families to some tens of thousands. */
  private static final double MAX_BASES = 1e9;

  @Override
  public Dataset dataset() {
    return shards.dataset();
  }

  @Override
  public RowSource scan(Scan scan) {
    return shards.scan(narrowed(scan));
  }

  @Override
  public String explain(Scan scan) {
    return shards.explain(narrowed(scan));
  }

  private Scan narrowed(Scan scan) {
    if (!scan.getLeft().hasRegions()) {
      return scan;
    }
    BitSet samples = Dataset.toIds(scan.getSamples());
    if (samples.cardinality() > MAX_SAMPLES) {
      return scan;
    }
    Source confined =
        chroms(scan.getLeft()).isPresent() ? scan.getLeft() : scan.getJoin().getRight();
    List<String> chroms = chroms(confined).orElse(null);
    if (chroms == null) {
      return scan;
    }
    Extent extent = Extent.of(confined.getFilter()).forLengthsUpTo(longestRegion(confined));
    long last = lastReportingPosition(scan, extent);
    if (bases(samples, (double) (last - extent.minStart()) * chroms.size()) > MAX_BASES) {
      return scan;
    }
    var families = FamilySet.newBuilder();
    if (extent.minStart() <= extent.maxStart() && extent.minStart() <= last) {
      Arrays.stream(finder.families(samples, chroms, extent.minStart(), last))
          .forEach(families::addKeys);
    }
    return scan.toBuilder().setFamilies(families).build();
  }

  private static Optional<List<String>> chroms(Source source) {
    return Conjuncts.allowed(source.getFilter(), Field.CHROM);
  }

  private long longestRegion(Source source) {
    return source.getRegions().getTracksList().stream()
        .mapToLong(track -> dataset().track(track).longestRegion())
        .max()
        .orElse(0);
  }

  /** A row is reported at its start, a pair at its later start, and coverage all along. */
  private static long lastReportingPosition(Scan scan, Extent extent) {
    boolean pairs = scan.hasJoin() && !scan.getJoin().getNearest();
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
