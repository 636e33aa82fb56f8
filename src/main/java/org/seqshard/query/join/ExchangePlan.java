package org.seqshard.query.join;

import org.seqshard.common.engine.Dataset;
import org.seqshard.common.engine.Engine;
import org.seqshard.index.filter.Conjuncts;
import org.seqshard.index.filter.FitWindow;
import org.seqshard.wire.Field;
import org.seqshard.wire.Fit;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.SampleRecord;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/**
 * Which side of a join is kept on disk, the one that seems smaller, and which streams past it.
 *
 * @param fit of (streamed, kept)
 */
record ExchangePlan(Side kept, Side streamed, Fit fit, boolean keepsRight) {

  static ExchangePlan of(Scan scan, Dataset dataset) {
    Side left = Side.of(scan, false);
    Side right = Side.of(scan, true);
    Fit fit = scan.getJoin().getFit();
    return rowsPerSample(right.source(), dataset) <= rowsPerSample(left.source(), dataset)
        ? new ExchangePlan(right, left, fit, true)
        : new ExchangePlan(left, right, FitWindow.mirrored(fit), false);
  }

  private static double rowsPerSample(Source source, Dataset dataset) {
    if (source.hasMatches()) {
      double bases =
          dataset.samples().stream().mapToLong(SampleRecord::getBases).average().orElse(0);
      MatchSource matches = source.getMatches();
      return matches.getMotifsList().stream()
          .mapToDouble(motif -> 1 + 2 * bases * chance(motif, matches.getMaxMismatches()))
          .sum();
    }
    double regions =
        source.getRegions().getTracksList().stream()
                .mapToDouble(track -> dataset.track(track).regions())
                .sum()
            / Math.max(1, dataset.samples().size());
    return Conjuncts.allowed(source.getFilter(), Field.NAME)
        .map(names -> (double) names.size())
        .orElse(regions);
  }

  /** Of a match at a random place, roughly: a mismatch is worth about two letters. */
  private static double chance(String motif, int mismatches) {
    return Math.pow(4, -Math.max(0, motif.length() - 2 * mismatches));
  }

  String explain(Engine shards, int halo) {
    String reason =
        kept.source().hasMatches() && streamed.source().hasMatches()
            ? "both sides are matches"
            : "it may reach past the halo of %,d bases".formatted(halo);
    return "join by sample and chrom on the gateway, as %s\nkept on disk:\n%sstreamed:\n%s"
        .formatted(
            reason,
            shards.explain(kept.listing()).indent(2),
            shards.explain(streamed.listing()).indent(2).stripTrailing());
  }
}
