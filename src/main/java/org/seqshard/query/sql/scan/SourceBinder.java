package org.seqshard.query.sql.scan;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.engine.Dataset;
import org.seqshard.query.sql.scan.Condition.All;
import org.seqshard.query.sql.scan.Condition.Any;
import org.seqshard.query.sql.scan.Condition.AtLeast;
import org.seqshard.query.sql.scan.Condition.AtMost;
import org.seqshard.query.sql.scan.Condition.In;
import org.seqshard.query.sql.scan.Condition.Not;
import org.seqshard.query.sql.scan.Condition.Tagged;
import org.seqshard.query.sql.scan.Condition.TrackTest;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;
import org.seqshard.wire.MatchSource;
import org.seqshard.wire.RegionSource;
import org.seqshard.wire.Source;

/** Fills a query's values into one side of a scan, and refuses those that break a limit. */
public final class SourceBinder {
  public static final int MAX_MOTIFS = 100_000;
  private static final int MAX_MISMATCHES = 10;

  private final Bindings bindings;
  private final Bounds bounds;

  SourceBinder(Bindings bindings) {
    this.bindings = bindings;
    this.bounds = new Bounds(bindings);
  }

  /** The error for a condition on mismatches that sets no upper bound on a search. */
  public static SeqshardException unboundedMismatches() {
    return new SeqshardException(
        ErrorCode.BAD_QUERY,
        "A query that tests mismatches must bound them at %d or less, or the search is exact. Put a bound such as mismatches <= 2 beside the motif, in its WHERE or ON."
            .formatted(MAX_MISMATCHES));
  }

  /**
   * Null if the side has no rows. Conditions on the sample alone are left to the scan's sample set.
   */
  @Nullable Source bind(Side side) {
    Condition all = new All(side.conditions());
    Source.Builder source = Source.newBuilder();
    if (side.matches()) {
      MatchSource matches = matches(side, all);
      if (matches.getMotifsCount() == 0) {
        return null;
      }
      source.setMatches(matches);
    } else {
      Set<String> named = bounds.texts(all, Field.TRACK);
      List<String> tracks =
          bindings.dataset().trackNames().stream()
              .filter(track -> named == null || named.contains(track))
              .toList();
      if (tracks.isEmpty()) {
        return null;
      }
      source.setRegions(RegionSource.newBuilder().addAllTracks(tracks));
    }
    List<Condition> rest = side.conditions().stream().filter(c -> !isDecidedElsewhere(c)).toList();
    if (!rest.isEmpty()) {
      source.setFilter(filter(rest.size() == 1 ? rest.getFirst() : new All(rest)));
    }
    return source.build();
  }

  private static boolean isDecidedElsewhere(Condition condition) {
    return condition.everyLeaf(Condition::isAboutSample)
        || condition.everyLeaf(leaf -> leaf.lists(Field.MOTIF))
        || condition.everyLeaf(leaf -> leaf.lists(Field.TRACK))
        || condition.everyLeaf(
            leaf -> leaf instanceof AtMost most && most.field() == Field.MISMATCHES);
  }

  private MatchSource matches(Side side, Condition all) {
    Set<String> motifs = bounds.texts(all, Field.MOTIF);
    if (motifs == null) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY,
          "A query on matches must name its motifs, with motif = '...' or motif IN (...).");
    }
    if (motifs.size() > MAX_MOTIFS) {
      throw new SeqshardException(
          ErrorCode.TOO_LARGE,
          "The query names %,d motifs and may name %,d. Split it."
              .formatted(motifs.size(), MAX_MOTIFS));
    }
    motifs.forEach(MotifLetters::checkMotif);
    long mismatches = side.inexact() ? bounds.max(all, Field.MISMATCHES) : 0;
    if (mismatches > MAX_MISMATCHES) {
      throw unboundedMismatches();
    }
    MatchSource.Builder source = MatchSource.newBuilder();
    setPam(side.pam3(), source::setPam3);
    setPam(side.pam5(), source::setPam5);
    if (mismatches >= 0) {
      source.addAllMotifs(motifs).setMaxMismatches((int) mismatches);
    }
    return source.build();
  }

  private void setPam(@Nullable Operand pam, Consumer<String> setter) {
    if (pam != null) {
      String letters = pam.text(bindings);
      MotifLetters.checkPam(letters);
      setter.accept(letters);
    }
  }

  private Filter filter(Condition condition) {
    Filter.Builder filter = Filter.newBuilder();
    return (switch (condition) {
          case All(var parts) -> filter.setAll(list(parts));
          case Any(var parts) -> filter.setAny(list(parts));
          case Not(var leaf) -> filter.setNot(filter(leaf));
          case Tagged _, Condition.Holds _ ->
              filter.setSampleIn(Dataset.toBytes(bounds.samples(condition)));
          case In _ when condition.lists(Field.SAMPLE) ->
              filter.setSampleIn(Dataset.toBytes(bounds.samples(condition)));
          // A filter cannot ask for the motif, so such a condition is checked again above the scan.
          case In _ when condition.lists(Field.MOTIF) -> filter.setAll(list(List.of()));
          case In(var field, var values, _) ->
              filter.setTextIn(
                  Filter.TextIn.newBuilder().setField(field).addAllValues(values.texts(bindings)));
          case AtMost most ->
              filter.setBetween(between(most.field(), 0, bounds.max(most, most.field())));
          case AtLeast least ->
              filter.setBetween(between(least.field(), bounds.min(least), Long.MAX_VALUE));
          case TrackTest test -> filter.setTrackTest(test.bind(bindings));
        })
        .build();
  }

  private Filter.List list(List<Condition> parts) {
    return Filter.List.newBuilder()
        .addAllFilters(parts.stream().map(this::filter).toList())
        .build();
  }

  private static Filter.Between between(Field field, long min, long max) {
    return Filter.Between.newBuilder().setField(field).setMin(min).setMax(max).build();
  }
}
