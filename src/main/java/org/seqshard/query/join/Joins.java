package org.seqshard.query.join;

import java.util.Optional;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.wire.Fit;
import org.seqshard.wire.Join;
import org.seqshard.wire.Measure;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** Decides which joins a bin can do with the regions in its halo. */
final class Joins {
  private Joins() {}

  /** The scan as the shards take it, if they can answer it. */
  static Optional<Scan> forShards(Scan scan, int halo) {
    if (!scan.hasJoin() || scan.getJoin().getNearestCount() > 0) {
      return Optional.of(scan);
    }
    boolean mirror =
        scan.getJoin().getRight().hasMatches()
            && !scan.getMeasuresList().contains(Measure.SUM_LEFT_LENGTH);
    Scan turned = mirror ? mirrored(scan) : scan;
    Join join = turned.getJoin();
    return join.getRight().hasRegions() && haloNeeded(turned.getLeft(), join.getFit()) <= halo
        ? Optional.of(turned)
        : Optional.empty();
  }

  /** A pair of regions meets in the bin of its later start, but a hit stays in its own bin. */
  private static long haloNeeded(Source left, Fit fit) {
    if (left.hasRegions() || fit.getRelation() == Fit.Relation.INSIDE) {
      return FitWindow.distance(fit);
    }
    return FitWindow.distance(fit) + longestMotif(left);
  }

  private static int longestMotif(Source source) {
    return source.getMatches().getMotifsList().stream().mapToInt(String::length).max().orElse(0);
  }

  private static Scan mirrored(Scan scan) {
    Scan.Builder mirror = scan.toBuilder().setLeft(scan.getJoin().getRight());
    mirror
        .getJoinBuilder()
        .setRight(scan.getLeft())
        .setFit(FitWindow.mirrored(scan.getJoin().getFit()));
    mirror.getOutputsBuilderList().forEach(output -> output.setRight(!output.getRight()));
    return mirror.build();
  }
}
