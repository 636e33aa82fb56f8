package org.seqshard.query.sql.run;

import com.google.common.base.Throwables;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.linq4j.function.Function1;
import org.apache.calcite.runtime.CalciteException;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/** Rewords what generated code throws, and lets a failure wait as a text in its row. */
public final class Faults {
  private static final Set<ErrorCode> OF_VALUES =
      Set.of(ErrorCode.BAD_QUERY, ErrorCode.UNKNOWN_NAME, ErrorCode.TOO_LARGE);

  private Faults() {}

  /** Generated code works constants out in static fields, so 1 / 0 comes as a linkage error. */
  public static SeqshardException reworded(Throwable thrown) {
    if (thrown instanceof SeqshardException known) {
      return known;
    }
    Throwable cause = Throwables.getRootCause(thrown);
    String detail = Objects.requireNonNullElse(cause.getMessage(), "");
    String problem =
        switch (cause) {
          case ArithmeticException _ when detail.contains("by zero") ->
              "The query divides by zero. NULLIF(divisor, 0) gives NULL instead.";
          case ArithmeticException _ ->
              "A number is too large for its type. CAST it to BIGINT or DOUBLE.";
          // From the second run of such a plan on, only the words of the first failure are left.
          case ExceptionInInitializerError _ -> "A constant cannot be worked out. " + detail;
          case CalciteException _ -> detail;
          case IllegalArgumentException _ when detail.contains("logarithm") -> detail + ".";
          case IllegalStateException _ when detail.contains("SINGLE_VALUE") ->
              RowFunctions.SEVERAL_ROWS;
          default -> null;
        };
    return problem == null
        ? new SeqshardException(ErrorCode.INTERNAL, "The query failed: " + cause, thrown)
        : new SeqshardException(ErrorCode.BAD_QUERY, problem, thrown);
  }

  /** Null if the row's values make the condition fail. */
  public static @Nullable Boolean tried(Function1<Object, @Nullable Object> condition, Object row) {
    try {
      return Objects.equals(condition.apply(row), true);
    } catch (RuntimeException e) {
      var _ = ofValues(e);
      return null;
    }
  }

  /** Null if the value can be worked out. */
  public static @Nullable String failure(Function1<Object, @Nullable Object> value, Object row) {
    try {
      var _ = value.apply(row);
      return null;
    } catch (RuntimeException e) {
      SeqshardException fault = ofValues(e);
      return fault.code().name() + " " + fault.getMessage();
    }
  }

  /** Throws what {@link #failure} has caught. */
  public static boolean raise(String failure) {
    int space = failure.indexOf(' ');
    throw new SeqshardException(
        ErrorCode.valueOf(failure.substring(0, space)), failure.substring(space + 1));
  }

  /** Any other failure is thrown at once, since it might not come again. */
  private static SeqshardException ofValues(RuntimeException thrown) {
    SeqshardException fault = reworded(thrown);
    if (!OF_VALUES.contains(fault.code())) {
      throw thrown;
    }
    return fault;
  }
}
