package org.seqshard.tools.bench;

import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.Region;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.regions.ContigLengths;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.tools.synth.Motifs;

/**
 * Counts the hits of very many motifs inside one track of one sample, in a single pass over its
 * text. The reference tries every motif everywhere, which is too slow to check a whole run; here a
 * position is compared only with the motifs that share a third of it exactly, as any within two
 * mismatches must.
 */
final class CensusCounter implements FastaSink {
  private static final int THIRDS = Census.MISMATCHES + 1;
  private static final int THIRD_BITS = 2 * Motifs.LENGTH / THIRDS;
  private static final long WORD_MASK = (1L << (2 * Motifs.LENGTH)) - 1;
  private static final long LOW_BITS = 0x5555555555555555L;
  private static final String BASES = "ACGT";

  /** For each third and its letters, pairs of a motif's word on one strand and its number. */
  private final long[][] candidates = new long[THIRDS << THIRD_BITS][];

  private final ImmutableListMultimap<String, Region> regionsByChrom;
  private final boolean anywhere;
  private final int[] counts;
  private List<Region> regions = List.of();
  private int nextRegion;
  private long farthestEnd;
  private long position;
  private long word;
  private int cleanBases;

  private CensusCounter(List<String> motifs, List<Region> track, boolean anywhere) {
    this.anywhere = anywhere;
    track.sort(Comparator.comparingLong(Region::start));
    regionsByChrom = Multimaps.index(track, Region::chrom);
    counts = new int[motifs.size()];
    LongArrayList[] lists = new LongArrayList[candidates.length];
    Arrays.setAll(lists, _ -> new LongArrayList(0));
    for (int motif = 0; motif < motifs.size(); motif++) {
      for (long strand : strands(motifs.get(motif))) {
        for (int third = 0; third < THIRDS; third++) {
          lists[slot(strand, third)].add(strand, motif);
        }
      }
    }
    Arrays.setAll(candidates, i -> lists[i].toArray());
  }

  /** The hits of each motif, in their order. With no track, those anywhere. */
  static int[] count(SampleInput sample, @Nullable String track, List<String> motifs)
      throws IOException {
    List<Region> regions = new ArrayList<>();
    if (track != null) {
      Objects.requireNonNull(sample.tracks().get(track)).read(ContigLengths.ANY, regions::add);
    }
    var counter = new CensusCounter(motifs, regions, track == null);
    sample.readFasta(counter);
    return counter.counts;
  }

  private static long[] strands(String motif) {
    long forward = 0;
    long reverse = 0;
    for (int i = 0; i < Motifs.LENGTH; i++) {
      forward = (forward << 2) | BASES.indexOf(motif.charAt(i));
      reverse |= (3L - BASES.indexOf(motif.charAt(i))) << (2 * i);
    }
    return new long[] {forward, reverse};
  }

  private static int slot(long word, int third) {
    return (third << THIRD_BITS)
        | (int) ((word >>> (third * THIRD_BITS)) & ((1 << THIRD_BITS) - 1));
  }

  @Override
  public void contig(String name, String header, long line) {
    regions = regionsByChrom.get(name);
    nextRegion = 0;
    farthestEnd = anywhere ? Long.MAX_VALUE : 0;
    position = 0;
    cleanBases = 0;
  }

  @Override
  public void letters(byte[] letters, int from, int to) {
    boolean nearsNext =
        nextRegion < regions.size() && regions.get(nextRegion).start() < position + to - from;
    if (position >= farthestEnd && !nearsNext) {
      position += to - from;
      cleanBases = 0;
      return;
    }
    for (int i = from; i < to; i++) {
      // Bits 1 and 2 of A, C, G and T in either case count 0, 1, 3, 2.
      int bits = (letters[i] >> 1) & 3;
      word = ((word << 2) | (bits ^ (bits >> 1))) & WORD_MASK;
      cleanBases = letters[i] == 'N' ? 0 : Math.min(cleanBases + 1, Motifs.LENGTH);
      position++;
      while (nextRegion < regions.size()
          && regions.get(nextRegion).start() <= position - Motifs.LENGTH) {
        farthestEnd = Math.max(farthestEnd, regions.get(nextRegion++).end());
      }
      if (position <= farthestEnd && cleanBases == Motifs.LENGTH) {
        countWord();
      }
    }
  }

  private void countWord() {
    for (int third = 0; third < THIRDS; third++) {
      long[] pairs = candidates[slot(word, third)];
      for (int i = 0; i < pairs.length; i += 2) {
        long differences = word ^ pairs[i];
        int mismatches = Long.bitCount((differences | (differences >>> 1)) & LOW_BITS);
        if (mismatches <= Census.MISMATCHES && firstEqualThird(pairs[i]) == third) {
          counts[(int) pairs[i + 1]]++;
        }
      }
    }
  }

  private int firstEqualThird(long other) {
    int third = 0;
    while (slot(word, third) != slot(other, third)) {
      third++;
    }
    return third;
  }

  @Override
  public void endContig() {}
}
