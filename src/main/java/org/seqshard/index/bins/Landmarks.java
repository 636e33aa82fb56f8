package org.seqshard.index.bins;

import static org.seqshard.index.dna.Bases.WINDOW;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntByteHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.seqshard.index.bins.PackedGenome.Contig;
import org.seqshard.index.dna.Bases;

/**
 * The places by which a genome's text is recognised in its relatives: the 32-mers whose hash is
 * under a threshold, repeats left out, numbered in order of position. Those with the lowest hash
 * within a radius are <i>anchors</i>. They take about 15 MB of heap a gigabase at the default
 * radius.
 */
final class Landmarks {
  /** On average. More would place a rearrangement's ends more exactly, and take more heap. */
  private static final int PER_RADIUS = 8;

  /** A 32-mer with more copies is a repeat at any ploidy. */
  private static final int MOST_COPIES = 16;

  /**
   * Only 32-mers with a palindrome of up to this many pairs in the middle are hashed: one in 256.
   * That test is the same on both strands, and runs on 32 positions at once.
   */
  private static final int MOST_PAIRS = 4;

  /**
   * Only the middle 20 bases of a 32-mer count. The odds that a variant breaks a landmark grow with
   * its length.
   */
  private static final long MIDDLE = (-1L >>> 24) << 12;

  private static final long SALT = 0x9E37_79B9_7F4A_7C15L;

  /** The position of a 32-mer in the whole genome, its hash, and whether it lies on its reverse. */
  record Landmark(long position, long hash, boolean flipped) {
    long centre() {
      return position + WINDOW / 2;
    }
  }

  private final PackedGenome genome;
  private final int radius;
  private final int pairs;

  /** Of the 32-mers that are hashed, one in this many is under the threshold. */
  private final int rarity;

  private final LongArrayList positions = new LongArrayList();

  /** Stretched so that the threshold is 2^31. */
  private final IntArrayList hashes = new IntArrayList();

  Landmarks(PackedGenome genome, int radius) {
    this.genome = genome;
    this.radius = radius;
    var copies = new IntByteHashMap();
    int log4 = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(radius)) / 2;
    this.pairs = Math.clamp(log4 - 3L, 0, MOST_PAIRS);
    this.rarity = Math.max(1, (radius >> (2 * pairs)) / PER_RADIUS);
    long threshold = Long.MAX_VALUE / rarity;
    for (Contig contig : genome.contigs()) {
      scan(
          contig.start(),
          contig.end(),
          pairs,
          (position, hash) -> {
            int stretched = (int) ((hash * rarity) >>> Integer.SIZE);
            if (hash < threshold && copies.get(stretched) <= MOST_COPIES) {
              copies.addTo(stretched, (byte) 1);
              positions.add(position);
              hashes.add(stretched);
            }
          });
    }
    dropRepeats(copies);
  }

  /** A diploid assembly has most 32-mers twice, so "repeat" is measured against the median. */
  private void dropRepeats(IntByteHashMap copies) {
    byte[] counts = copies.values().toArray();
    Arrays.sort(counts);
    int allowed = counts.length == 0 ? 0 : Math.min(MOST_COPIES, 2 * counts[counts.length / 2]);
    int kept = 0;
    for (int i = 0; i < hashes.size(); i++) {
      if (copies.get(hashes.get(i)) <= allowed) {
        positions.set(kept, positions.get(i));
        hashes.set(kept++, hashes.get(i));
      }
    }
    positions.resize(kept);
    hashes.resize(kept);
  }

  int count() {
    return positions.size();
  }

  Landmark get(int i) {
    return at(positions.get(i), hashes.get(i));
  }

  /** The numbers of a contig's anchors, ascending. */
  int[] anchors(Contig contig) {
    int from = firstFrom(contig.start());
    int to = firstFrom(contig.end());
    return IntStream.range(from, to)
        .filter(i -> winsUpTo(i, from - 1, -1) && winsUpTo(i, to, 1) && likelyWinsBeyond(contig, i))
        .toArray();
  }

  int firstFrom(long position) {
    int found = Arrays.binarySearch(positions.buffer, 0, positions.size(), position);
    return found < 0 ? -found - 1 : found;
  }

  /** Equal hashes both win, since any tie-break would depend on the strand. */
  private boolean winsUpTo(int i, int limit, int step) {
    for (int j = i + step; j != limit; j += step) {
      if (Math.abs(positions.get(j) - positions.get(i)) > radius) {
        return true;
      }
      if (hashes.get(j) < hashes.get(i)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Near a contig's end, part of the radius is unseen. A 32-mer is an anchor there only at better
   * than even odds that it would be one in a relative's longer contig.
   */
  private boolean likelyWinsBeyond(Contig contig, int i) {
    long position = positions.get(i);
    long unseen =
        Math.max(0, radius - (position - contig.start()))
            + Math.max(0, radius - (contig.end() - WINDOW - position));
    return (unseen >> (2 * pairs)) * (hashes.get(i) / (double) Integer.MAX_VALUE / rarity)
        < Math.log(2);
  }

  /** The 32-mer of a stretch with the lowest hash, repeat or not. */
  Landmark lowestWithin(long from, long to) {
    long[] lowest = {from, Long.MAX_VALUE};
    scan(
        from,
        to,
        0,
        (position, hash) -> {
          if (hash < lowest[1]) {
            lowest[0] = position;
            lowest[1] = hash;
          }
        });
    return to - from < WINDOW ? new Landmark(from, 0, false) : at(lowest[0], lowest[1]);
  }

  private Landmark at(long position, long hash) {
    long forward = genome.window(position);
    boolean flipped = (Bases.reverseComplement(forward) & MIDDLE) < (forward & MIDDLE);
    return new Landmark(position, hash, flipped);
  }

  /** Visits the 32-mers whose middle has this many complementary pairs, with their hashes. */
  private void scan(long from, long to, int pairs, LongLongProcedure visitor) {
    for (long start = from - from % WINDOW; start <= to - WINDOW; start += WINDOW) {
      long first = genome.word(start / WINDOW);
      long second = genome.word(start / WINDOW + 1);
      for (long found = palindromes(first, second, pairs); found != 0; ) {
        int skipped = Long.numberOfLeadingZeros(found) / 2;
        found ^= Long.highestOneBit(found);
        long position = start + skipped;
        if (position >= from && position <= to - WINDOW) {
          long forward = Bases.join(first, second, skipped);
          visitor.apply(position, hash(forward, Bases.reverseComplement(forward)));
        }
      }
    }
  }

  /** The low bit of each base of the first word at which such a 32-mer starts. */
  private static long palindromes(long first, long second, int pairs) {
    long complementary = -1;
    // A constant number of turns lets the compiler unroll the loop and fix its shifts.
    for (int pair = 0; pair < MOST_PAIRS; pair++) {
      long differing =
          Bases.join(first, second, WINDOW / 2 - 1 - pair)
              ^ Bases.join(first, second, WINDOW / 2 + pair);
      complementary &= pair < pairs ? differing : -1;
    }
    return complementary & complementary >>> 1 & Bases.LOW_BITS;
  }

  /** A product is the same on both strands, which spares choosing the canonical one. */
  private static long hash(long forward, long reverse) {
    return (((forward & MIDDLE) + SALT) * ((reverse & MIDDLE) + SALT)) >>> 1;
  }
}
