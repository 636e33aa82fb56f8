package org.seqshard.query.sql.run;

import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that keeping a value takes, erring high. */
final class ValueSizes {
  private static final int REFERENCE_BYTES = 4;
  private static final long OBJECT_BYTES = 48;
  private static final int NAME_CHARS = 256;

  /** Sample and chrom names are shared by many rows, and are charged only when not seen lately. */
  private final @Nullable String[] seen = new String[1024];

  /** The longest text that is charged only once, however many rows share it. */
  private final int sharedChars;

  ValueSizes() {
    this(Integer.MAX_VALUE);
  }

  private ValueSizes(int sharedChars) {
    this.sharedChars = sharedChars;
  }

  /** The row that paid for a long text may leave before the others that share it. */
  static ValueSizes ofRowsThatLeave() {
    return new ValueSizes(NAME_CHARS);
  }

  long ofRow(@Nullable Object row, int columns) {
    long bytes = 0;
    for (int column = 0; column < columns; column++) {
      bytes += of(Rows.cell(row, column, columns));
    }
    return bytes;
  }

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
    seen[place] = text.length() <= sharedChars ? text : null;
    return ofOwn(text);
  }

  /** Of a text that nothing else keeps. */
  static long ofOwn(String text) {
    return OBJECT_BYTES + text.length();
  }
}
