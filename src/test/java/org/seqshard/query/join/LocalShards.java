package org.seqshard.query.join;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.seqshard.common.Cancellation;
import org.seqshard.common.Locus;
import org.seqshard.common.Region;
import org.seqshard.common.columns.GroupTotals;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.common.engine.FamilyFinder;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.filter.NamedColumns;
import org.seqshard.index.filter.Row;
import org.seqshard.index.filter.RowCollector;
import org.seqshard.index.regions.RegionFiles;
import org.seqshard.index.regions.RegionIndex;
import org.seqshard.index.regions.RegionLookups;
import org.seqshard.index.regions.RegionScan;
import org.seqshard.index.regions.StagedTrack;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.query.join.RandomCohort.Sample;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Scan;
import org.seqshard.wire.TrackRecord;

/**
 * A cohort's regions in real files, in two bin ranges that came of loads, merges and a split. Hits
 * are given, and meet the regions as they do on a shard.
 */
final class LocalShards implements Engine, FamilyFinder {
  private static final int CUT = RandomCohort.FAMILIES / 2;

  private final RandomCohort cohort;
  private final FileStore store;
  private final Dataset dataset;
  private final List<RegionIndex> ranges = new ArrayList<>();

  LocalShards(RandomCohort cohort, FileStore store, Random random) {
    this.cohort = cohort;
    this.store = store;
    List<SampleRecord> records = new ArrayList<>();
    List<List<TrackSlice>> batches = List.of(new ArrayList<>(), new ArrayList<>());
    for (Sample sample : cohort.samples) {
      var record = SampleRecord.newBuilder().setId(sample.id()).setName(sample.name());
      for (String track : sample.tracks().keySet()) {
        // The version shows one generation; the other is replaced content that is still stored.
        int shown = random.nextInt(2);
        List<Region> replaced = cohort.regions(sample.bins(), track);
        stage(sample, track, 1 - shown, replaced, RandomCohort.pick(random, batches));
        List<Region> regions = sample.tracks().get(track);
        record.putTracks(
            track, stage(sample, track, shown, regions, RandomCohort.pick(random, batches)));
      }
      records.add(record.build());
    }
    this.dataset = new Dataset(1, records);
    List<StoredFile> files = new ArrayList<>();
    batches.forEach(
        batch -> RegionFiles.build(batch, store).map(store::open).ifPresent(files::add));
    ranges.add(RegionIndex.open(merge(files, 0, CUT)));
    ranges.add(
        RegionIndex.open(
            files.stream()
                .flatMap(file -> merge(List.of(file), CUT, Candidate.KEYS).stream())
                .toList()));
  }

  private TrackRecord stage(
      Sample sample, String track, int generation, List<Region> regions, List<TrackSlice> batch) {
    try (var stager = new TrackStager(sample.bins(), cohort.halo, store)) {
      regions.forEach(stager);
      TrackStager.Staged staged = stager.finish();
      var file = new StagedTrack(store.open(staged.file()));
      batch.add(new TrackSlice(track, sample.id(), generation, file.slice(0, 7)));
      batch.add(new TrackSlice(track, sample.id(), generation, file.slice(7, Long.MAX_VALUE)));
      return TrackRecord.newBuilder()
          .setGeneration(generation)
          .setRegions(staged.regions())
          .setLongestRegion(staged.longest())
          .build();
    }
  }

  private List<StoredFile> merge(List<StoredFile> files, int low, int high) {
    return store.open(
        RegionFiles.merge(files, low, high, (_, _, _) -> true, store).stream().toList());
  }

  @Override
  public Dataset dataset() {
    return dataset;
  }

  @Override
  public RowSource scan(Scan asked) {
    assertTrue(!asked.hasJoin() || asked.getJoin().getRight().hasRegions());
    Scan.Builder withTracks = asked.toBuilder();
    RandomCohort.TRACKS.forEach(track -> withTracks.addTracks(dataset.track(track).choice()));
    Scan scan = withTracks.build();
    var names = new NamedColumns(scan, dataset);
    List<RowBatch> batches = new ArrayList<>();
    Consumer<RowBatch> sink = batch -> batches.add(names.apply(batch));
    if (scan.getLeft().hasRegions()) {
      RegionScan.run(ranges, scan, new Cancellation(), sink);
    } else {
      scanHits(scan, RowCollector.of(scan, sink));
    }
    if (scan.getMeasuresCount() == 0) {
      return RowSource.of(batches);
    }
    var totals = new GroupTotals(scan.getOutputsCount(), scan.getMeasuresCount());
    batches.forEach(totals::add);
    return totals.rows(RowBatch.USUAL_ROWS);
  }

  private void scanHits(Scan scan, RowCollector out) {
    BitSet selected = Dataset.toIds(scan.getSamples());
    for (int range = 0; range < ranges.size(); range++) {
      var lookups = new RegionLookups(ranges.get(range), scan, new Cancellation());
      var filter = lookups.filter(scan.getLeft().getFilter());
      var partners = lookups.partners(scan.getJoin());
      for (Row hit : hits()) {
        if (hit.family / CUT != range || !selected.get(hit.sample) || !filter.test(hit)) {
          continue;
        }
        if (!scan.hasJoin()) {
          out.add(hit);
        }
        for (partners.find(hit); partners.next(); ) {
          out.add(hit, partners.row());
        }
      }
    }
    out.finish();
  }

  private List<Row> hits() {
    List<Row> rows = new ArrayList<>();
    for (Sample sample : cohort.samples) {
      for (RandomCohort.Hit hit : sample.hits()) {
        Bin bin = sample.binAt(hit.place().chrom(), hit.place().start());
        var row = new Row();
        row.family = bin.key();
        row.sample = sample.id();
        row.ordinal = bin.ordinal();
        row.chrom = bin.chrom();
        row.start = hit.place().start();
        row.end = hit.place().end();
        row.strand = hit.place().strand();
        row.motif = hit.motif();
        row.mismatches = hit.mismatches();
        rows.add(row);
      }
    }
    return rows;
  }

  @Override
  public void requireChroms(List<String> chroms, BitSet likely) {
    throw new UnsupportedOperationException("only SQL names chroms");
  }

  @Override
  public List<String> sequences(List<Locus> stretches) {
    throw new UnsupportedOperationException();
  }

  @Override
  public String explain(Scan scan) {
    return scan.hasFamilies() ? scan.getFamilies().getKeysList().toString() : "every family";
  }

  @Override
  public int[] families(BitSet samples, Collection<String> chroms, long start, long end) {
    return cohort.samples.stream()
        .filter(sample -> samples.get(sample.id()))
        .flatMap(sample -> sample.bins().stream())
        .filter(bin -> chroms.contains(bin.chrom()) && bin.start() <= end)
        .filter(bin -> start < bin.end() || (start == bin.end() && start == bin.chromLength()))
        .mapToInt(Bin::key)
        .sorted()
        .distinct()
        .toArray();
  }
}
