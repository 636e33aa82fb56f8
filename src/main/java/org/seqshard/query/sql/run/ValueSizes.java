package org.seqshard.query.sql.run;

import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that keeping a value takes, erring high. */
final class ValueSizes {
  private static final int REFERENCE_BYTES = 4;
  private static final long OBJECT_BYTES = 48;

  /** Sample and chrom names are shared by many rows, and are charged only when not seen lately. */
  private final @Nullable String[] seen = new String[1024];

  long of(@Nullable Object value) {
    return REFERENCE_BYTES
        + switch (value) {
          case null -> 0;
          case Boolean _ -> 0;
          case Number _ -> 24;
          case String text -> ofText(text);
          case Collection<?> values -> OBJECT_BYTES + values.stream().mapToLong(this::of).sum();
          case Map<?, ?> map -> of(map.keySet()) + of(map.values()) + OBJECT_BYTES * map.size();
          default -> OBJECT_BYTES;
        };
  }

  @SuppressWarnings("ReferenceEquality") // An equal copy takes heap of its own.
  private long ofText(String text) {
    int place = text.hashCode() & (seen.length - 1);
    if (seen[place] == text) {
      return 0;
    }
    seen[place] = text;
    return OBJECT_BYTES + text.length();
  }
}
