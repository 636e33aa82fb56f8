package org.seqshard.formats.output;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a value reads in the formats that have only text. */
final class CellText {
  private CellText() {}

  static String of(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Double real -> real(real);
      case List<?> list -> list.stream().map(CellText::of).collect(joining(","));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .sorted(Comparator.comparing(pair -> of(pair.getKey())))
              .map(pair -> escape(of(pair.getKey())) + "=" + escape(of(pair.getValue())))
              .collect(joining(";"));
      default -> value.toString();
    };
  }

  private static String real(double value) {
    boolean everyday = value == 0 || (Math.abs(value) >= 1e-5 && Math.abs(value) < 1e15);
    return everyday
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }

  /** As in GFF3, so that a value cannot pass for a second attribute. */
  private static String escape(String text) {
    return text.replace("%", "%25").replace(";", "%3B").replace("=", "%3D");
  }
}
