import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.seqshard.common.Cancellation;
import org.seqshard.common.columns.Column;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.Directory;
import org.seqshard.index.bins.GenomeStager;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.match.MatchScan;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.range.BinRangeBuilder;
import org.seqshard.index.range.BinRangeFiles;
import org.seqshard.index.regions.StagedTrack;
import org.seqshard.index.regions.TrackSlice;
import org.seqshard.index.regions.TrackStager;
import org.seqshard.index.store.FileFormat;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.suffix.SeedPlanner;
import org.seqshard.index.suffix.SuffixCuts;
import org.seqshard.index.suffix.SuffixRange;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.index.suffix.SuffixSorter;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;
import org.seqshard.wire.Field;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.Range;
import org.seqshard.wire.Scan;

/**
 * Loads a synthetic cohort into one bin range and times the text index alone, in CPU time of one
 * thread. A suffix array gives the candidates, untimed.
 *
 * <pre>
 * java -cp 'target/classes:target/lib/*' experiments/span-layouts/TextBench.java \
 *     build FOLDER related|fragmented|unrelated SAMPLES BASES BATCH
 * java ... query FOLDER related|fragmented|unrelated SAMPLES BASES [REGEX OF CASES]
 * </pre>
 *
 * To compare widths of blocks, change {@code Block.MAX_LANES} and build again in the same folder.
 */
public final class TextBench {
  private static final int RADIUS = Integer.getInteger("radius", 16_384);
  private static final LandmarkTable GUIDE = new LandmarkTable();

  /** With -Dranges=8 the range has an eighth of the keys, as one of eight nodes would. */
  private static final int RANGES = Integer.getInteger("ranges", 1);

  private static final int END_KEY = Candidate.KEYS / RANGES;
  private static final int HALO = 6000;
  private static final int STRIDE = 4;
  private static final int TIER = 4;

  private record Staged(int sample, MemorySegment bins, List<TrackSlice> tracks) {}

  private record Request(Scan scan, List<Pattern> patterns, long[] candidates) {}

  private final Path folder;
  private final FileStore store;
  private final Cohort cohort;
  private final int samples;
  private final long bases;
  private final List<FileRef> files = new ArrayList<>();
  private long dictionaryBases;
  private String only = "";

  private TextBench(Path folder, String kind, int samples, long bases) {
    this.folder = folder;
    this.store = FileStore.scratch(folder.resolve("files"));
    this.samples = samples;
    this.bases = bases;
    this.cohort =
        new Cohort(
            new CohortSpec(1, bases, 5, kind.equals("fragmented"), kind.equals("unrelated")));
  }

  public static void main(String[] args) throws Exception {
    var bench =
        new TextBench(
            Path.of(args[1]), args[2], Integer.parseInt(args[3]), Long.parseLong(args[4]));
    if (args[0].equals("build")) {
      bench.build(Integer.parseInt(args[5]));
    } else {
      bench.only = args.length > 5 ? args[5] : "";
      bench.query();
    }
  }

  private static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void build(int batch) throws Exception {
    store.names().forEach(store::delete);
    List<List<FileRef>> tiers = new ArrayList<>();
    List<Integer> levels = new ArrayList<>();
    long mergeNanos = 0;
    try (var sorter = new SuffixSorter(STRIDE, FileKind.STAGED_SUFFIXES, store, 1 << 21)) {
      for (int first = 0; first < samples; first += batch) {
        tiers.add(load(first, Math.min(samples, first + batch), sorter));
        levels.add(0);
        while (tiers.size() >= TIER && levels.get(levels.size() - TIER).equals(levels.getLast())) {
          int level = levels.getLast();
          var top = tiers.subList(tiers.size() - TIER, tiers.size());
          long start = cpu();
          var merged = merge(top.stream().flatMap(List::stream).toList());
          mergeNanos += cpu() - start;
          top.clear();
          levels.subList(levels.size() - TIER, levels.size()).clear();
          tiers.add(merged);
          levels.add(level + 1);
        }
      }
      var sorted = store.open(sorter.finish().orElseThrow());
      files.add(
          SuffixRuns.merge(List.of(sorted), SuffixCuts.START, SuffixCuts.END, store).orElseThrow());
      store.delete(sorted.ref().getName());
    }
    Files.write(
        folder.resolve("range"), Range.newBuilder().addAllFiles(files).build().toByteArray());
    double total = (double) samples * bases / RANGES;
    System.out.printf(
        "dictionary %.2f genomes, merges %.1f s%n",
        dictionaryBases * RANGES / (double) bases, mergeNanos / 1e9);
    for (FileKind kind :
        List.of(FileKind.TEXT, FileKind.MARKS, FileKind.REGIONS, FileKind.SUFFIXES)) {
      long bytes =
          files.stream().filter(f -> f.getKind() == kind).mapToLong(FileRef::getBytes).sum();
      System.out.printf("%s %.5f bytes a base%n", kind, bytes / total);
    }
    System.out.printf("of TEXT, dictionary %.5f%n", dictionaryBases / 4.0 / total);
    for (int extra = 0; extra < 3; extra++) {
      var added = load(samples + extra, samples + extra + 1, null);
      files.removeAll(added);
    }
  }

  private List<FileRef> merge(List<FileRef> inputs) {
    List<FileRef> merged = new ArrayList<>();
    for (FileKind kind : List.of(FileKind.TEXT, FileKind.MARKS, FileKind.REGIONS)) {
      var ofKind = store.open(inputs.stream().filter(f -> f.getKind() == kind).toList());
      BinRangeFiles.merge(ofKind, 0, Candidate.KEYS, _ -> true, (_, _, _) -> true, store)
          .ifPresent(merged::add);
    }
    files.removeAll(inputs);
    files.addAll(merged);
    inputs.stream().filter(f -> !merged.contains(f)).forEach(f -> store.delete(f.getName()));
    return merged;
  }

  private List<FileRef> load(int from, int to, SuffixSorter sorter) {
    FileStore scratch = FileStore.scratch(folder.resolve("staged"));
    List<Staged> staged =
        IntStream.range(from, to).parallel().mapToObj(i -> stage(i, scratch)).toList();
    List<BinRecords> readers = staged.stream().map(s -> new BinRecords(s.bins)).toList();
    List<Runnable> pieces = new ArrayList<>();
    long start = cpu();
    try (var builder =
        new BinRangeBuilder(
            store.open(files),
            store,
            (key, offset, text, length) -> {
              long[] copy = Arrays.copyOf(text, length / 32 + 2);
              dictionaryBases += length;
              pieces.add(() -> sorter.add(key, offset, copy, length));
            })) {
      for (int key;
          (key =
                  readers.stream()
                      .mapToInt(r -> r.hasNext() ? r.nextKey() : Candidate.KEYS)
                      .min()
                      .orElseThrow())
              < Candidate.KEYS; ) {
        for (int i = 0; i < readers.size(); i++) {
          while (readers.get(i).hasNext() && readers.get(i).nextKey() == key) {
            builder.add(from + i, readers.get(i).next());
          }
        }
      }
      long tiled = cpu();
      List<FileRef> added =
          builder.finish(staged.stream().flatMap(s -> s.tracks.stream()).toList());
      double megabases = (to - from) * bases / 1e6 / RANGES;
      System.out.printf(
          "samples %d to %d: text %.0f, regions and marks %.0f Mb a CPU second%n",
          from, to, megabases / ((tiled - start) / 1e9), megabases / ((cpu() - tiled) / 1e9));
      if (sorter != null) {
        pieces.forEach(Runnable::run);
      }
      files.addAll(added);
      scratch.names().forEach(scratch::delete);
      return added;
    }
  }

  /** Slices are kept between runs, since making them takes far longer than a build. */
  private Staged stage(int sample, FileStore scratch) {
    Path slices = folder.resolve("slices").resolve(Cohort.name(sample));
    try {
      if (!Files.exists(slices.resolve("bins"))) {
        writeSlices(sample, scratch, Files.createDirectories(slices));
      }
      List<TrackSlice> tracks = new ArrayList<>();
      for (String track : Cohort.TRACKS) {
        tracks.add(new TrackSlice(track, sample, 0, map(slices.resolve(track))));
      }
      return new Staged(sample, map(slices.resolve("bins")), tracks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeSlices(int sample, FileStore scratch, Path slices) throws IOException {
    var input = cohort.sample(sample);
    FileRef file;
    try (var raw = input.fasta().open()) {
      file =
          GenomeStager.stage(GenomeStager.Source.text(raw, "fasta"), RADIUS, GUIDE, scratch).file();
    }
    var genome = new StagedGenome(scratch.open(file));
    var directory = Directory.read(genome.directory());
    for (var track : input.tracks().entrySet()) {
      try (var stager = new TrackStager(directory.bins(), HALO, scratch)) {
        track.getValue().read(ContigLengths.ANY, stager);
        var slice = new StagedTrack(scratch.open(stager.finish().file())).slice(0, END_KEY);
        Files.write(slices.resolve(track.getKey()), slice.toArray(FileFormat.BYTE));
      }
    }
    Files.write(slices.resolve("bins"), genome.slice(0, END_KEY).toArray(FileFormat.BYTE));
    scratch.delete(file.getName());
  }

  private static MemorySegment map(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
    }
  }

  private void query() throws Exception {
    files.addAll(Range.parseFrom(Files.readAllBytes(folder.resolve("range"))).getFilesList());
    var motifs = new Motifs(cohort, samples);
    Function<SplittableRandom, String> inGene = random -> motifs.singleCopyIn("gene", random);
    Function<SplittableRandom, String> inPromoter =
        random -> motifs.singleCopyIn("promoter", random);
    time("single-copy count", 2000, 1, motifs::singleCopy, "", 1, true, true);
    time("single-copy count, 2,048 a request", 2, 2048, motifs::singleCopy, "", 1, true, true);
    time(
        "single-copy count, promoter, 20% of samples",
        2000, 1, inPromoter, "promoter", 0.2, true, true);
    time("single-copy count, gene, 20% of samples", 2000, 1, inGene, "gene", 0.2, true, true);
    time("repeat count", 20, 1, motifs::repeat, "", 1, true, true);
    time("repeat count, 20 a request", 1, 20, motifs::repeat, "", 1, true, true);
    time("single-copy listing, 2,048 a request", 2, 2048, motifs::singleCopy, "", 1, false, true);
    time("repeat listing, 20 a request", 1, 20, motifs::repeat, "", 1, false, true);
    time(
        "repeat count, promoter, 20% of samples",
        20, 1, motifs::repeat, "promoter", 0.2, true, true);
    time("repeat count, gene, 20% of samples", 20, 1, motifs::repeat, "gene", 0.2, true, true);
    time("repeat count, peak", 20, 1, motifs::repeat, "peak", 1, true, true);
    time("repeat listing", 20, 1, motifs::repeat, "", 1, false, true);
    time(
        "40 letters, repeat count",
        20,
        1,
        random -> motifs.repeat(random) + "N".repeat(16),
        "",
        1,
        true,
        true);
    time("scan, 4 letters", 1, 1, _ -> "GATC", "", 1, true, false);
    time("scan, single-copy", 3, 1, motifs::singleCopy, "", 1, true, false);
    time("scan, repeat, promoter", 3, 1, motifs::repeat, "promoter", 1, true, false);
  }

  private void time(
      String name,
      int requests,
      int motifs,
      Function<SplittableRandom, String> draw,
      String track,
      double share,
      boolean count,
      boolean seek) {
    if (!name.matches(only.isEmpty() ? ".*" : only)) {
      return;
    }
    var ranges = List.of(BinRange.open(store.open(files)));
    var random = new SplittableRandom(7);
    List<Request> prepared = new ArrayList<>();
    for (int i = 0; i < requests; i++) {
      Scan.Builder scan = scan(track, share, count, random);
      for (int motif = 0; motif < motifs; motif++) {
        scan.getLeftBuilder().getMatchesBuilder().addMotifs(draw.apply(random));
      }
      var source = scan.getLeftBuilder().getMatchesBuilder();
      source.setMaxMismatches(source.getMotifs(0).length() < Motifs.LENGTH ? 0 : 2);
      List<Pattern> patterns = Pattern.of(scan.getLeft().getMatches());
      long[] candidates = seek ? candidates(patterns) : null;
      if (!seek || candidates.length > 0) {
        prepared.add(new Request(scan.build(), patterns, candidates));
      }
    }
    List<Long> passes = new ArrayList<>();
    long[] hits = new long[1];
    for (long until = cpu() + Long.getLong("millis", 1500) * 1_000_000;
        passes.size() < 3 || cpu() < until; ) {
      hits[0] = 0;
      long start = cpu();
      for (Request request : prepared) {
        MatchScan.run(
            ranges,
            request.scan,
            request.patterns,
            request.candidates,
            new Cancellation(),
            batch ->
                hits[0] +=
                    count
                        ? sum(((Column.Longs) batch.columns().getLast()).values(), batch.rows())
                        : batch.rows());
      }
      passes.add(cpu() - start);
    }
    double nanos = passes.stream().sorted().toList().get(passes.size() / 2);
    long candidates = prepared.stream().mapToLong(r -> seek ? r.candidates.length : 0).sum();
    // Figures for a motif are those of all ranges together.
    double asked = (double) requests * motifs / RANGES;
    System.out.printf(
        "%-46s %10.1f us a motif, %8.1f ns a hit (%.0f candidates, %.0f hits a motif)%n",
        name, nanos / 1e3 / asked, nanos / hits[0], candidates / asked, hits[0] / asked);
  }

  private static long sum(long[] values, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i];
    }
    return sum;
  }

  private Scan.Builder scan(String track, double share, boolean count, SplittableRandom random) {
    var all = new BitSet();
    all.set(0, samples);
    var chosen = new BitSet();
    all.stream().filter(_ -> random.nextDouble() < share).forEach(chosen::set);
    var scan = Scan.newBuilder().setSamples(ByteString.copyFrom(chosen.toByteArray()));
    if (!track.isEmpty()) {
      scan.getLeftBuilder()
          .getFilterBuilder()
          .getTrackTestBuilder()
          .setTrack(track)
          .setFit(Fit.getDefaultInstance());
      var choice = scan.addTracksBuilder().setTrack(track);
      all.stream().forEach(sample -> TrackHolders.add(choice, sample, 0));
    }
    List<Field> fields =
        count
            ? List.of(Field.MOTIF, Field.SAMPLE)
            : List.of(
                Field.SAMPLE,
                Field.CHROM,
                Field.CHROM_START,
                Field.CHROM_END,
                Field.STRAND,
                Field.MISMATCHES);
    fields.forEach(field -> scan.addOutputs(Output.newBuilder().setField(field)));
    return count ? scan.addMeasures(Measure.COUNT) : scan;
  }

  private long[] candidates(List<Pattern> patterns) {
    var runs = store.open(files.stream().filter(f -> f.getKind() == FileKind.SUFFIXES).toList());
    var lookups = LongStream.builder();
    for (int i = 0; i < patterns.size(); i++) {
      var probe = patterns.get(i).probe();
      SeedPlanner.plan(probe, STRIDE, SuffixRuns.entries(runs.getFirst()))
          .orElseThrow()
          .lookups(probe, i, lookups);
    }
    var found = LongStream.builder();
    SuffixRange.open(runs)
        .seek(lookups.build().toArray(), i -> patterns.get(i).probe(), new Cancellation(), found);
    return found.build().sorted().distinct().toArray();
  }
}
