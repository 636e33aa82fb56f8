package org.seqshard.tools.synth;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The genome that related samples descend from, made a block at a time. Thread-safe. */
final class Ancestor {
  static final int BLOCK_BASES = 1 << 16;

  /** Its packed letters and its sites: 1.6 GB for a human. */
  private static final int HEAP_BYTES_A_BLOCK = 35_000;

  private static final long CACHED_BLOCKS =
      Runtime.getRuntime().maxMemory() * 7 / 10 / HEAP_BYTES_A_BLOCK;

  // Unique text alternates with repeats. These odds and the mean lengths of the repeats give 10%
  // Alu, 15% L1 and 1% microsatellite outside the satellites and gaps.
  private static final int MEAN_UNIQUE_BASES = 1130;
  private static final double ALU_ODDS = 0.525;
  private static final double L1_ODDS = 0.168;

  final long seed;
  final long bases;
  final List<Stretch> chromosomes = new ArrayList<>();
  final RepeatFamilies families;
  final Features features;

  private final List<Stretch> satellites = new ArrayList<>();
  private final List<Stretch> gaps = new ArrayList<>();
  private final long cachedBlocks;
  private final AtomicBoolean prepared = new AtomicBoolean();
  private final LoadingCache<Integer, PackedLetters> texts;
  private final LoadingCache<Integer, Sites> sites;

  Ancestor(long seed, CohortSpec spec) {
    this.seed = seed;
    this.bases = spec.bases();
    this.families = new RepeatFamilies(seed);
    layOutChromosomes(spec.chromosomes());
    this.features = Features.of(seed, chromosomes);
    cachedBlocks = spec.unrelated() ? 1 : CACHED_BLOCKS;
    var cache =
        Caffeine.newBuilder().maximumSize(cachedBlocks).softValues().executor(Runnable::run);
    texts = cache.build(block -> new PackedLetters(makeText(block)));
    sites = cache.build(block -> Sites.of(seed, block, spec.unrelated() ? 0 : blockLength(block)));
  }

  /** The first chromosome is twice as long as the last. */
  private void layOutChromosomes(int count) {
    long weights = count * (3L * count + 1) / 2;
    long from = 0;
    for (int i = 0; i < count; i++) {
      long to = i == count - 1 ? bases : from + bases * (2L * count - i) / weights;
      long length = to - from;
      long centromere = from + length * 2 / 5;
      chromosomes.add(Stretch.forward(from, to));
      satellites.add(Stretch.forward(centromere, centromere + length / 50));
      gaps.add(Stretch.forward(from, from + length / 1000));
      gaps.add(Stretch.forward(centromere - length / 250, centromere));
      from = to;
    }
  }

  int blocks() {
    return (int) Math.ceilDiv(bases, BLOCK_BASES);
  }

  int blockLength(int block) {
    return (int) Math.min(BLOCK_BASES, bases - (long) block * BLOCK_BASES);
  }

  /** Some letters of a block in upper case, or null if a repeat or a gap has any of them. */
  byte @Nullable [] singleCopy(int block, int from, int to) {
    return to <= blockLength(block) ? texts.get(block).unmasked(from, to) : null;
  }

  /** Makes all blocks on all cores, if they will stay in the heap and have not been made yet. */
  void prepare() {
    if (blocks() <= cachedBlocks && !prepared.getAndSet(true)) {
      IntStream.range(0, blocks())
          .parallel()
          .forEach(
              block -> {
                var _ = texts.get(block);
                var _ = sites.get(block);
              });
    }
  }

  /** Into an array of a whole block's length. */
  void unpack(int block, byte[] into) {
    texts.get(block).unpack(into);
  }

  Sites sites(int block) {
    return sites.get(block);
  }

  private byte[] makeText(int block) {
    SplittableRandom random = Dice.TEXT.of(seed, block);
    byte[] text = Letters.random(random, blockLength(block));
    long at = Dice.gap(random, MEAN_UNIQUE_BASES);
    while (at < text.length) {
      byte[] repeat = repeat(random);
      System.arraycopy(repeat, 0, text, (int) at, (int) Math.min(repeat.length, text.length - at));
      at += repeat.length + Dice.gap(random, MEAN_UNIQUE_BASES);
    }
    long start = (long) block * BLOCK_BASES;
    for (Stretch satellite : satellites) {
      int from = Math.clamp(satellite.from() - start, 0, text.length);
      int length = Math.clamp(satellite.to() - start, 0, text.length) - from;
      System.arraycopy(families.satellite(start + from, length, random), 0, text, from, length);
    }
    for (Stretch gap : gaps) {
      int from = Math.clamp(gap.from() - start, 0, text.length);
      Arrays.fill(text, from, Math.clamp(gap.to() - start, 0, text.length), (byte) 'N');
    }
    return text;
  }

  private byte[] repeat(SplittableRandom random) {
    double kind = random.nextDouble();
    if (kind < ALU_ODDS) {
      return families.aluCopy(random);
    }
    return kind < ALU_ODDS + L1_ODDS
        ? families.l1Copy(random)
        : RepeatFamilies.microsatellite(random);
  }
}
