import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.seqshard.common.Cancellation;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.index.bins.BinRecords;
import org.seqshard.index.bins.GenomeStager;
import org.seqshard.index.bins.LandmarkTable;
import org.seqshard.index.bins.StagedGenome;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.BinText;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.match.MatchScan;
import org.seqshard.index.range.BinRange;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.SeedPlanner;
import org.seqshard.index.suffix.SeekTarget;
import org.seqshard.index.suffix.SuffixCuts;
import org.seqshard.index.suffix.SuffixRange;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.index.suffix.SuffixSorter;
import org.seqshard.index.text.NewText;
import org.seqshard.index.text.TextBuilder;
import org.seqshard.index.text.TextIndex;
import org.seqshard.index.text.TextMerge;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.tools.synth.Motifs;
import org.seqshard.wire.Field;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.FileRef;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Output;
import org.seqshard.wire.Scan;

/**
 * Loads a synthetic cohort into one bin range and times the text index alone, in CPU time of one
 * thread. It prints the bytes with and without suffix entries for substitutions, and times each
 * case on the files that merging by four leaves, and on one.
 *
 * <pre>
 * java -cp 'target/classes:target/lib/*' experiments/span-layouts/TextBench.java \
 *     related|fragmented|unrelated|slice SAMPLES BASES BATCH [REGEX OF CASES]
 * </pre>
 *
 * A slice is the first of 23 chromosomes, or 1/17.5 of each genome, less the text that has moved
 * there from the others. "slice 9000 50000000 200" stands for the stand-in.
 */
public final class TextBench {
  private static final int RADIUS = 16_384;
  private static final int STRIDE = 4;
  private static final int TIER = 4;
  private static final long CASE_NANOS = 1_000_000_000;

  private record Staged(int sample, BinText text) {}

  private record Request(Scan scan, List<Pattern> patterns, long[] candidates) {}

  private record Case(
      String name,
      int requests,
      int motifs,
      Function<SplittableRandom, String> draw,
      int mismatches,
      boolean counts,
      boolean seeks) {}

  /** The suffixes of pieces, and those of variants. */
  private record Runs(int slack, List<StoredFile> plain, List<StoredFile> variants) {}

  private final LandmarkTable guide = new LandmarkTable();
  private final FileStore store;
  private final Cohort cohort;
  private final boolean slice;
  private final int samples;
  private final List<FileRef> files = new ArrayList<>();
  private Set<Integer> keysOfSlice = Set.of();

  private TextBench(Path folder, String kind, int samples, long bases) {
    this.store = FileStore.scratch(folder);
    this.slice = kind.equals("slice");
    this.samples = samples;
    this.cohort =
        new Cohort(
            new CohortSpec(
                1, bases, slice ? 23 : 5, kind.equals("fragmented"), kind.equals("unrelated")));
  }

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory("text-bench");
    var bench = new TextBench(folder, args[0], Integer.parseInt(args[1]), Long.parseLong(args[2]));
    try {
      bench.build(Integer.parseInt(args[3]));
      bench.query(args.length > 4 ? args[4] : ".*");
    } finally {
      bench.store.names().forEach(bench.store::delete);
    }
  }

  private static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private void build(int batch) {
    List<Integer> levels = new ArrayList<>();
    long bases = 0;
    long tiling = 0;
    long merging = 0;
    for (int first = 0; first < samples; first += batch) {
      List<Staged> bins = stage(first, Math.min(samples, first + batch));
      bases += bins.stream().mapToLong(b -> b.text.bin().end() - b.text.bin().start()).sum();
      long start = cpu();
      try (var builder = new TextBuilder(text(files), store, (_, _, _, _) -> {})) {
        bins.forEach(bin -> builder.add(bin.sample, bin.text));
        files.add(builder.finish().orElseThrow());
      }
      tiling += cpu() - start;
      levels.add(0);
      while (files.size() >= TIER && levels.get(files.size() - TIER).equals(levels.getLast())) {
        start = cpu();
        List<FileRef> top = files.subList(files.size() - TIER, files.size());
        FileRef merged = merge(top);
        merging += cpu() - start;
        top.clear();
        files.add(merged);
        int level = levels.getLast();
        levels.subList(files.size() - 1, levels.size()).clear();
        levels.add(level + 1);
      }
    }
    System.out.printf(
        "%d bases; ns a base: tiling %.2f, merges %.2f; TEXT %d bytes in %d files%n",
        bases,
        tiling / (double) bases,
        merging / (double) bases,
        files.stream().mapToLong(FileRef::getBytes).sum(),
        files.size());
  }

  private TextIndex text(List<FileRef> of) {
    return new TextIndex(store.open(of));
  }

  private FileRef merge(List<FileRef> inputs) {
    return TextMerge.merge(store.open(inputs), 0, Candidate.KEYS, _ -> true, store).orElseThrow();
  }

  private List<Staged> stage(int from, int to) {
    List<Staged> bins = new ArrayList<>(stage(from));
    if (from == 0) {
      keysOfSlice = bins.stream().map(bin -> bin.text.bin().key()).collect(Collectors.toSet());
    }
    IntStream.range(from + 1, to).parallel().mapToObj(this::stage).forEachOrdered(bins::addAll);
    bins.removeIf(bin -> slice && !keysOfSlice.contains(bin.text.bin().key()));
    bins.sort(Comparator.comparingInt(bin -> bin.text.bin().key()));
    return bins;
  }

  private List<Staged> stage(int sample) {
    try (InputStream fasta = cohort.sample(sample).fasta().open()) {
      var source = GenomeStager.Source.text(slice ? firstContig(fasta) : fasta, "fasta");
      FileRef file = GenomeStager.stage(source, RADIUS, guide, store).file();
      var records = new BinRecords(new StagedGenome(store.open(file)).slice(0, Candidate.KEYS));
      List<Staged> bins = new ArrayList<>();
      while (records.hasNext()) {
        bins.add(new Staged(sample, records.next()));
      }
      store.delete(file.getName());
      return bins;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InputStream firstContig(InputStream fasta) throws IOException {
    var contig = new ByteArrayOutputStream();
    contig.write(fasta.read());
    byte[] buffer = new byte[1 << 16];
    for (int read, kept = 0; (read = fasta.read(buffer)) > 0; kept = 0) {
      while (kept < read && buffer[kept] != '>') {
        kept++;
      }
      contig.write(buffer, 0, kept);
      if (kept < read) {
        break;
      }
    }
    return new ByteArrayInputStream(contig.toByteArray());
  }

  private Runs sort(int slack) {
    try (var plain = new SuffixSorter(STRIDE, FileKind.STAGED_SUFFIXES, store, 1 << 21);
        var variants = new SuffixSorter(STRIDE, FileKind.STAGED_SUFFIXES, store, 1 << 21)) {
      long[] bases = new long[2];
      var sink =
          new NewText() {
            @Override
            public void piece(int key, int offset, long[] text, int length) {
              bases[0] += length;
              plain.add(key, offset, text, length);
            }

            @Override
            public void variant(int key, int offset, long[] text, int length) {
              bases[1] += length;
              (slack == 0 ? plain : variants).add(key, offset, text, length);
            }

            @Override
            public int slack() {
              return slack;
            }
          };
      TextIndex text = text(files);
      for (int key = text.nextFamily(0); key < Candidate.KEYS; key = text.nextFamily(key + 1)) {
        text.family(key).describe(0, text.family(key).dictionary().length(), sink);
      }
      var runs = new Runs(slack, run(plain), run(variants));
      System.out.printf(
          "slack %d: %d bases of pieces, %d of variants; suffixes %d bytes%n",
          slack,
          bases[0],
          bases[1],
          runs.plain.stream().mapToLong(StoredFile::size).sum()
              + runs.variants.stream().mapToLong(StoredFile::size).sum());
      return runs;
    }
  }

  private List<StoredFile> run(SuffixSorter sorter) {
    return store.open(
        sorter.finish().stream()
            .map(sorted -> List.of(store.open(sorted)))
            .flatMap(in -> SuffixRuns.merge(in, SuffixCuts.START, SuffixCuts.END, store).stream())
            .toList());
  }

  private void query(String only) {
    var motifs = new Motifs(cohort, samples);
    Function<SplittableRandom, String> guides = r -> motifs.singleCopy(r).substring(4) + "NGG";
    Function<SplittableRandom, String> long40 = r -> motifs.alu(r) + "N".repeat(Bases.WINDOW / 2);
    List<Case> cases =
        List.of(
            new Case("single-copy count", 2000, 1, motifs::singleCopy, 2, true, true),
            new Case("Alu count", 100, 1, motifs::alu, 2, true, true),
            new Case("20 repeats counted", 1, 20, motifs::repeat, 2, true, true),
            new Case("20 repeats listed", 1, 20, motifs::repeat, 2, false, true),
            new Case("satellite count", 10, 1, motifs::satellite, 2, true, true),
            new Case("microsatellite count", 10, 1, Motifs::microsatellite, 2, true, true),
            new Case("poly-A count", 1, 1, _ -> "A".repeat(Motifs.LENGTH), 2, true, true),
            new Case("40 letters, count", 2, 1, long40, 2, true, true),
            new Case("scan, GATC", 1, 1, _ -> "GATC", 0, true, false),
            new Case("scan, single-copy", 3, 1, motifs::singleCopy, 2, true, false),
            new Case("scan, 20 guides", 1, 20, guides, 4, true, false));
    List<Runs> both = List.of(sort(0), sort(1));
    List<FileRef> one = files.size() == 1 ? files : List.of(merge(files));
    System.out.println("case\tslack\tfiles\tentries\tcandidates\thits\tseek us\tus\tns a hit");
    for (Case asked : cases) {
      if (asked.name.matches(only)) {
        for (Runs runs : asked.seeks ? both : both.subList(1, 2)) {
          time(asked, runs, one);
        }
        if (files.size() > 1) {
          time(asked, both.getLast(), files);
        }
      }
    }
  }

  /** Prints figures for one motif. */
  private void time(Case asked, Runs runs, List<FileRef> text) {
    var ranges = List.of(BinRange.open(store.open(text)));
    var random = new SplittableRandom(7);
    List<Scan> scans =
        IntStream.range(0, asked.requests).mapToObj(_ -> scan(asked, random)).toList();
    List<Request> requests = new ArrayList<>();
    long[] entries = new long[1];
    double seeking =
        medianNanos(
            () -> {
              requests.clear();
              entries[0] = 0;
              for (Scan scan : scans) {
                List<Pattern> patterns = Pattern.of(scan.getLeft().getMatches());
                long[] found = asked.seeks ? seek(runs, patterns) : new long[0];
                entries[0] += found.length;
                requests.add(new Request(scan, patterns, found));
              }
            });
    long[] hits = new long[1];
    double settling =
        medianNanos(
            () -> {
              hits[0] = 0;
              for (Request request : requests) {
                MatchScan.run(
                    ranges,
                    request.scan,
                    request.patterns,
                    asked.seeks ? request.candidates : null,
                    new Cancellation(),
                    batch -> hits[0] += asked.counts ? sum(batch) : batch.rows());
              }
            });
    double motifs = asked.requests * asked.motifs;
    System.out.printf(
        "%s\t%d\t%d\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%.2f%n",
        asked.name,
        runs.slack,
        text.size(),
        entries[0] / motifs,
        requests.stream().mapToLong(r -> LongStream.of(r.candidates).distinct().count()).sum()
            / motifs,
        hits[0] / motifs,
        seeking / 1e3 / motifs,
        settling / 1e3 / motifs,
        settling / hits[0]);
  }

  private static double medianNanos(Runnable work) {
    List<Long> passes = new ArrayList<>();
    for (long until = cpu() + CASE_NANOS; passes.size() < 3 || cpu() < until; ) {
      long start = cpu();
      work.run();
      passes.add(cpu() - start);
    }
    return passes.stream().sorted().toList().get(passes.size() / 2);
  }

  private static long sum(RowBatch counts) {
    long[] values = ((Column.Longs) counts.columns().getLast()).values();
    return Arrays.stream(values, 0, counts.rows()).sum();
  }

  private Scan scan(Case asked, SplittableRandom random) {
    var all = new BitSet();
    all.set(0, samples);
    var scan = Scan.newBuilder().setSamples(ByteString.copyFrom(all.toByteArray()));
    var source = scan.getLeftBuilder().getMatchesBuilder().setMaxMismatches(asked.mismatches);
    IntStream.range(0, asked.motifs).forEach(_ -> source.addMotifs(asked.draw.apply(random)));
    List<Field> fields =
        asked.counts
            ? List.of(Field.SAMPLE)
            : List.of(
                Field.SAMPLE,
                Field.CHROM,
                Field.CHROM_START,
                Field.CHROM_END,
                Field.STRAND,
                Field.MISMATCHES);
    fields.forEach(field -> scan.addOutputs(Output.newBuilder().setField(field)));
    return (asked.counts ? scan.addMeasures(Measure.COUNT) : scan).build();
  }

  /** The candidates in order, each as often as an entry leads to it. */
  private static long[] seek(Runs runs, List<Pattern> patterns) {
    var found = LongStream.builder();
    seek(runs.plain, runs.slack, patterns, found);
    seek(runs.variants, 0, patterns, found);
    return found.build().sorted().toArray();
  }

  private static void seek(
      List<StoredFile> run, int slack, List<Pattern> patterns, LongStream.Builder found) {
    if (run.isEmpty()) {
      return;
    }
    var target = new SeekTarget(STRIDE, slack, SuffixRuns.entries(run.getFirst()), false);
    var lookups = LongStream.builder();
    for (int i = 0; i < patterns.size(); i++) {
      var probe = patterns.get(i).probe();
      SeedPlanner.plan(probe, target).orElseThrow().lookups(probe, i, lookups);
    }
    SuffixRange.open(run)
        .seek(lookups.build().toArray(), i -> patterns.get(i).probe(), new Cancellation(), found);
  }
}
