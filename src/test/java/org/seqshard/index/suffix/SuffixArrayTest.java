package org.seqshard.index.suffix;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.seqshard.common.Cancellation;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Candidate;
import org.seqshard.index.dna.Iupac;
import org.seqshard.index.dna.Probe;
import org.seqshard.index.store.FileStore;
import org.seqshard.index.store.StoredFile;
import org.seqshard.wire.Bound;
import org.seqshard.wire.FileKind;

class SuffixArrayTest {
  private static final int PATTERN = 2 * Candidate.MAX_MOTIFS - 1;

  private FileStore store;

  private record Piece(int family, int firstOffset, String text) {}

  private record Shard(Bound low, Bound high, List<StoredFile> runs) {}

  @BeforeEach
  void openStore(@TempDir Path folder) {
    store = FileStore.scratch(folder);
  }

  static LongStream seeds() {
    return LongStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyMatchWithinAPieceIsFoundAndShortProbesFindItOnce(long seed) {
    var random = new Random(seed);
    int stride = 1 + (int) (seed % 6);
    List<Piece> pieces = pieces(random, 300);
    List<Shard> shards = shards(pieces, stride, 1 + random.nextInt(40));
    int planned = 0;
    for (int round = 0; round < 80; round++) {
      String motif = motif(random, pieces);
      int mismatches = random.nextInt(random.nextInt(6) == 0 ? 11 : 4);
      int slack = Math.min(mismatches, random.nextInt(2));
      Probe probe = Probe.of(Iupac.sets(motif), 0, motif.length(), mismatches - slack);
      var plan =
          SeedPlanner.plan(
              probe, new SeekTarget(stride, slack, 1L << random.nextInt(36), random.nextBoolean()));
      if (plan.isPresent()) {
        planned++;
        List<Long> found = seek(shards, plan.get(), probe);
        var distinct = new HashSet<>(found);
        String what = "%s with %d mismatches".formatted(motif, mismatches);
        assertTrue(distinct.containsAll(matches(pieces, motif, mismatches)), what);
        if (motif.length() <= Entry.KEY_BASES) {
          found.removeIf(candidate -> !withinAPiece(pieces, candidate, motif.length()));
          assertEquals(new HashSet<>(found).size(), found.size(), what);
        }
      }
    }
    assertTrue(planned >= 10);
  }

  /** Only a batch has enough look-ups for a sweep. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void batchFindsWhatItsProbesFindAlone(int stride) {
    var random = new Random(stride);
    List<Piece> pieces = pieces(random, 200);
    pieces.add(new Piece(pieces.getFirst().family, 50_000, randomBases(random, 40_000 * stride)));
    List<Shard> shards = shards(pieces, stride, stride);
    List<Probe> probes = new ArrayList<>();
    var lookups = LongStream.builder();
    List<Long> alone = new ArrayList<>();
    while (probes.size() < 1500) {
      String motif = motif(random, random.nextInt(10) == 0 ? pieces : pieces.subList(200, 201));
      Probe probe = Probe.of(Iupac.sets(motif), 0, motif.length(), random.nextInt(4));
      var plan =
          SeedPlanner.plan(probe, new SeekTarget(stride, 0, 40_000, false))
              .filter(some -> some.costNanos() < 20_000);
      if (plan.isPresent()) {
        var own = LongStream.builder();
        plan.get().lookups(probe, probes.size(), own.andThen(lookups));
        alone.addAll(seek(shards, own.build().toArray(), _ -> probe));
        probes.add(probe);
      }
    }

    List<Long> together = seek(shards, lookups.build().toArray(), probes::get);

    assertTrue(alone.size() > 500);
    assertEquals(alone.stream().sorted().toList(), together.stream().sorted().toList());
  }

  @Test
  void uniqueMotifGivesItsPlaceAndRarelyAnother() {
    var random = new Random(1);
    String text = randomBases(random, 400_000);
    List<Shard> shards = shards(List.of(new Piece(7, 0, text)), 4, 20);
    int motifs = 300;
    int candidates = 0;
    for (int offset = 0; offset < 7 * motifs; offset += 7) {
      Probe probe = Probe.of(Iupac.sets(text.substring(offset, offset + 24)), 0, 24, 2);
      SeedPlan plan = SeedPlanner.plan(probe, new SeekTarget(4, 0, 100_000, true)).orElseThrow();
      List<Long> found = seek(shards, plan, probe);
      assertTrue(found.contains(Candidate.of(7, offset, PATTERN)));
      candidates += found.size();
    }
    assertEquals(1, (double) candidates / motifs, 0.05);
  }

  @Test
  void polyAIsSplitEvenly() {
    StoredFile run = sort(List.of(new Piece(1, 0, "A".repeat(40_000))), 4);
    Bound cut = SuffixCuts.median(List.of(run)).orElseThrow();
    var lower = SuffixRuns.merge(List.of(run), SuffixCuts.START, cut, store).orElseThrow();
    var upper = SuffixRuns.merge(List.of(run), cut, SuffixCuts.END, store).orElseThrow();
    long below = SuffixRuns.entries(store.open(lower));
    assertEquals(5000, (double) below, 50);
    assertEquals(9997, below + SuffixRuns.entries(store.open(upper)));
  }

  @Test
  void checkOfARunNoticesEntriesOutsideItsRange() {
    StoredFile run = sort(pieces(new Random(2), 200), 3);
    Bound cut = SuffixCuts.median(List.of(run)).orElseThrow();

    assertTrue(SuffixRuns.ascendsWithin(run, SuffixCuts.START, SuffixCuts.END));
    assertFalse(SuffixRuns.ascendsWithin(run, SuffixCuts.START, cut));
    assertFalse(SuffixRuns.ascendsWithin(run, cut, SuffixCuts.END));
  }

  @Test
  void sorterLeavesOnlyItsResult() {
    StoredFile run = sort(pieces(new Random(3), 200), 1);
    assertEquals(List.of(run.ref().getName()), store.names());
  }

  @Test
  void probeWithoutRoomForItsPartsHasNoPlan() {
    Probe probe = Probe.of(Iupac.sets("ACGTACGTACGT"), 0, 12, 3);
    assertFalse(SeedPlanner.plan(probe, new SeekTarget(4, 0, 1 << 20, true)).isPresent());
  }

  /** Near copies of one ancestor, poly-A and random text, in families with extreme pointers. */
  private static List<Piece> pieces(Random random, int count) {
    String ancestor = randomBases(random, 200);
    int[] families =
        random.ints(3 + random.nextInt(100), 1, Candidate.KEYS - 1).distinct().toArray();
    families[0] = 0;
    families[1] = Candidate.KEYS - 1;
    int[] ends = random.ints(families.length, 0, 3).toArray();
    ends[1] = random.nextBoolean() ? 0 : (1 << 28) - 100_000;
    List<Piece> pieces = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int length = Bases.WINDOW + random.nextInt(100);
      int from = random.nextInt(50);
      String text =
          switch (random.nextInt(4)) {
            case 0 -> mutate(random, (i % 2 == 0 ? "A" : "T").repeat(length), 40, "ACGT");
            case 1 -> randomBases(random, length);
            default -> mutate(random, ancestor.substring(from, from + length), 15, "ACGT");
          };
      int family = random.nextInt(families.length);
      pieces.add(new Piece(families[family], ends[family], text));
      ends[family] += length;
    }
    return pieces;
  }

  private static String motif(Random random, List<Piece> pieces) {
    String text = pieces.get(random.nextInt(pieces.size())).text;
    int length = 32 - random.nextInt(random.nextBoolean() ? 12 : 32);
    int last = text.length() - Bases.WINDOW;
    int[] starts = {0, last, random.nextInt(last + 1)};
    int start = starts[random.nextInt(starts.length)];
    String letters = random.nextBoolean() ? "ACGT" : "ACGTRYSWKMBDHVNNN";
    return mutate(random, text.substring(start, start + length), 3 + random.nextInt(20), letters);
  }

  private static String mutate(Random random, String text, int oneIn, String letters) {
    char[] mutated = text.toCharArray();
    for (int i = 0; i < mutated.length; i++) {
      if (random.nextInt(oneIn) == 0) {
        mutated[i] = letters.charAt(random.nextInt(letters.length()));
      }
    }
    return new String(mutated);
  }

  private static String randomBases(Random random, int length) {
    return mutate(random, "A".repeat(length), 1, "ACGT");
  }

  private StoredFile sort(List<Piece> pieces, int stride) {
    try (var sorter = new SuffixSorter(stride, FileKind.STAGED_SUFFIXES, store, 1500)) {
      for (Piece piece : pieces) {
        long[] bases = new long[Bases.words(piece.text.length())];
        for (int i = 0; i < piece.text.length(); i++) {
          bases[i / 32] |= (long) "ACGT".indexOf(piece.text.charAt(i)) << (62 - 2 * (i % 32));
        }
        sorter.add(piece.family, piece.firstOffset, bases, piece.text.length());
      }
      return store.open(sorter.finish().orElseThrow());
    }
  }

  /** Two batches, shuffled into ranges whose cuts come from the first. */
  private List<Shard> shards(List<Piece> pieces, int stride, int ranges) {
    int half = Math.ceilDiv(pieces.size(), 2);
    List<StoredFile> staged = new ArrayList<>(List.of(sort(pieces.subList(0, half), stride)));
    if (half < pieces.size()) {
      staged.add(sort(pieces.subList(half, pieces.size()), stride));
    }
    List<Bound> cuts = new ArrayList<>(List.of(SuffixCuts.START));
    cuts.addAll(SuffixCuts.cuts(SuffixCuts.sample(staged.getFirst(), 5), ranges));
    cuts.add(SuffixCuts.END);
    List<Shard> shards = new ArrayList<>();
    for (int i = 1; i < cuts.size(); i++) {
      Bound low = cuts.get(i - 1);
      Bound high = cuts.get(i);
      List<StoredFile> runs =
          staged.stream()
              .flatMap(file -> SuffixRuns.slice(List.of(file), low, high, store).stream())
              .map(store::open)
              .toList();
      if (i % 2 == 0) {
        runs = store.open(SuffixRuns.merge(runs, low, high, store).stream().toList());
      }
      shards.add(new Shard(low, high, runs));
    }
    return shards;
  }

  private static List<Long> seek(List<Shard> shards, SeedPlan plan, Probe probe) {
    var builder = LongStream.builder();
    plan.lookups(probe, PATTERN, builder);
    return seek(shards, builder.build().toArray(), _ -> probe);
  }

  private static List<Long> seek(List<Shard> shards, long[] lookups, IntFunction<Probe> probes) {
    List<Long> found = new ArrayList<>();
    for (Shard shard : shards) {
      long[] routed =
          LongStream.of(lookups)
              .filter(lookup -> Lookup.lastKey(lookup) >= shard.low.getKey())
              .filter(lookup -> Lookup.firstKey(lookup) <= shard.high.getKey())
              .toArray();
      SuffixRange.open(shard.runs).seek(routed, probes, new Cancellation(), found::add);
    }
    return found;
  }

  private static Set<Long> matches(List<Piece> pieces, String motif, int maxMismatches) {
    byte[] sets = Iupac.sets(motif);
    Set<Long> matches = new HashSet<>();
    for (Piece piece : pieces) {
      byte[] text = Iupac.sets(piece.text);
      for (int start = 0; start + Bases.WINDOW <= text.length; start++) {
        int mismatches = 0;
        for (int i = 0; i < sets.length; i++) {
          mismatches += (sets[i] & text[start + i]) == 0 ? 1 : 0;
        }
        if (mismatches <= maxMismatches) {
          matches.add(Candidate.of(piece.family, piece.firstOffset + start, PATTERN));
        }
      }
    }
    return matches;
  }

  private static boolean withinAPiece(List<Piece> pieces, long candidate, int length) {
    for (Piece piece : pieces) {
      int start = Candidate.offset(candidate) - piece.firstOffset;
      if (piece.family == Candidate.key(candidate)
          && start >= 0
          && start + length <= piece.text.length()) {
        return true;
      }
    }
    return false;
  }
}
