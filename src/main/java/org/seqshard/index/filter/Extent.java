package org.seqshard.index.filter;

import static org.seqshard.index.filter.FitWindow.FAR;

import java.util.stream.Stream;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;

/** The limits, all inclusive, that a filter sets on where rows start and end. */
public record Extent(long minStart, long maxStart, long minEnd, long maxEnd) {

  public static Extent of(Filter filter) {
    return new Extent(
        min(filter, Field.CHROM_START),
        max(filter, Field.CHROM_START),
        min(filter, Field.CHROM_END),
        max(filter, Field.CHROM_END));
  }

  /** The tighter limits that hold for rows of at most this length. */
  public Extent forLengthsUpTo(long longest) {
    return new Extent(
        Math.max(minStart, minEnd - longest),
        Math.min(maxStart, maxEnd),
        Math.max(minEnd, minStart),
        Math.min(maxEnd, maxStart + longest));
  }

  private static long min(Filter filter, Field field) {
    return Math.clamp(
        ranges(filter, field).mapToLong(Filter.Between::getMin).max().orElse(0), 0, FAR);
  }

  private static long max(Filter filter, Field field) {
    return Math.clamp(
        ranges(filter, field).mapToLong(Filter.Between::getMax).min().orElse(FAR), 0, FAR);
  }

  private static Stream<Filter.Between> ranges(Filter filter, Field field) {
    return Conjuncts.of(filter)
        .filter(Filter::hasBetween)
        .map(Filter::getBetween)
        .filter(between -> between.getField() == field);
  }
}
