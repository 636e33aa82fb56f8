package org.seqshard.query.gateway;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.seqshard.wire.Scan;

/** What EXPLAIN says of a scan: the choice, the estimates and the ranges. Calls no node. */
final class Explanation {
  private static final int LISTED_RANGES = 24;

  private Explanation() {}

  static String of(Scan scan, ScanRunner runner) {
    String binRanges = ranges("bin", runner.routes(scan));
    if (scan.getLeft().hasRegions()) {
      return "read the interval index in " + binRanges;
    }
    List<List<String>> requests = MatchRows.requests(scan);
    if (requests.isEmpty()) {
      return "no motifs";
    }
    String choices =
        runner.plan(MatchRows.withMotifs(scan, requests.getFirst())).byChoice().stream()
            .map(motifs -> choice(runner.plan(MatchRows.withMotifs(scan, motifs)), binRanges))
            .collect(Collectors.joining("\n"));
    return requests.size() == 1
        ? choices
        : "%d requests, of which the first:\n%s".formatted(requests.size(), choices);
  }

  private static String choice(SearchPlan plan, String binRanges) {
    String costs =
        "estimated CPU: seek %s, scan %s".formatted(time(plan.seekNanos()), time(plan.scanNanos()));
    String inBins = plan.seeksLocally() ? "a local seek" : "a scan";
    if (!plan.asksSuffixRanges()) {
      return plan.seeksLocally()
          ? "local seek (%s)\nthe local suffixes of %s".formatted(costs, binRanges)
          : "scan (%s)\nthe dictionaries of %s".formatted(costs, binRanges);
    }
    return "seek (%s)\nlook-ups in %s%s\nthen the bin ranges that hold candidates, or %s if over %d"
        .formatted(
            costs,
            ranges("suffix", plan.seek(_ -> {}).needs().stream().map(NeededRange::route).toList()),
            plan.track().isEmpty() ? "" : " of the track " + plan.track(),
            inBins,
            plan.maxCandidates());
  }

  private static String time(double nanos) {
    return Double.isFinite(nanos)
        ? String.format(Locale.ROOT, "%.3f ms", nanos / 1e6)
        : "impossible";
  }

  private static String ranges(String kind, List<Route> routes) {
    String ids =
        routes.stream()
            .limit(LISTED_RANGES)
            .map(route -> Integer.toString(route.range().getId()))
            .collect(Collectors.joining(", "));
    return "%d %s ranges [%s%s]"
        .formatted(routes.size(), kind, ids, routes.size() > LISTED_RANGES ? ", ..." : "");
  }
}
