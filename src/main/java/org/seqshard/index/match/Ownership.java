package org.seqshard.index.match;

import org.seqshard.index.dna.Bases;
import org.seqshard.index.dna.Pattern;
import org.seqshard.index.text.LaneBitmap;
import org.seqshard.index.text.Lanes;

/**
 * Decides which bins report a match that lies at their edges. Neighbouring bins share their flanks,
 * so both find it, and only the one that holds its leftmost base reports it. Not thread-safe.
 */
final class Ownership {
  private final long[] samples;
  private final LaneBitmap atEdge = new LaneBitmap();
  private final LaneBitmap some = new LaneBitmap();
  private final LaneBitmap owners = new LaneBitmap();

  /** The scan's samples are a bitmap of ids. */
  Ownership(long[] samples) {
    this.samples = samples;
  }

  /** Whether a bin owns the match at a position, and has real bases for all of it. */
  static boolean reports(Lanes lanes, int lane, int position, Pattern pattern) {
    int motifStart = position + pattern.motifOffset();
    return lanes.owns(lane, lanes.chromStart(lane, motifStart, pattern.motifLength()))
        && lanes.hasBases(lane, position, position + pattern.sets().length);
  }

  /** Of lanes that have a short hit in their core, clears the selected that do not report it. */
  void keepReporting(DictionaryHit hit, BlockVisit visit, LaneBitmap lanes) {
    int offset = hit.anchor();
    if (!visit.core(offset).flagged()) {
      return;
    }
    some.set(lanes);
    some.and(visit.edges(offset).lanes());
    if (!visit.among(some, samples, atEdge)) {
      return;
    }
    Pattern pattern = hit.matcher.pattern();
    some.set(atEdge);
    some.and(visit.roughEdges(offset).lanes());
    atEdge.andNot(some);
    for (int lane = some.next(0); lane >= 0; lane = some.next(lane + 1)) {
      int position = hit.position(visit.block.positions(), lane);
      if (!reports(visit.block.lanes(), lane, position, pattern)) {
        lanes.flip(lane);
      }
    }
    int motif = offset + pattern.motifOffset();
    keepOwners(visit, offset, false, motif, lanes);
    keepOwners(visit, offset, true, motif + pattern.motifLength() - 1, lanes);
  }

  /**
   * Decides for all bins at a smooth edge that face one way. One that is in its core a window on is
   * at its start, and owns a base that lies past the edge. Any other is at its end, and owns a base
   * that lies within it.
   */
  private void keepOwners(
      BlockVisit visit, int offset, boolean flipped, int leftmostBase, LaneBitmap lanes) {
    if (!atEdge.isEmpty() && visit.facing(atEdge, flipped, some)) {
      owners.set(visit.core(offset + Bases.WINDOW - 1).lanes());
      owners.xor(visit.edges(leftmostBase).lanes());
      some.andNot(owners);
      lanes.andNot(some);
    }
  }
}
