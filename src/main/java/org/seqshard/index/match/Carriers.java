package org.seqshard.index.match;

import org.seqshard.index.dna.Pattern;
import org.seqshard.index.text.Lanes;
import org.seqshard.index.text.Positions;

/** Some lanes of one block that have a hit on one strand, and where. A scan reuses one instance. */
final class Carriers {
  /** How many words of a bitmap of lanes are taken at once. */
  static final int WORDS = 16;

  final int[] lanes = new int[WORDS * Long.SIZE];
  final int[] samples = new int[lanes.length];

  /** Where the motif starts, on the forward strand of the sample's contig. */
  final long[] starts = new long[lanes.length];

  int size;

  /** Whether a bin owns the match at a position, and has real bases for all of it. */
  static boolean reports(Lanes lanes, int lane, int position, Pattern pattern) {
    return lanes.owns(lane, start(lanes, lane, lanes.flipped(lane), position, pattern))
        && lanes.hasBases(lane, position, position + pattern.sets().length);
  }

  private static long start(Lanes lanes, int lane, boolean flipped, int position, Pattern pattern) {
    return lanes.chromStart(lane, flipped, position + pattern.motifOffset(), pattern.motifLength());
  }

  /** Clears the lanes that do not report a hit, of some that have it. */
  static void keepReporting(DictionaryHit hit, BlockVisit visit, long[] bitmap) {
    Lanes bins = visit.block.lanes();
    Positions positions = visit.block.positions();
    for (int word = 0; word < visit.words; word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        int lane = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        if (!reports(bins, lane, hit.position(positions, lane), hit.matcher.pattern())) {
          bitmap[word] ^= 1L << lane;
        }
      }
    }
  }

  /** Takes lanes that report a hit and face the same way, from a word of their bitmap on. */
  void locate(DictionaryHit hit, BlockVisit visit, long[] bitmap, int firstWord, boolean flipped) {
    Lanes bins = visit.block.lanes();
    Positions positions = visit.block.positions();
    Pattern pattern = hit.matcher.pattern();
    size = 0;
    for (int word = firstWord; word < Math.min(visit.words, firstWord + WORDS); word++) {
      for (long bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        int lane = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        lanes[size] = lane;
        samples[size] = visit.block.sample(lane);
        starts[size++] = start(bins, lane, flipped, hit.position(positions, lane), pattern);
      }
    }
  }

  /** Takes one lane that {@link #reports} a match. */
  void locate(DictionaryHit hit, BlockVisit visit, int lane, int position) {
    Lanes bins = visit.block.lanes();
    lanes[0] = lane;
    samples[0] = visit.block.sample(lane);
    starts[0] = start(bins, lane, bins.flipped(lane), position, hit.matcher.pattern());
    size = 1;
  }

  /** While filtering from a size of 0: keeps the carrier that was at an index. */
  void keep(int index) {
    lanes[size] = lanes[index];
    samples[size] = samples[index];
    starts[size++] = starts[index];
  }
}
