package org.seqshard.query.sql.scan;

import java.util.Locale;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.wire.Field;
import org.seqshard.wire.Measure;

/** A column that a scan gives. {@code right} says that it is of the right row of a join. */
public sealed interface ScanColumn {
  /** A field as the engine gives it. */
  record Plain(Field field, boolean right) implements ScanColumn {}

  /** The row's sample, chrom, start and end as one value. */
  record Locus(boolean right) implements ScanColumn {}

  /** Whether the row passes a test; null if its sample lacks the track. */
  record Flag(Condition.TrackTest test, boolean right) implements ScanColumn {}

  /**
   * Of the nearest region that passes a test; null if none does. Only for a scan without a join.
   *
   * @param type LOCUS for its locus, TEXT for its name, or INTEGER for its distance
   */
  record Nearest(Condition.TrackTest test, ColumnType type) implements ScanColumn {
    @Override
    public boolean right() {
      return false;
    }
  }

  /** A total over the rows that agree in all columns that are not totals. */
  record Total(Measure measure) implements ScanColumn {
    @Override
    public boolean right() {
      return false;
    }
  }

  boolean right();

  /** The same column when its table is the right side of a join. */
  default ScanColumn onRight() {
    return switch (this) {
      case Plain plain -> new Plain(plain.field(), true);
      case Locus _ -> new Locus(true);
      case Flag flag -> new Flag(flag.test(), true);
      case Nearest _, Total _ -> throw new IllegalStateException(name() + " is not joined");
    };
  }

  default boolean is(Field field) {
    return this instanceof Plain plain && plain.field() == field;
  }

  default String name() {
    return switch (this) {
      case Plain plain -> plain.field().name().toLowerCase(Locale.ROOT);
      case Locus _ -> "locus";
      case Nearest nearest ->
          switch (nearest.type()) {
            case TEXT -> "nearest_name";
            case INTEGER -> "distance";
            default -> "nearest";
          };
      case Flag _ -> "track_test";
      case Total total -> total.measure().name().toLowerCase(Locale.ROOT);
    };
  }

  default boolean nullable() {
    return is(Field.NAME)
        || is(Field.TYPE)
        || is(Field.SCORE)
        || this instanceof Nearest
        || this instanceof Flag;
  }

  default ColumnType type() {
    return switch (this) {
      case Plain plain ->
          switch (plain.field()) {
            case CHROM_START, CHROM_END, MISMATCHES, LENGTH, DISTANCE -> ColumnType.INTEGER;
            case SCORE -> ColumnType.REAL;
            case ATTRIBUTES -> ColumnType.MAP;
            default -> ColumnType.TEXT;
          };
      case Locus _ -> ColumnType.LOCUS;
      case Nearest nearest -> nearest.type();
      case Flag _ -> ColumnType.BOOLEAN;
      case Total _ -> ColumnType.INTEGER;
    };
  }
}
