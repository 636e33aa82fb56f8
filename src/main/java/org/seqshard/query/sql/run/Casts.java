package org.seqshard.query.sql.run;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * The casts that can fail, for generated code. {@code source} is the operand as the query has it,
 * for the error; it is empty for {@code try_cast}, which gives null instead.
 */
public final class Casts {
  private static final int QUOTED = 60;

  private Casts() {}

  public static @Nullable Long toBigint(Object value, String source) {
    return orFail(whole(value), value, source, "a BIGINT");
  }

  public static @Nullable Integer toInteger(Object value, String source) {
    Long whole = whole(value);
    Integer narrow = whole != null && whole == whole.intValue() ? whole.intValue() : null;
    return orFail(narrow, value, source, "an INTEGER");
  }

  public static @Nullable Double toDouble(Object value, String source) {
    String text = value.toString().strip();
    // Java would also read "3d" and "1f".
    boolean suffixed = CharMatcher.anyOf("dDfF").matchesAnyOf(text);
    return orFail(
        suffixed && !text.endsWith("Infinity") ? null : Doubles.tryParse(text),
        value,
        source,
        "a number");
  }

  public static @Nullable Boolean toBoolean(Object value, String source) {
    Boolean truth =
        switch (value.toString().strip().toLowerCase(Locale.ROOT)) {
          case "true" -> true;
          case "false" -> false;
          default -> null;
        };
    return orFail(truth, value, source, "true or false");
  }

  private static @Nullable Long whole(Object value) {
    return switch (value) {
      case String text -> {
        String number = text.strip();
        yield Longs.tryParse(
            number.startsWith("+") && !number.startsWith("+-") ? number.substring(1) : number);
      }
      case Long whole -> whole;
      case Boolean truth -> truth ? 1L : 0L;
      default -> {
        double real = ((Number) value).doubleValue();
        yield Math.abs(real) < 0x1p63 ? (Long) (long) real : null;
      }
    };
  }

  private static <T> @Nullable T orFail(
      @Nullable T cast, Object value, String source, String type) {
    if (cast == null && !source.isEmpty()) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY,
          "%s has the value \"%s\", which is not %s. try_cast gives NULL for such values."
              .formatted(source, Ascii.truncate(value.toString(), QUOTED, "..."), type));
    }
    return cast;
  }
}
