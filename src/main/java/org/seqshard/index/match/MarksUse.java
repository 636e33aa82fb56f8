package org.seqshard.index.match;

import java.util.ArrayList;
import java.util.List;
import org.seqshard.index.dna.Bases;
import org.seqshard.index.filter.Conjuncts;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Join;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.Scan;

/** What marks can do for a scan of matches. */
public final class MarksUse {
  private MarksUse() {}

  /** The tracks that every row must touch. Text that their marks rule out is not read. */
  public static List<String> requiredTracks(Scan scan) {
    if (!fitsWindow(scan.getLeft().getMatches())) {
      return List.of();
    }
    List<String> tracks = new ArrayList<>();
    Conjuncts.of(scan.getLeft().getFilter())
        .filter(part -> part.hasTrackTest() && needsTouch(part.getTrackTest().getFit()))
        .forEach(part -> tracks.add(part.getTrackTest().getTrack()));
    // A join for nearest regions is at any distance.
    Join join = scan.getJoin();
    if (join.getRight().getRegions().getTracksCount() == 1 && needsTouch(join.getFit())) {
      tracks.add(join.getRight().getRegions().getTracks(0));
    }
    return tracks;
  }

  /** Marks say nothing of longer matches. */
  static boolean fitsWindow(MatchSource source) {
    int room = Bases.WINDOW - source.getPam3().length() - source.getPam5().length();
    for (String motif : source.getMotifsList()) {
      if (motif.length() > room) {
        return false;
      }
    }
    return true;
  }

  static boolean needsTouch(Fit fit) {
    return fit.getRelation() != Fit.Relation.NEAR || fit.getDistance() <= 0;
  }
}
