import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.index.suffix.Lookup;
import org.seqshard.index.suffix.SeedPlanner;
import org.seqshard.index.suffix.SeekTarget;
import org.seqshard.index.suffix.SuffixCuts;
import org.seqshard.index.suffix.SuffixRange;
import org.seqshard.index.suffix.SuffixRuns;
import org.seqshard.index.suffix.SuffixSorter;
import org.seqshard.tools.synth.Cohort;
import org.seqshard.tools.synth.CohortSpec;
import org.seqshard.wire.Bound;
import org.seqshard.wire.FileKind;
import org.seqshard.wire.MatchSource;

/**
 * Measures the suffix array alone, on one thread. The dictionary is one synthetic genome of 50 Mb,
 * then 63-base pieces around random substitutions, as related samples add them.
 *
 * <pre>
 * java -cp 'target/classes:target/lib/*' experiments/suffix-strides/SeekBench.java \
 *     EMPTY_FOLDER DICTIONARY_MB STRIDE RANGES RUNS [MISMATCHES]
 * </pre>
 *
 * <p>{@code -Donly=lone} and the like run one of the timings, and {@code -Drounds} sets their
 * length.
 */
public class SeekBench {
  static final int FAMILY_BASES = 32_000;
  static final int PIECE_BASES = 63;
  static final int MOTIF_BASES = 24;

  final SplittableRandom random = new SplittableRandom(1);
  final List<Bound> cuts = new ArrayList<>();
  final List<SuffixRange> ranges = new ArrayList<>();
  String genome;
  int stride;
  int mismatches;
  long entries;

  void main(String[] args) throws Exception {
    var store = FileStore.scratch(Path.of(args[0]));
    long bases = Long.parseLong(args[1]) * 1_000_000;
    stride = Integer.parseInt(args[2]);
    mismatches = args.length > 5 ? Integer.parseInt(args[5]) : 2;
    try (var fasta = new Cohort(CohortSpec.related(1, 50_000_000)).sample(0).fasta().open()) {
      genome = new String(fasta.readAllBytes()).toUpperCase().replaceAll(">.*|[\nN]", "");
    }
    build(store, bases, Integer.parseInt(args[3]), Integer.parseInt(args[4]));

    // A motif is single-copy if all its candidates are in one family.
    List<String> single = new ArrayList<>();
    List<String> repeats = new ArrayList<>();
    long touched = 0;
    while (single.size() < Integer.getInteger("motifs", 30_000)) {
      int at = random.nextInt(genome.length() - MOTIF_BASES);
      String motif = genome.substring(at, at + MOTIF_BASES);
      var found = LongStream.builder();
      int rangesAsked = seek(List.of(motif), found);
      long[] candidates = found.build().toArray();
      if (candidates.length > 10_000) {
        repeats.add(motif);
      } else if (Arrays.stream(candidates).map(Candidate::key).distinct().count() <= 2) {
        single.add(motif);
        touched += rangesAsked;
      }
    }
    System.out.printf("ranges a motif %.1f%n", (double) touched / single.size());
    time("batch", single, 10_000);
    time("lone", single, 1);
    time("random", random.ints(single.size()).mapToObj(_ -> randomMotif()).toList(), 1);
    time("repeat", repeats.subList(0, Math.min(200, repeats.size())), 1);
    for (String name : store.names()) {
      store.delete(name);
    }
    Files.delete(store.folder());
  }

  /** Each run but the first is a quarter of the one before, as tiered merges leave them. */
  void build(FileStore store, long bases, int rangeCount, int runs) {
    long started = cpuNanos();
    int families = genome.length() / FAMILY_BASES;
    int[] keys = random.ints(families, 0, Candidate.KEYS).toArray();
    int[] ends = new int[families];
    List<StoredFile> staged = new ArrayList<>();
    long added = 0;
    for (int run = 1; run <= runs; run++) {
      try (var sorter = new SuffixSorter(stride, FileKind.STAGED_SUFFIXES, store, 1 << 21)) {
        for (int family = 0; run == 1 && family < families; family++) {
          sorter.add(keys[family], 0, pack(family * FAMILY_BASES, FAMILY_BASES), FAMILY_BASES);
          ends[family] = FAMILY_BASES;
          added += FAMILY_BASES;
        }
        for (; added < bases - (run < runs ? bases >> (2 * run) : 0); added += PIECE_BASES) {
          int at = random.nextInt(families * FAMILY_BASES - PIECE_BASES);
          long[] piece = pack(at, PIECE_BASES);
          piece[0] ^= 1 + random.nextInt(3);
          sorter.add(keys[at / FAMILY_BASES], ends[at / FAMILY_BASES], piece, PIECE_BASES);
          ends[at / FAMILY_BASES] += PIECE_BASES;
        }
        staged.add(store.open(sorter.finish().orElseThrow()));
      }
    }
    long sorted = cpuNanos();
    entries = staged.stream().mapToLong(SuffixRuns::entries).sum();
    cuts.add(SuffixCuts.START);
    cuts.addAll(SuffixCuts.cuts(SuffixCuts.sample(staged.getFirst(), 1000), rangeCount));
    cuts.add(SuffixCuts.END);
    long bytes = 0;
    for (int i = 1; i < cuts.size(); i++) {
      List<StoredFile> files = new ArrayList<>();
      for (StoredFile file : staged) {
        var run = SuffixRuns.merge(List.of(file), cuts.get(i - 1), cuts.get(i), store);
        files.add(store.open(run.orElseThrow()));
        bytes += run.orElseThrow().getBytes();
      }
      ranges.add(SuffixRange.open(files));
    }
    System.out.printf(
        "stride %d: %,d entries, %.2f bytes an entry, %.2f a base; sort %d ns, cut %d ns an entry%n",
        stride,
        entries,
        (double) bytes / entries,
        (double) bytes / added,
        (sorted - started) / entries,
        (cpuNanos() - sorted) / entries);
  }

  /** Plans, routes and seeks. Returns the number of ranges asked. */
  int seek(List<String> motifs, LongConsumer sink) {
    List<Pattern> patterns =
        Pattern.of(
            MatchSource.newBuilder().addAllMotifs(motifs).setMaxMismatches(mismatches).build());
    long[] lows = cuts.stream().mapToLong(Bound::getKey).toArray();
    var routed = new LongStream.Builder[ranges.size()];
    for (int i = 0; i < patterns.size(); i++) {
      var probe = patterns.get(i).probe();
      SeedPlanner.plan(probe, new SeekTarget(stride, 0, entries, motifs.size() == 1))
          .orElseThrow()
          .lookups(probe, i, lookup -> route(lookup, lows, routed));
    }
    int asked = 0;
    for (int range = 0; range < routed.length; range++) {
      if (routed[range] != null) {
        asked++;
        long[] lookups = routed[range].build().toArray();
        ranges.get(range).seek(lookups, i -> patterns.get(i).probe(), new Cancellation(), sink);
      }
    }
    return asked;
  }

  static void route(long lookup, long[] lows, LongStream.Builder[] routed) {
    int found = Arrays.binarySearch(lows, Lookup.lastKey(lookup));
    for (int range = found < 0 ? -found - 2 : found;
        range >= 0 && lows[range + 1] >= Lookup.firstKey(lookup);
        range--) {
      if (routed[range] == null) {
        routed[range] = LongStream.builder();
      }
      routed[range].add(lookup);
    }
  }

  void time(String what, List<String> motifs, int batch) {
    if (!System.getProperty("only", what).contains(what)) {
      return;
    }
    double[] micros = new double[Integer.getInteger("rounds", 7)];
    long[] candidates = {0};
    for (int round = 0; round < micros.length; round++) {
      candidates[0] = 0;
      long started = cpuNanos();
      for (int from = 0; from < motifs.size(); from += batch) {
        seek(motifs.subList(from, Math.min(motifs.size(), from + batch)), _ -> candidates[0]++);
      }
      micros[round] = (cpuNanos() - started) / 1e3 / motifs.size();
    }
    Arrays.sort(micros);
    System.out.printf(
        "%s: %.1f us a motif (%.1f to %.1f), %.3f candidates%n",
        what,
        micros[micros.length / 2],
        micros[0],
        micros[micros.length - 1],
        (double) candidates[0] / motifs.size());
  }

  String randomMotif() {
    var motif = new StringBuilder();
    random.ints(MOTIF_BASES, 0, 4).forEach(base -> motif.append(Bases.letter(base)));
    return motif.toString();
  }

  long[] pack(int from, int length) {
    long[] bases = new long[Bases.words(length)];
    for (int i = 0; i < length; i++) {
      int letter = genome.charAt(from + i);
      bases[i / 32] |= (long) ((letter >> 1 ^ letter >> 2) & 3) << (62 - 2 * (i % 32));
    }
    return bases;
  }

  static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
