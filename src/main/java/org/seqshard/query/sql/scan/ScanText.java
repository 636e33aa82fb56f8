package org.seqshard.query.sql.scan;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.seqshard.common.engine.Dataset;
import org.seqshard.wire.Filter;
import org.seqshard.wire.Fit;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.Scan;
import org.seqshard.wire.Source;

/** What a scan asks for, in words, for EXPLAIN. */
public final class ScanText {
  private static final int LISTED_VALUES = 3;

  private ScanText() {}

  public static List<String> lines(Scan scan, Dataset dataset) {
    List<String> lines = new ArrayList<>();
    lines.add(source(scan.getLeft()));
    for (Filter.TrackTest nearest : scan.getJoin().getNearestList()) {
      lines.add("  with the nearest " + nearest.getTrack() + strands(nearest.getFit()));
    }
    if (scan.hasJoin() && scan.getJoin().getNearestCount() == 0) {
      lines.add("  " + fit(scan.getJoin().getFit()) + " " + source(scan.getJoin().getRight()));
    }
    lines.add(
        "  in %,d of %,d samples"
            .formatted(Dataset.toIds(scan.getSamples()).cardinality(), dataset.samples().size()));
    return lines;
  }

  private static String source(Source source) {
    String rows =
        source.hasMatches()
            ? matches(source.getMatches())
            : "regions of " + some(source.getRegions().getTracksList());
    return source.hasFilter() ? rows + " where " + filter(source.getFilter()) : rows;
  }

  private static String matches(MatchSource source) {
    return "matches of %s with up to %d mismatches"
            .formatted(some(source.getMotifsList()), source.getMaxMismatches())
        + (source.getPam5().isEmpty() ? "" : " after " + source.getPam5())
        + (source.getPam3().isEmpty() ? "" : " before " + source.getPam3());
  }

  private static String filter(Filter filter) {
    return switch (filter.getConditionCase()) {
      case ALL -> joined(filter.getAll(), " and ", "true");
      case ANY -> joined(filter.getAny(), " or ", "false");
      case NOT -> "not " + filter(filter.getNot());
      case TRACK_TEST ->
          fit(filter.getTrackTest().getFit()) + " some " + filter.getTrackTest().getTrack();
      case TEXT_IN ->
          word(filter.getTextIn().getField()) + " in " + some(filter.getTextIn().getValuesList());
      case BETWEEN -> between(filter.getBetween());
      case SAMPLE_IN ->
          "in %,d samples".formatted(Dataset.toIds(filter.getSampleIn()).cardinality());
      case CONDITION_NOT_SET -> "true";
    };
  }

  private static String between(Filter.Between range) {
    return word(range.getField())
        + (range.getMax() == Long.MAX_VALUE ? " >= " + range.getMin() : " <= " + range.getMax());
  }

  private static String joined(Filter.List list, String word, String ifEmpty) {
    return list.getFiltersCount() == 0
        ? ifEmpty
        : list.getFiltersList().stream()
            .map(ScanText::filter)
            .collect(Collectors.joining(word, "(", ")"));
  }

  private static String fit(Fit fit) {
    return (fit.getRelation() == Fit.Relation.NEAR
            ? "within " + fit.getDistance() + " of"
            : word(fit.getRelation()))
        + strands(fit);
  }

  private static String strands(Fit fit) {
    return fit.getStrands() == Fit.Strands.ANY ? "" : " (" + word(fit.getStrands()) + " strand)";
  }

  private static String some(List<String> values) {
    List<String> shown =
        values.stream()
            .limit(LISTED_VALUES)
            .map(value -> Ascii.truncate(value, 40, "..."))
            .toList();
    return values.size() > LISTED_VALUES
        ? "%s and %,d more".formatted(shown, values.size() - LISTED_VALUES)
        : shown.toString();
  }

  private static String word(Enum<?> value) {
    return Ascii.toLowerCase(value.name());
  }
}
