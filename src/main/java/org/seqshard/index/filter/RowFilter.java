package org.seqshard.index.filter;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.engine.Dataset;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;

/** A compiled {@link Filter}, for one thread. It allocates nothing for a row. */
public interface RowFilter {
  RowFilter EVERY_ROW = _ -> true;

  boolean test(Row row);

  /** Compiles the filter, leaving its track tests to the caller, who knows where regions are. */
  static RowFilter compile(Filter filter, Function<Filter.TrackTest, RowFilter> trackTests) {
    return switch (filter.getConditionCase()) {
      case CONDITION_NOT_SET -> EVERY_ROW;
      case ALL -> until(false, filter.getAll().getFiltersList(), trackTests);
      case ANY -> until(true, filter.getAny().getFiltersList(), trackTests);
      case NOT -> {
        RowFilter inner = compile(filter.getNot(), trackTests);
        yield row -> !inner.test(row);
      }
      case TRACK_TEST -> trackTests.apply(filter.getTrackTest());
      case TEXT_IN -> textIn(filter.getTextIn());
      case BETWEEN -> between(filter.getBetween());
      case SAMPLE_IN -> {
        BitSet samples = Dataset.toIds(filter.getSampleIn());
        yield row -> samples.get(row.sample);
      }
    };
  }

  /** Gives the decisive answer if any part does. Plain comparisons go first, as the cheapest. */
  private static RowFilter until(
      boolean decisive, List<Filter> filters, Function<Filter.TrackTest, RowFilter> trackTests) {
    RowFilter[] parts =
        filters.stream()
            .sorted(Comparator.comparing(part -> !part.hasBetween() && !part.hasTextIn()))
            .map(part -> compile(part, trackTests))
            .toArray(RowFilter[]::new);
    if (parts.length == 1) {
      return parts[0];
    }
    return row -> {
      for (RowFilter part : parts) {
        if (part.test(row) == decisive) {
          return decisive;
        }
      }
      return !decisive;
    };
  }

  private static RowFilter between(Filter.Between between) {
    Field field = between.getField();
    long min = between.getMin();
    long max = between.getMax();
    return row -> {
      long value = row.number(field);
      return min <= value && value <= max;
    };
  }

  private static RowFilter textIn(Filter.TextIn textIn) {
    Field field = textIn.getField();
    Set<String> values = Set.copyOf(textIn.getValuesList());
    return new RowFilter() {
      private @Nullable Object last;
      private boolean lastResult;

      @Override
      @SuppressWarnings("ReferenceEquality") // Neighbouring rows mostly share the very same String.
      public boolean test(Row row) {
        Object text = row.value(field);
        if (text != last) {
          last = text;
          lastResult = text instanceof String string && values.contains(string);
        }
        return lastResult;
      }
    };
  }
}
