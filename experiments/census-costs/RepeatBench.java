import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.seqshard.common.Cancellation;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.engine.TrackHolders;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.match.MatchScan;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.LocalSuffixes;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;
import org.seqshard.wire.BackupManifest;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.RangeKind;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Scan;
import org.seqshard.wire.TrackChoice;

/**
 * Times the bin ranges' part of a census on one thread, in a backup of a deep synthetic cohort.
 *
 * <p>Usage: RepeatBench BACKUP BASES SECONDS BUILD,BUILD... ROW..., where a build is a folder of
 * classes and a row is KIND[/TRACK][/list]. The builds take turns in one JVM, so that their ratio
 * holds on a crowded machine. With -Dseek=true it times the local seek instead.
 */
public final class RepeatBench implements Function<String, IntFunction<double[]>> {
  private static final int MOTIFS = Integer.getInteger("motifs", 16);
  private static final int LISTED_SAMPLES = 64;

  private record Request(Scan scan, List<Pattern> patterns, long[] candidates) {}

  private final List<BinRange> ranges = new ArrayList<>();
  private final List<LocalSuffixes> suffixes = new ArrayList<>();
  private final List<SampleRecord> samples;
  private final Motifs motifs;
  private long digest;
  private long hits;

  public RepeatBench(Path backup, long bases) throws IOException {
    FileStore store = FileStore.scratch(backup.resolve("files"));
    String name =
        Files.readString(backup.resolve("backup.json"))
            .replaceAll("(?s).*\"manifest\": *\"(\\w+)\".*", "$1");
    BackupManifest manifest;
    try (var in = Files.newInputStream(store.path(name))) {
      manifest = BackupManifest.parseDelimitedFrom(in);
    }
    samples = manifest.getSamplesList();
    motifs = new Motifs(new Cohort(CohortSpec.related(Long.getLong("seed", 1), bases)), 1);
    for (var range : manifest.getRangesList()) {
      if (range.getKind() == RangeKind.BIN_RANGE) {
        List<StoredFile> files = range.getFilesList().stream().map(store::openScattered).toList();
        ranges.add(BinRange.open(files));
        suffixes.add(new LocalSuffixes(files));
      }
    }
  }

  public static void main(String[] args) throws Exception {
    String[] builds = args[3].split(",");
    List<Function<String, IntFunction<double[]>>> benches = new ArrayList<>();
    for (String build : builds) {
      benches.add(load(build, Path.of(args[0]), Long.parseLong(args[1])));
    }
    for (String row : Arrays.copyOfRange(args, 4, args.length)) {
      List<IntFunction<double[]>> passes = benches.stream().map(bench -> bench.apply(row)).toList();
      List<List<double[]>> rounds = new ArrayList<>();
      long end = System.nanoTime() + (long) (Double.parseDouble(args[2]) * 1e9);
      while (System.nanoTime() < end) {
        rounds.add(round(passes));
      }
      List<List<double[]>> warm = rounds.subList(rounds.size() / 3, rounds.size());
      for (int i = 0; i < builds.length; i++) {
        int build = i;
        double[] last = warm.getLast().get(build);
        System.out.printf(
            "%-20s %-8s %8.3f ms, %.2f of the first, %d passes; %.0f candidates, %.0f hits, %.0f kB"
                + " allocated; %s%n",
            row,
            Path.of(builds[build]).getFileName(),
            median(warm, round -> round.get(build)[0]),
            median(warm, round -> round.get(build)[0] / round.getFirst()[0]),
            warm.size(),
            last[1],
            last[2],
            last[3] / 1000,
            last[4] == warm.getLast().getFirst()[4] ? "same answers" : "OTHER ANSWERS");
      }
    }
  }

  /**
   * Each build's sums over all motifs. None follows another with the same, which would be cached.
   */
  private static List<double[]> round(List<IntFunction<double[]>> builds) {
    List<double[]> sums = builds.stream().map(_ -> new double[5]).toList();
    for (int step = 0; step < MOTIFS; step++) {
      for (int build = 0; build < builds.size(); build++) {
        double[] figures =
            builds.get(build).apply((step + build * MOTIFS / builds.size()) % MOTIFS);
        double[] sum = sums.get(build);
        Arrays.setAll(sum, i -> sum[i] + figures[i] / MOTIFS);
      }
    }
    return sums;
  }

  private static <T> double median(List<T> rounds, ToDoubleFunction<T> figure) {
    return rounds.stream().mapToDouble(figure).sorted().toArray()[rounds.size() / 2];
  }

  @SuppressWarnings("unchecked")
  private static Function<String, IntFunction<double[]>> load(String build, Path backup, long bases)
      throws Exception {
    List<URL> urls = new ArrayList<>();
    for (String entry : (build + ":" + System.getProperty("java.class.path")).split(":")) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    return (Function<String, IntFunction<double[]>>)
        loader
            .loadClass("RepeatBench")
            .getConstructor(Path.class, long.class)
            .newInstance(backup, bases);
  }

  /** Runs a row's nth motif, and gives its ms, candidates, hits, bytes allocated and digest. */
  @Override
  public IntFunction<double[]> apply(String row) {
    var random = new SplittableRandom(Long.getLong("traffic", 2));
    List<Request> requests =
        IntStream.range(0, MOTIFS).mapToObj(_ -> request(row.split("/"), random)).toList();
    var thread = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    return motif -> {
      digest = 0;
      hits = 0;
      long nanos = thread.getCurrentThreadCpuTime();
      long bytes = thread.getCurrentThreadAllocatedBytes();
      run(requests.get(motif));
      return new double[] {
        (thread.getCurrentThreadCpuTime() - nanos) / 1e6,
        requests.get(motif).candidates.length,
        hits,
        thread.getCurrentThreadAllocatedBytes() - bytes,
        (digest >>> 36) * MOTIFS
      };
    };
  }

  private void run(Request request) {
    var cancellation = new Cancellation();
    if (Boolean.getBoolean("seek")) {
      for (LocalSuffixes local : suffixes) {
        digest += Arrays.hashCode(local.seek(request.patterns, false, cancellation).orElseThrow());
      }
      return;
    }
    Scan scan = request.scan;
    MatchScan.run(
        ranges, scan, request.patterns, request.candidates, cancellation, rows -> take(scan, rows));
  }

  private void take(Scan scan, RowBatch batch) {
    long[] ids = ((Column.Longs) batch.columns().getFirst()).values();
    long[] values = ((Column.Longs) batch.columns().getLast()).values();
    boolean counts = scan.getMeasuresCount() > 0;
    for (int row = 0; row < batch.rows(); row++) {
      long mixed = (ids[row] + 1) * 0x9E37_79B9_7F4A_7C15L;
      digest += (mixed ^ mixed >>> 29) * values[row];
      hits += counts ? values[row] : 1;
    }
  }

  private Request request(String[] row, SplittableRandom random) {
    boolean lists = row[row.length - 1].equals("list");
    String track = row.length > (lists ? 2 : 1) ? row[1] : null;
    var ids = new BitSet();
    samples.stream()
        .limit(lists ? LISTED_SAMPLES : samples.size())
        .forEach(s -> ids.set(s.getId()));
    var scan = Scan.newBuilder().setSamples(ByteString.copyFrom(ids.toByteArray()));
    scan.getLeftBuilder().getMatchesBuilder().addMotifs(motif(row[0], random)).setMaxMismatches(2);
    scan.addOutputs(Output.newBuilder().setField(Field.SAMPLE));
    if (lists) {
      scan.addOutputs(Output.newBuilder().setField(Field.CHROM));
      scan.addOutputs(Output.newBuilder().setField(Field.CHROM_START));
    } else {
      scan.addMeasures(Measure.COUNT);
    }
    if (track != null) {
      scan.getLeftBuilder().getFilterBuilder().getTrackTestBuilder().setTrack(track);
      var choice = TrackChoice.newBuilder().setTrack(track);
      for (SampleRecord sample : samples) {
        TrackHolders.add(choice, sample.getId(), sample.getTracksOrThrow(track).getGeneration());
      }
      scan.addTracks(choice);
    }
    List<Pattern> patterns = Pattern.of(scan.getLeft().getMatches());
    long[] candidates = seek(patterns);
    return new Request(
        scan.build(),
        patterns,
        Cohort.PROMOTER.equals(track) ? inPromoters(candidates) : candidates);
  }

  private String motif(String kind, SplittableRandom random) {
    return switch (kind) {
      case "alu" -> motifs.alu(random);
      case "repeat" -> motifs.repeat(random);
      case "l1" -> motifs.l1(random);
      case "satellite" -> motifs.satellite(random);
      case "microsatellite" -> Motifs.microsatellite(random);
      case "poly-a" -> "A".repeat(Motifs.LENGTH);
      case "single" -> motifs.singleCopyIn(Cohort.PROMOTER, random);
      default -> throw new IllegalArgumentException(kind);
    };
  }

  private long[] seek(List<Pattern> patterns) {
    return suffixes.stream()
        .flatMapToLong(
            local -> Arrays.stream(local.seek(patterns, false, new Cancellation()).orElseThrow()))
        .sorted()
        .toArray();
  }

  /** What the promoters' own section would have found. */
  private long[] inPromoters(long[] candidates) {
    var marks = ranges.stream().map(range -> range.marks().of(Cohort.PROMOTER)).toList();
    return Arrays.stream(candidates)
        .filter(
            c ->
                marks.stream()
                    .anyMatch(of -> of.apply(Candidate.key(c)).touched(Candidate.offset(c))))
        .toArray();
  }
}
