package org.seqshard.tools.bench;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.seqshard.common.Region;
import org.seqshard.formats.fasta.FastaSink;
import org.seqshard.formats.sheet.SampleInput;
import org.seqshard.tools.bench.Question.Hits;

/**
 * Counts the hits of very many motifs inside one track of one sample, in a single pass over its
 * text. The reference tries every motif everywhere, which is too slow to check a whole run. Here a
 * motif is cut into one piece more than it may have mismatches, and a position is compared only
 * with the motifs that share a piece with it exactly, as any hit must.
 */
final class CensusCounter implements FastaSink {
  private static final int LONGEST_PIECE = 8;
  private static final int WORDS_AT_ONCE = 2048;
  private static final long LOW_BITS = 0x5555555555555555L;
  private static final String BASES = "ACGT";

  private final int length;
  private final int mismatches;
  private final int pieceBits;
  private final int pieceMask;
  private final HalfFilter filter;

  /** For each piece and its letters, where its motifs start in the next two arrays. */
  private final int[] starts;

  /** A motif on one strand, at two bits a base. */
  private final long[] words;

  private final int[] questionOfWord;
  private final long[] counts;
  private final ImmutableListMultimap<String, Region> regionsByChrom;
  private final boolean anywhere;
  private List<Region> regions = List.of();
  private int nextRegion;
  private long farthestEnd;
  private long position;
  private long word;
  private long cleanFrom;
  private final long[] waiting = new long[WORDS_AT_ONCE];
  private int waitingWords;

  private CensusCounter(List<Hits> questions, List<Region> track) {
    Hits first = questions.getFirst();
    anywhere = first.track().equals(Hits.ANYWHERE);
    length = first.motifs().getFirst().length();
    mismatches = first.mismatches();
    pieceBits = 2 * Math.min(LONGEST_PIECE, length / (mismatches + 1));
    pieceMask = (1 << pieceBits) - 1;
    track.sort(Comparator.comparingLong(Region::start));
    regionsByChrom = Multimaps.index(track, Region::chrom);
    counts = new long[questions.size()];

    var strands = new LongArrayList();
    var owners = new IntArrayList();
    for (int question = 0; question < counts.length; question++) {
      for (String motif : questions.get(question).motifs()) {
        strands.add(strands(motif));
        owners.add(question, question);
      }
    }
    filter = new HalfFilter(strands.toArray(), length, mismatches);
    starts = new int[((mismatches + 1) << pieceBits) + 1];
    words = new long[strands.size() * (mismatches + 1)];
    questionOfWord = new int[words.length];
    for (int i = 0; i < words.length; i++) {
      starts[slot(strands.get(i % strands.size()), i / strands.size())]++;
    }
    for (int slot = 1; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    for (int i = 0; i < words.length; i++) {
      long strand = strands.get(i % strands.size());
      int place = --starts[slot(strand, i / strands.size())];
      words[place] = strand;
      questionOfWord[place] = owners.get(i % strands.size());
    }
  }

  /** The hits of each question, in their order. All must be of one pass. */
  static long[] count(SampleInput sample, List<Hits> questions) throws IOException {
    String track = questions.getFirst().track();
    var counter =
        new CensusCounter(
            questions,
            track.equals(Hits.ANYWHERE) ? new ArrayList<>() : GeneRows.regions(sample, track));
    sample.readFasta(counter);
    return counter.counts;
  }

  private static long[] strands(String motif) {
    long forward = 0;
    long reverse = 0;
    for (int i = 0; i < motif.length(); i++) {
      forward = (forward << 2) | BASES.indexOf(motif.charAt(i));
      reverse |= (3L - BASES.indexOf(motif.charAt(i))) << (2 * i);
    }
    return new long[] {forward, reverse};
  }

  private int slot(long bases, int piece) {
    return (piece << pieceBits) | ((int) (bases >>> (piece * pieceBits)) & pieceMask);
  }

  @Override
  public void contig(String name, String header, long line) {
    regions = regionsByChrom.get(name);
    nextRegion = 0;
    farthestEnd = anywhere ? Long.MAX_VALUE : 0;
    position = 0;
    cleanFrom = 0;
  }

  private long nextStart() {
    return nextRegion < regions.size() ? regions.get(nextRegion).start() : Long.MAX_VALUE;
  }

  @Override
  public void letters(byte[] letters, int from, int to) {
    long nextStart = nextStart();
    if (position >= farthestEnd && nextStart >= position + to - from) {
      position += to - from;
      cleanFrom = position;
      return;
    }
    long mask = (1L << (2 * length)) - 1;
    long bases = word;
    long start = position - length;
    for (int i = from; i < to; i++) {
      // Bits 1 and 2 of A, C, G and T in either case count 0, 1, 3, 2.
      int bits = (letters[i] >> 1) & 3;
      bases = ((bases << 2) | (bits ^ (bits >> 1))) & mask;
      start++;
      if (letters[i] == 'N') {
        cleanFrom = start + length;
      }
      for (; nextStart <= start; nextStart = nextStart()) {
        farthestEnd = Math.max(farthestEnd, regions.get(nextRegion++).end());
      }
      if (start + length <= farthestEnd && start >= cleanFrom) {
        waiting[waitingWords++] = bases;
        if (waitingWords == waiting.length) {
          countWaiting();
        }
      }
    }
    word = bases;
    position += to - from;
  }

  private void countWaiting() {
    int kept = filter.keepLikely(waiting, waitingWords);
    for (int i = 0; i < kept; i++) {
      countWord(waiting[i]);
    }
    waitingWords = 0;
  }

  private void countWord(long bases) {
    for (int piece = 0; piece <= mismatches; piece++) {
      int slot = slot(bases, piece);
      for (int i = starts[slot]; i < starts[slot + 1]; i++) {
        long differences = bases ^ words[i];
        if (Long.bitCount((differences | (differences >>> 1)) & LOW_BITS) <= mismatches
            && firstEqualPiece(bases, words[i]) == piece) {
          counts[questionOfWord[i]]++;
        }
      }
    }
  }

  private int firstEqualPiece(long bases, long other) {
    int piece = 0;
    while (slot(bases, piece) != slot(other, piece)) {
      piece++;
    }
    return piece;
  }

  @Override
  public void endContig() {
    countWaiting();
  }
}
