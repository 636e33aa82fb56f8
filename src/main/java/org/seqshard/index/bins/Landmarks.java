package org.seqshard.index.bins;

import static org.seqshard.index.bins.PackedGenome.STEP_BASES;
import static org.seqshard.index.dna.Bases.WINDOW;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntByteHashMap;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.procedures.LongLongProcedure;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.seqshard.index.bins.PackedGenome.Contig;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Palindromes;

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

  /** Counted together, so that their cache misses overlap. */
  private static final int COUNTED_AT_ONCE = 1 << 12;

  /** After so many bases the lowest hash so far rules out nearly all others. */
  private static final int FIRST_LOOK_BASES = 1 << 13;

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

  /** Only 32-mers with a palindrome of this many pairs in the middle are hashed. */
  private final int pairs;

  /** Of the 32-mers that are hashed, one in this many is under the threshold. */
  private final int rarity;

  private final long[] looked = new long[Bases.words(FIRST_LOOK_BASES + WINDOW)];
  private final long[] foundStarts = new long[STEP_BASES / WINDOW];
  private final int[] foundWords = new int[STEP_BASES / WINDOW];

  /** Twice the position, plus one if flipped. */
  private final LongArrayList places = new LongArrayList();

  /** Stretched so that the threshold is 2^31. */
  private final IntArrayList hashes = new IntArrayList();

  /** While they are being found: the contig of the last, and how many have been counted. */
  private int lastContig;

  private int counted;

  /** Shows each step of its pass to another reader, since decoding the bases is half the work. */
  Landmarks(PackedGenome genome, int radius, PackedGenome.Steps alongside) {
    this.genome = genome;
    this.radius = radius;
    int log4 = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(radius)) / 2;
    this.pairs = Math.clamp(log4 - 3L, 0, Palindromes.MOST_PAIRS);
    this.rarity = Math.max(1, (radius >> (2 * pairs)) / PER_RADIUS);
    long threshold = Long.MAX_VALUE / rarity;
    var copies = new IntByteHashMap((int) ((genome.length() >> (2 * pairs)) / rarity));
    genome.forEachStep(
        (at, count, words) -> {
          alongside.take(at, count, words);
          scan(words, at, count, pairs, threshold, this::note);
          if (places.size() - counted >= COUNTED_AT_ONCE) {
            count(copies);
          }
        });
    count(copies);
    dropRepeats(copies);
  }

  /** Leaves out a 32-mer that runs past its contig's end. */
  private void note(long place, long hash) {
    long position = place >>> 1;
    if (position >= genome.length()) {
      return;
    }
    while (genome.contigs().get(lastContig).end() <= position) {
      lastContig++;
    }
    if (position + WINDOW <= genome.contigs().get(lastContig).end()) {
      places.add(place);
      hashes.add((int) ((hash * rarity) >>> Integer.SIZE));
    }
  }

  /** Counts the new ones, and drops those of which there are too many already. */
  private void count(IntByteHashMap copies) {
    keepFrom(counted, hash -> copies.get(hash) <= MOST_COPIES && copies.addTo(hash, (byte) 1) > 0);
    counted = places.size();
  }

  /** A diploid assembly has most 32-mers twice, so "repeat" is measured against the median. */
  private void dropRepeats(IntByteHashMap copies) {
    byte[] counts = copies.values().toArray();
    Arrays.sort(counts);
    int allowed = counts.length == 0 ? 0 : Math.min(MOST_COPIES, 2 * counts[counts.length / 2]);
    keepFrom(0, hash -> copies.get(hash) <= allowed);
  }

  private void keepFrom(int first, IntPredicate wanted) {
    int kept = first;
    for (int i = first; i < hashes.size(); i++) {
      if (wanted.test(hashes.get(i))) {
        places.set(kept, places.get(i));
        hashes.set(kept++, hashes.get(i));
      }
    }
    places.resize(kept);
    hashes.resize(kept);
  }

  int count() {
    return places.size();
  }

  Landmark get(int i) {
    return at(places.get(i), hashes.get(i));
  }

  private long position(int i) {
    return places.get(i) >>> 1;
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
    int found = Arrays.binarySearch(places.buffer, 0, places.size(), 2 * position);
    return found < 0 ? -found - 1 : found;
  }

  /** Equal hashes both win, since any tie-break would depend on the strand. */
  private boolean winsUpTo(int i, int limit, int step) {
    for (int j = i + step; j != limit; j += step) {
      if (Math.abs(position(j) - position(i)) > radius) {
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
    long position = position(i);
    long unseen =
        Math.max(0, radius - (position - contig.start()))
            + Math.max(0, radius - (contig.end() - WINDOW - position));
    return (unseen >> (2 * pairs)) * (hashes.get(i) / (double) Integer.MAX_VALUE / rarity)
        < Math.log(2);
  }

  /** The 32-mer of a stretch with the lowest hash, repeat or not. */
  Landmark lowestWithin(long from, long to) {
    long[] lowest = {2 * from, Long.MAX_VALUE};
    for (long at = from; at <= to - WINDOW; at += FIRST_LOOK_BASES) {
      int starts = (int) Math.min(FIRST_LOOK_BASES, to - WINDOW + 1 - at);
      genome.bases().read(at, starts + WINDOW - 1, looked);
      scan(
          looked,
          at,
          starts,
          0,
          lowest[1],
          (place, hash) -> {
            if (hash < lowest[1]) {
              lowest[0] = place;
              lowest[1] = hash;
            }
          });
    }
    return at(lowest[0], to - from < WINDOW ? 0 : lowest[1]);
  }

  private static Landmark at(long place, long hash) {
    return new Landmark(place >>> 1, hash, (place & 1) == 1);
  }

  /** Visits the places of the 32-mers that have so many pairs, and a hash under the threshold. */
  private void scan(
      long[] words, long start, int starts, int pairs, long threshold, LongLongProcedure visitor) {
    int count = Math.ceilDiv(starts, WINDOW);
    // A loop of its own, which the compiler vectorises.
    for (int word = 0; word < count; word++) {
      foundStarts[word] = Palindromes.starts(words[word], words[word + 1], pairs);
    }
    // Few words have such a 32-mer. Listing them first spares a branch that no processor predicts.
    int listed = 0;
    for (int word = 0; word < count; word++) {
      long found = foundStarts[word];
      foundWords[listed] = word;
      listed += (int) ((found | -found) >>> 63);
    }
    for (int i = 0; i < listed; i++) {
      int word = foundWords[i];
      for (long found = foundStarts[word]; found != 0; found ^= Long.highestOneBit(found)) {
        int skipped = Long.numberOfLeadingZeros(found) / 2;
        long forward = Bases.join(words[word], words[word + 1], skipped);
        long reverse = Bases.reverseComplement(forward);
        long hash = hash(forward, reverse);
        if (hash < threshold && word * WINDOW + skipped < starts) {
          int flipped = (reverse & MIDDLE) < (forward & MIDDLE) ? 1 : 0;
          visitor.apply(2 * (start + (long) word * WINDOW + skipped) + flipped, hash);
        }
      }
    }
  }

  /** A product is the same on both strands, which spares choosing the canonical one. */
  private static long hash(long forward, long reverse) {
    return (((forward & MIDDLE) + SALT) * ((reverse & MIDDLE) + SALT)) >>> 1;
  }
}
