package org.seqshard.query.join;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.seqshard.common.Cancellation;
import org.seqshard.common.Locus;
import org.seqshard.common.Region;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.common.engine.FamilyFinder;
import org.seqshard.common.engine.LocusEngine;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Scan;

/** The engine of one query, over an engine that knows only what a single bin can decide. */
public final class Loci implements LocusEngine {
  /** Keeps one query's temporary files to some 10 GB. */
  private static final long MAX_ROWS = 100_000_000;

  private final JoinWorkspace workspace;
  private final int halo;
  private final TrackCache tracks;

  public Loci(
      Engine shards, int halo, Path scratch, Cancellation cancellation, FamilyFinder families) {
    this(
        new JoinWorkspace(new NarrowingEngine(shards, families), scratch, cancellation, MAX_ROWS),
        halo);
  }

  Loci(JoinWorkspace workspace, int halo) {
    this.workspace = workspace;
    this.halo = halo;
    this.tracks = new TrackCache(workspace);
  }

  @Override
  public Dataset dataset() {
    return workspace.shards().dataset();
  }

  @Override
  public RowSource scan(Scan scan) {
    return Joins.forShards(scan, halo)
        .map(workspace.shards()::scan)
        .orElseGet(() -> ExchangeJoin.run(scan, workspace));
  }

  @Override
  public void requireChroms(List<String> chroms, BitSet likely) {
    workspace.shards().requireChroms(chroms, likely);
  }

  @Override
  public List<String> sequences(List<Locus> stretches) {
    return workspace.shards().sequences(stretches);
  }

  @Override
  public String explain(Scan scan) {
    return Joins.forShards(scan, halo)
        .map(workspace.shards()::explain)
        .orElseGet(() -> ExchangePlan.of(scan, dataset()).explain(workspace.shards(), halo));
  }

  @Override
  public boolean fits(Locus a, Fit fit, Locus b) {
    var window = new FitWindow(fit);
    window.aim(a.start(), a.end(), a.strand());
    return window.fits(b.start(), b.end(), b.strand().code())
        && a.sample().equals(b.sample())
        && a.chrom().equals(b.chrom());
  }

  @Override
  public boolean someFits(Locus a, String track, Fit fit) {
    return tracks.someFits(a, track, fit);
  }

  @Override
  public Optional<Region> nearest(Locus a, String track, Fit.Strands strands) {
    return tracks.nearest(a, track, strands);
  }

  @Override
  public void close() {
    tracks.close();
  }
}
