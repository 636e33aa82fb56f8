package org.seqshard.index.match;

import org.seqshard.index.dna.Pattern;
import org.seqshard.index.text.Block;
import org.seqshard.index.text.Lanes;
import org.seqshard.index.text.Positions;
import org.seqshard.index.text.SpanTable;

/** The lanes of one block that have a hit on one strand, and where. A scan reuses one instance. */
final class Carriers {
  final int[] lanes = new int[Block.MAX_LANES];
  final int[] samples = new int[Block.MAX_LANES];

  /** Where the motif starts, on the forward strand of the sample's contig. */
  final long[] starts = new long[Block.MAX_LANES];

  int size;

  /** Whether a bin owns the match at a position, and has real bases for all of it. */
  static boolean reports(Lanes lanes, int lane, int position, Pattern pattern) {
    return lanes.owns(lane, start(lanes, lane, lanes.flipped(lane), position, pattern))
        && lanes.hasBases(lane, position, position + pattern.sets().length);
  }

  private static long start(Lanes lanes, int lane, boolean flipped, int position, Pattern pattern) {
    return lanes.chromStart(lane, flipped, position + pattern.motifOffset(), pattern.motifLength());
  }

  /** Takes the lanes that report a hit in an event's segment, of some that face the same way. */
  void locate(DictionaryHit hit, BlockVisit visit, int event, long[] bitmap, boolean flipped) {
    SpanTable table = visit.core;
    Lanes bins = visit.block.lanes();
    Pattern pattern = hit.matcher.pattern();
    long place = table.place(event, hit.offset);
    Positions positions = table.positions();
    int listed = visit.block.roster().list(bitmap, lanes, samples);
    size = listed;
    if (table.nearEdge(event)) {
      size = 0;
      for (int i = 0; i < listed; i++) {
        if (reports(bins, lanes[i], positions.of(place, lanes[i]), pattern)) {
          keep(i);
        }
      }
    }
    for (int i = 0; i < size; i++) {
      starts[i] = start(bins, lanes[i], flipped, positions.of(place, lanes[i]), pattern);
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
