package org.seqshard.query.gateway;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.DoubleConsumer;
import org.seqshard.common.Locus;
import org.seqshard.common.MemoryBudget;
import org.seqshard.common.columns.GroupTotals;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.common.engine.FamilyFinder;
import org.seqshard.index.filter.NamedColumns;
import org.seqshard.wire.Filter;
import org.seqshard.wire.LocateWork;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** Answers, from the files of one catalog state, the scans that a halo lets shards decide. */
public final class ClusterEngine implements Engine, FamilyFinder {
  private final Dataset dataset;
  private final ScanRunner runner;
  private final Directories directories;
  private final KnownChroms knownChroms;
  private final Sequences sequences;

  ClusterEngine(
      Dataset dataset,
      ScanRunner runner,
      Directories directories,
      KnownChroms knownChroms,
      DoubleConsumer charge) {
    this.sequences = new Sequences(dataset, directories, charge);
    this.knownChroms = knownChroms;
    this.dataset = dataset;
    this.runner = runner;
    this.directories = directories;
  }

  @Override
  public Dataset dataset() {
    return dataset;
  }

  @Override
  public RowSource scan(Scan asked) {
    Scan scan = withTracks(asked);
    if (Dataset.toIds(scan.getSamples()).isEmpty()) {
      return RowSource.of(List.of());
    }
    if (scan.getLeft().hasRegions()) {
      return finished(runner.regions(scan), scan);
    }
    boolean groupsSpanMotifs = scan.getMeasuresCount() > 0 && !MatchRows.groupsByMotif(scan);
    return groupsSpanMotifs
        ? finished(new MatchRows(scan, runner, (rows, _) -> rows), scan)
        : new MatchRows(scan, runner, this::finished);
  }

  /** The shards' rows as an engine gives them: each group once, and samples and motifs by name. */
  private RowSource finished(RowSource fromShards, Scan scan) {
    RowSource rows =
        scan.getMeasuresCount() == 0
            ? fromShards
            : GroupTotals.sum(
                fromShards, scan.getOutputsCount(), scan.getMeasuresCount(), MemoryBudget.OF_HEAP);
    return rows.map(new NamedColumns(scan, dataset)::apply);
  }

  @Override
  public void requireChroms(List<String> chroms, BitSet likely) {
    knownChroms.require(chroms, likely, dataset, directories);
  }

  @Override
  public List<String> sequences(List<Locus> stretches) {
    return sequences.of(stretches);
  }

  @Override
  public String explain(Scan scan) {
    return Explanation.of(scan, runner);
  }

  @Override
  public int[] families(BitSet samples, Collection<String> chroms, long start, long end) {
    if (chroms.isEmpty()) {
      return new int[0];
    }
    var work =
        LocateWork.newBuilder()
            .addAllSamples(samples.stream().boxed().toList())
            .addAllChroms(chroms)
            .setFirst(start)
            .setLast(end);
    return directories.families(work.build());
  }

  private Scan withTracks(Scan scan) {
    Set<String> tracks = new TreeSet<>();
    addTracks(scan.getLeft(), tracks);
    addTracks(scan.getJoin().getRight(), tracks);
    var filled = scan.toBuilder().clearTracks();
    tracks.forEach(track -> filled.addTracks(dataset.track(track).choice()));
    return filled.build();
  }

  private static void addTracks(Source source, Set<String> tracks) {
    tracks.addAll(source.getRegions().getTracksList());
    addTracks(source.getFilter(), tracks);
  }

  private static void addTracks(Filter filter, Set<String> tracks) {
    switch (filter.getConditionCase()) {
      case TRACK_TEST -> tracks.add(filter.getTrackTest().getTrack());
      case NOT -> addTracks(filter.getNot(), tracks);
      case ALL -> filter.getAll().getFiltersList().forEach(part -> addTracks(part, tracks));
      case ANY -> filter.getAny().getFiltersList().forEach(part -> addTracks(part, tracks));
      default -> {}
    }
  }
}
