import static org.seqshard.index.store.FileFormat.BYTE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.seqshard.common.Cancellation;
import org.seqshard.common.Region;
import org.seqshard.common.columns.Column;
import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.Directory;
import org.seqshard.index.bins.GenomeStager;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.dna.Bin;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.dna.Probe;
import org.seqshard.index.marks.MarksBuilder;
import org.seqshard.index.marks.TrackLayers;
import org.seqshard.index.match.MatchScan;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.range.BinRangeBuilder;
import org.seqshard.index.range.BinRangeFiles;
import org.seqshard.index.regions.RegionFiles;
import org.seqshard.index.regions.StagedTrack;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.text.Dictionary;
import org.seqshard.index.text.TextIndex;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;
import org.seqshard.wire.Field;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Range;
import org.seqshard.wire.Scan;

/**
 * What regions, marks and spellings cost in a wide cohort of short genomes: bytes, the CPU time of
 * builds and merges, and that of a repeat census inside each track. All figures are of one thread,
 * and scaled to genomes of 50 Mb.
 *
 * <pre>
 * java -cp 'target/classes:target/lib/*' experiments/regions/TrackCosts.java \
 *     text|tracks|query FOLDER related|fragmented|unrelated SAMPLES BASES
 * </pre>
 *
 * Each step needs the files of the one before.
 */
final class TrackCosts {
  private static final int BATCH = 200;
  private static final int TIER = 4;
  private static final int RADIUS = 16_384;
  private static final int HALO = 8192;

  private final Path folder;
  private final FileStore store;
  private final FileStore scratch;
  private final Cohort cohort;
  private final int samples;
  private final double scale;
  private final Map<String, Long> nanos = new TreeMap<>();

  private TrackCosts(Path folder, String kind, int samples, long bases) {
    this.folder = folder;
    this.store = FileStore.scratch(folder.resolve("files"));
    this.scratch = FileStore.scratch(folder.resolve("staged"));
    this.cohort =
        new Cohort(
            new CohortSpec(1, bases, 1, kind.equals("fragmented"), kind.equals("unrelated")));
    this.samples = samples;
    this.scale = 50e6 / bases;
  }

  public static void main(String[] args) throws IOException {
    var costs =
        new TrackCosts(
            Path.of(args[1]), args[2], Integer.parseInt(args[3]), Long.parseLong(args[4]));
    switch (args[0]) {
      case "text" -> costs.loadText();
      case "tracks" -> costs.loadTracks();
      default -> costs.query();
    }
    costs.nanos.forEach(
        (step, spent) ->
            System.out.printf(
                "%s: %.2f ms a sample%n", step, spent / 1e6 * costs.scale / costs.samples));
  }

  private void loadText() throws IOException {
    var guide = new LandmarkTable();
    List<FileRef> files = new ArrayList<>();
    for (int first = 0; first < samples; first += BATCH) {
      List<BinRecords> genomes =
          batch(first).parallel().mapToObj(sample -> stageGenome(sample, guide)).toList();
      try (var builder = new BinRangeBuilder(store.open(files), store, (_, _, _, _) -> {})) {
        for (int key = lowestKey(genomes); key < Candidate.KEYS; key = lowestKey(genomes)) {
          for (int i = 0; i < genomes.size(); i++) {
            while (genomes.get(i).hasNext() && genomes.get(i).nextKey() == key) {
              builder.add(first + i, genomes.get(i).next());
            }
          }
        }
        files.addAll(builder.finish(List.of()));
      }
      scratch.names().forEach(scratch::delete);
    }
    save("batches", files);
    save("text", List.of(merge(FileKind.TEXT, files), merge(FileKind.SPELLINGS, files)));
    load("text").forEach(this::print);
  }

  private IntStream batch(int first) {
    return IntStream.range(first, Math.min(samples, first + BATCH));
  }

  private static int lowestKey(List<BinRecords> genomes) {
    return genomes.stream()
        .filter(BinRecords::hasNext)
        .mapToInt(BinRecords::nextKey)
        .min()
        .orElse(Candidate.KEYS);
  }

  private BinRecords stageGenome(int sample, LandmarkTable guide) {
    try (var fasta = cohort.sample(sample).fasta().open()) {
      var staged =
          GenomeStager.stage(GenomeStager.Source.text(fasta, "fasta"), RADIUS, guide, scratch);
      var genome = new StagedGenome(scratch.open(staged.file()));
      Files.write(folder.resolve(Cohort.name(sample)), genome.directory().toArray(BYTE));
      return new BinRecords(genome.slice(0, Candidate.KEYS));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void loadTracks() throws IOException {
    List<FileRef> text = ofKind(FileKind.TEXT, load("batches"));
    List<List<FileRef>> tiers = new ArrayList<>();
    long stagedBytes = 0;
    for (int first = 0; first < samples; first += BATCH) {
      List<TrackSlice> slices = batch(first).parallel().boxed().flatMap(this::stageTracks).toList();
      stagedBytes += slices.stream().mapToLong(slice -> slice.bytes().byteSize()).sum();
      var holders = new TrackLayers();
      slices.forEach(slice -> holders.add(slice.track(), slice.sample(), slice.generation()));
      FileRef regions =
          timed("build REGIONS", () -> RegionFiles.build(slices, store).orElseThrow());
      var earlier = BinRange.open(store.open(tiers.stream().flatMap(List::stream).toList()));
      var added = BinRange.open(store.open(List.of(text.get(first / BATCH), regions)));
      FileRef marks =
          timed(
              "build MARKS",
              () ->
                  MarksBuilder.build(added.text(), earlier.marks(), added.regions(), holders, store)
                      .orElseThrow());
      tiers.add(List.of(regions, marks));
      for (int batches = first / BATCH + 1; batches % TIER == 0; batches /= TIER) {
        var top = tiers.subList(tiers.size() - TIER, tiers.size());
        List<FileRef> inputs = top.stream().flatMap(List::stream).toList();
        top.clear();
        tiers.add(List.of(merge(FileKind.REGIONS, inputs), merge(FileKind.MARKS, inputs)));
        inputs.forEach(file -> store.delete(file.getName()));
      }
      scratch.names().forEach(scratch::delete);
    }
    save("tracks", tiers.stream().flatMap(List::stream).toList());
    System.out.printf("staged: %.0f kB a sample%n", stagedBytes * scale / samples / 1e3);
    for (FileKind kind : List.of(FileKind.REGIONS, FileKind.MARKS)) {
      print(
          FileRef.newBuilder()
              .setKind(kind)
              .setBytes(ofKind(kind, load("tracks")).stream().mapToLong(FileRef::getBytes).sum())
              .build());
    }
  }

  private Stream<TrackSlice> stageTracks(int sample) {
    List<TrackSlice> slices = new ArrayList<>();
    try {
      byte[] directory = Files.readAllBytes(folder.resolve(Cohort.name(sample)));
      List<Bin> bins = Directory.read(MemorySegment.ofArray(directory)).bins();
      for (var track : cohort.sample(sample).tracks().entrySet()) {
        List<Region> regions = new ArrayList<>();
        track.getValue().read(ContigLengths.ANY, regions::add);
        FileRef file = timed("stage", () -> stage(bins, regions));
        MemorySegment all = new StagedTrack(scratch.open(file)).slice(0, Candidate.KEYS);
        slices.add(new TrackSlice(track.getKey(), sample, sample / BATCH, all));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return slices.stream();
  }

  private FileRef stage(List<Bin> bins, List<Region> regions) {
    try (var stager = new TrackStager(bins, HALO, scratch)) {
      regions.forEach(stager);
      return stager.finish().file();
    }
  }

  private static List<FileRef> ofKind(FileKind kind, List<FileRef> files) {
    return files.stream().filter(file -> file.getKind() == kind).toList();
  }

  private FileRef merge(FileKind kind, List<FileRef> files) {
    List<StoredFile> inputs = store.open(ofKind(kind, files));
    return timed(
        "merge " + kind,
        () ->
            BinRangeFiles.merge(inputs, 0, Candidate.KEYS, _ -> true, (_, _, _) -> true, store)
                .orElseThrow());
  }

  private void print(FileRef file) {
    System.out.printf("%s: %.0f MB%n", file.getKind(), file.getBytes() * scale / 1e6);
  }

  private void query() throws IOException {
    var range =
        BinRange.open(
            store.open(Stream.concat(load("text").stream(), load("tracks").stream()).toList()));
    var motifs = new Motifs(cohort, samples);
    var random = new SplittableRandom(7);
    List<String> repeats = Stream.generate(() -> motifs.repeat(random)).limit(40).toList();
    for (String track : System.getProperty("tracks", "none,promoter,gene,peak").split(",", -1)) {
      List<Scan> scans = repeats.stream().map(motif -> census(motif, track)).toList();
      List<long[]> candidates = scans.stream().map(scan -> candidates(range, scan)).toList();
      long[] hits = new long[1];
      List<Long> passes = new ArrayList<>();
      for (long until = cpu() + 5_000_000_000L; cpu() < until; ) {
        long start = cpu();
        hits[0] = 0;
        for (int i = 0; i < scans.size(); i++) {
          Scan scan = scans.get(i);
          MatchScan.run(
              List.of(range),
              scan,
              Pattern.of(scan.getLeft().getMatches()),
              candidates.get(i),
              new Cancellation(),
              rows ->
                  hits[0] +=
                      Arrays.stream(((Column.Longs) rows.columns().getLast()).values()).sum());
        }
        passes.add(cpu() - start);
      }
      Collections.sort(passes);
      double each = scale / scans.size();
      System.out.printf(
          "inside %s: %.1f ms for %.0f candidates and %.0f hits%n",
          track,
          passes.get(passes.size() / 2) / 1e6 * each,
          candidates.stream().mapToLong(all -> all.length).sum() * each,
          hits[0] * each);
    }
  }

  private Scan census(String motif, String track) {
    var ids = new BitSet();
    ids.set(0, samples);
    var scan = Scan.newBuilder().setSamples(Dataset.toBytes(ids)).addMeasures(Measure.COUNT);
    scan.addOutputsBuilder().setField(Field.SAMPLE);
    scan.getLeftBuilder().getMatchesBuilder().addMotifs(motif).setMaxMismatches(2);
    if (!track.equals("none")) {
      scan.getLeftBuilder().getFilterBuilder().getTrackTestBuilder().setTrack(track);
      var choice = scan.addTracksBuilder().setTrack(track);
      ids.stream().forEach(sample -> TrackHolders.add(choice, sample, sample / BATCH));
    }
    return scan.build();
  }

  /** The dictionaries' windows within one mismatch more, which leaves out some hits at indels. */
  private static long[] candidates(BinRange range, Scan scan) {
    var found = LongStream.builder();
    TextIndex text = range.text();
    List<Pattern> patterns = Pattern.of(scan.getLeft().getMatches());
    for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
      Dictionary dictionary = text.family(key).dictionary();
      for (int pattern = 0; pattern < patterns.size(); pattern++) {
        Probe probe = patterns.get(pattern).probe();
        for (int offset = 0; offset < dictionary.length(); offset++) {
          if (probe.mismatches(dictionary.window(offset)) <= probe.maxMismatches() + 1) {
            found.add(Candidate.of(key, offset, pattern));
          }
        }
      }
    }
    return found.build().sorted().toArray();
  }

  private void save(String name, List<FileRef> files) throws IOException {
    Files.write(folder.resolve(name), Range.newBuilder().addAllFiles(files).build().toByteArray());
  }

  private List<FileRef> load(String name) throws IOException {
    return Range.parseFrom(Files.readAllBytes(folder.resolve(name))).getFilesList();
  }

  private <T> T timed(String step, Supplier<T> work) {
    long start = cpu();
    T result = work.get();
    synchronized (nanos) {
      nanos.merge(step, cpu() - start, Long::sum);
    }
    return result;
  }

  private static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
