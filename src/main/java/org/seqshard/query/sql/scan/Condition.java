package org.seqshard.query.sql.scan;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.seqshard.wire.Field;
import org.seqshard.wire.Filter;

/** A two-valued condition on one row of a scan. Only leaves are negated. */
public sealed interface Condition {

  /** True if there are no parts. */
  record All(List<Condition> parts) implements Condition {
    public static final Condition ALWAYS = new All(List.of());
  }

  /** False if there are no parts. */
  record Any(List<Condition> parts) implements Condition {}

  /** Never of a motif, of a bound or of a nullable field. */
  record Not(Condition leaf) implements Condition {}

  /** The text is one of the values; {@code single} if the query gives just one, with {@code =}. */
  record In(Field field, Operand values, boolean single) implements Condition {
    public boolean namesOneTrack() {
      return field == Field.TRACK && single;
    }
  }

  /** The integer is at most the greatest of the values, or if strict, below it. */
  record AtMost(Field field, Operand values, boolean strict) implements Condition {}

  /** The integer is at least the least of the values, or if strict, above it. */
  record AtLeast(Field field, Operand values, boolean strict) implements Condition {}

  /** The row's sample has the tag. */
  record Tagged(Operand tag) implements Condition {}

  /** The row's sample has the track, be it with no regions. */
  record Holds(Operand track) implements Condition {}

  /** Some region of the track fits the row. */
  record TrackTest(Operand track, FitSpec fit) implements Condition {
    /** Where SQL's predicate has this value. It is null for a sample that lacks the track. */
    public Condition is(@Nullable Boolean value) {
      if (value == null) {
        return new Not(new Holds(track));
      }
      return value ? this : new All(List.of(new Holds(track), new Not(this)));
    }

    Filter.TrackTest bind(Bindings bindings) {
      return Filter.TrackTest.newBuilder()
          .setTrack(track.text(bindings))
          .setFit(fit.bind(bindings))
          .build();
    }
  }

  default boolean everyLeaf(Predicate<Condition> test) {
    return switch (this) {
      case All(var parts) -> everyLeaf(parts, test);
      case Any(var parts) -> everyLeaf(parts, test);
      default -> test.test(this);
    };
  }

  private static boolean everyLeaf(List<Condition> parts, Predicate<Condition> test) {
    for (Condition part : parts) {
      if (!part.everyLeaf(test)) {
        return false;
      }
    }
    return true;
  }

  /** Whether this is a leaf that lists values of the field. */
  default boolean lists(Field field) {
    return this instanceof In in && in.field() == field;
  }

  /** Whether this is a leaf that the row's sample alone decides. */
  default boolean isAboutSample() {
    return this instanceof Not(var leaf)
        ? leaf.isAboutSample()
        : this instanceof Tagged || this instanceof Holds || lists(Field.SAMPLE);
  }
}
