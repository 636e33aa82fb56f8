import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.seqshard.common.Cancellation;
import org.seqshard.common.Region;
import org.seqshard.common.columns.Column;
import org.seqshard.common.engine.Dataset;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.index.bins.Directory;
import org.seqshard.index.bins.GenomeStager;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.regions.RegionFiles;
import org.seqshard.index.regions.RegionIndex;
import org.seqshard.index.regions.RegionScan;
import org.seqshard.index.regions.StagedTrack;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.index.store.FileStore;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.Field;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Scan;

/**
 * Bytes and scan rates of the interval index on one thread, for synthetic 50 Mb genomes.
 *
 * <pre>
 * java -cp 'target/classes:target/lib/*' experiments/regions/RegionRates.java \
 *     SCRATCH_FOLDER SAMPLES related|fragmented|unrelated HALO...
 * </pre>
 */
final class RegionRates {
  private static final int BIN_RADIUS = 16_384;
  private static final LandmarkTable GUIDE = new LandmarkTable();

  private record Sample(List<Bin> bins, List<List<Region>> tracks) {}

  private final List<Sample> samples;
  private final RegionIndex index;

  public static void main(String[] args) {
    var store = FileStore.scratch(Path.of(args[0]));
    var cohort =
        new Cohort(
            new CohortSpec(
                1, 50_000_000, 5, args[2].equals("fragmented"), args[2].equals("unrelated")));
    List<Sample> samples =
        cohort.samples(0, Integer.parseInt(args[1])).parallelStream()
            .map(input -> read(input, store))
            .toList();
    for (String halo : Arrays.copyOfRange(args, 3, args.length)) {
      new RegionRates(samples, Integer.parseInt(halo), store).run();
    }
  }

  private static Sample read(SampleInput input, FileStore store) {
    try (var fasta = input.fasta().open()) {
      var genome =
          GenomeStager.stage(
                  GenomeStager.Source.text(fasta, input.name()), BIN_RADIUS, GUIDE, store)
              .file();
      var directory = Directory.read(new StagedGenome(store.open(genome)).directory());
      List<List<Region>> tracks = new ArrayList<>();
      for (String track : Cohort.TRACKS) {
        tracks.add(new ArrayList<>());
        input.tracks().get(track).read(ContigLengths.ANY, tracks.getLast()::add);
      }
      store.delete(genome.getName());
      return new Sample(directory.bins(), tracks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RegionRates(List<Sample> samples, int halo, FileStore store) {
    this.samples = samples;
    long began = cpuNanos();
    List<TrackSlice> slices = new ArrayList<>();
    for (int id = 0; id < samples.size(); id++) {
      for (int track = 0; track < Cohort.TRACKS.size(); track++) {
        try (var stager = new TrackStager(samples.get(id).bins(), halo, store)) {
          samples.get(id).tracks().get(track).forEach(stager);
          var staged = new StagedTrack(store.open(stager.finish().file()));
          slices.add(
              new TrackSlice(Cohort.TRACKS.get(track), id, 0, staged.slice(0, Long.MAX_VALUE)));
        }
      }
    }
    long stagedAt = cpuNanos();
    var file = RegionFiles.build(slices, store).orElseThrow();
    System.out.printf(
        "halo %d; a sample has %d bins and %d regions, takes %d bytes, %.1f ms to stage, %.1f to build%n",
        halo,
        samples.getFirst().bins().size(),
        regions("promoter", "gene", "peak") / samples.size(),
        file.getBytes() / samples.size(),
        (stagedAt - began) / 1e6 / samples.size(),
        (cpuNanos() - stagedAt) / 1e6 / samples.size());
    this.index = RegionIndex.open(List.of(store.open(file)));
    store.names().forEach(store::delete);
  }

  private void run() {
    Fit overlap = Fit.newBuilder().setRelation(Fit.Relation.OVERLAPPING).build();
    Fit far = Fit.newBuilder().setRelation(Fit.Relation.NEAR).setDistance(100_000).build();
    time("count peaks", count("peak"), regions("peak"));
    time("count genes", count("gene"), regions("gene"));
    time("gene-peak join, counted", join(count("gene"), overlap), regions("gene", "peak"));
    time("peak-peak join, counted", join(count("peak"), overlap), regions("peak", "peak"));
    Scan.Builder pairs = join(count("gene"), overlap).clearMeasures();
    pairs.addOutputsBuilder().setField(Field.CHROM);
    pairs.addOutputsBuilder().setField(Field.NAME);
    pairs.addOutputsBuilder().setField(Field.CHROM_START).setRight(true);
    time("gene-peak join, listed", pairs, regions("gene", "peak"));
    time("genes overlapping a peak", test("gene", "peak", overlap), regions("gene", "peak"));
    time("peaks within 100 kb of a gene", test("peak", "gene", far), regions("gene", "peak"));
    time("gene coverage", count("gene").setMeasures(0, Measure.COVERED_BASES), regions("gene"));
    Scan.Builder named = count("gene");
    var name = named.getLeftBuilder().getFilterBuilder().getTextInBuilder().setField(Field.NAME);
    name.addValues(samples.getFirst().tracks().get(1).get(7).name());
    time("one gene's peaks, by name", join(named, overlap), regions("gene"));
  }

  private Scan.Builder count(String track) {
    var ids = new BitSet();
    ids.set(0, samples.size());
    var scan = Scan.newBuilder().setSamples(Dataset.toBytes(ids)).addMeasures(Measure.COUNT);
    scan.addOutputsBuilder().setField(Field.SAMPLE);
    scan.getLeftBuilder().getRegionsBuilder().addTracks(track);
    for (String name : Cohort.TRACKS) {
      scan.addTracksBuilder().setTrack(name).addFirsts(0).addEnds(samples.size()).addGenerations(0);
    }
    return scan;
  }

  private static Scan.Builder join(Scan.Builder scan, Fit fit) {
    scan.getJoinBuilder().setFit(fit).getRightBuilder().getRegionsBuilder().addTracks("peak");
    return scan;
  }

  private Scan.Builder test(String left, String right, Fit fit) {
    Scan.Builder scan = count(left);
    scan.getLeftBuilder().getFilterBuilder().getTrackTestBuilder().setTrack(right).setFit(fit);
    return scan;
  }

  private long regions(String... tracks) {
    return Arrays.stream(tracks)
        .mapToInt(Cohort.TRACKS::indexOf)
        .mapToLong(t -> samples.stream().mapToLong(s -> s.tracks().get(t).size()).sum())
        .sum();
  }

  /** Prints the median of the later half of the runs, and the best run. */
  private void time(String what, Scan.Builder builder, long intervals) {
    if (!what.matches(System.getProperty("only", ".*"))) {
      return;
    }
    Scan scan = builder.build();
    long[] total = new long[1];
    long[] nanos = new long[Integer.getInteger("runs", 100)];
    for (int run = 0; run < nanos.length; run++) {
      total[0] = 0;
      long began = cpuNanos();
      RegionScan.run(
          List.of(index),
          scan,
          new Cancellation(),
          batch ->
              total[0] +=
                  scan.getMeasuresCount() == 0
                      ? batch.rows()
                      : Arrays.stream(((Column.Longs) batch.columns().getLast()).values()).sum());
      nanos[run] = cpuNanos() - began;
    }
    long median = Arrays.stream(nanos).skip(nanos.length / 2).sorted().toArray()[nanos.length / 4];
    System.out.printf(
        "  %-32s %7.2f ms (best %6.2f) %6.1f million intervals a CPU second; result %d%n",
        what,
        median / 1e6,
        Arrays.stream(nanos).min().orElseThrow() / 1e6,
        intervals * 1e3 / median,
        total[0]);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
