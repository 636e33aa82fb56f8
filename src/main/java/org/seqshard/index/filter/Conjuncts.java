package org.seqshard.index.filter;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;

/** The conditions that every row passing a filter meets. */
public final class Conjuncts {
  private Conjuncts() {}

  public static Stream<Filter> of(Filter filter) {
    return filter.hasAll()
        ? filter.getAll().getFiltersList().stream().flatMap(Conjuncts::of)
        : Stream.of(filter);
  }

  /** The values that the filter allows in a text field, if it lists them. */
  public static Optional<List<String>> allowed(Filter filter, Field field) {
    return of(filter)
        .filter(part -> part.hasTextIn() && part.getTextIn().getField() == field)
        .<List<String>>map(part -> part.getTextIn().getValuesList())
        .findFirst();
  }
}
