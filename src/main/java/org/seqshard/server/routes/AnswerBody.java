package org.seqshard.server.routes;

import com.google.common.base.Enums;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.Locus;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Strand;
import org.seqshard.common.columns.Column;
import org.seqshard.common.columns.ColumnType;
import org.seqshard.common.columns.Heading;
import org.seqshard.common.columns.Result;
import org.seqshard.common.columns.RowBatch;
import org.seqshard.common.columns.RowSource;

/** Rows as the format json gives them. A number may be in quotes, as browsers have no longs. */
public record AnswerBody(
    @Nullable List<@Nullable Named> columns,
    @Nullable List<@Nullable List<@Nullable Object>> rows) {
  private static final Pattern LOCUS = Pattern.compile("(?s)(.*):(-?\\d{1,18})-(-?\\d{1,18})");

  /** One column. */
  public record Named(@Nullable String name, @Nullable String type) {}

  Result result() {
    if (columns == null || columns.isEmpty() || rows == null) {
      throw bad("The JSON needs the members \"columns\" and \"rows\".");
    }
    List<Heading> headings = columns.stream().map(AnswerBody::heading).toList();
    List<List<@Nullable Object>> whole = new ArrayList<>();
    for (List<@Nullable Object> row : rows) {
      if (row == null || row.size() != headings.size()) {
        throw bad("Each row needs one value for each column.");
      }
      whole.add(row);
    }
    List<Column> values = new ArrayList<>();
    for (Heading heading : headings) {
      int column = values.size();
      values.add(
          new Column.Boxed(whole.stream().map(row -> value(heading, row.get(column))).toArray()));
    }
    return new Result(
        headings,
        RowSource.of(whole.isEmpty() ? List.of() : List.of(new RowBatch(whole.size(), values))));
  }

  private static Heading heading(@Nullable Named column) {
    if (column != null && column.name != null && column.type != null) {
      var type = Enums.getIfPresent(ColumnType.class, column.type.toUpperCase(Locale.ROOT));
      if (type.isPresent()) {
        return new Heading(column.name, type.get());
      }
    }
    throw bad("Each column needs a name, and a type of the format json.");
  }

  private static @Nullable Object value(Heading column, @Nullable Object given) {
    if (given == null) {
      return null;
    }
    Object value =
        switch (column.type()) {
          case INTEGER -> Longs.tryParse(given.toString());
          case REAL -> Doubles.tryParse(given.toString());
          case BOOLEAN -> given instanceof Boolean ? given : null;
          case TEXT -> given instanceof String ? given : null;
          case LOCUS -> given instanceof String text ? locus(text) : null;
          case LIST -> given instanceof List<?> list && areTexts(list) ? given : null;
          case MAP -> given instanceof Map<?, ?> map && areTexts(map.values()) ? given : null;
        };
    if (value == null) {
      throw bad("A value is not of its column's type, " + column.type() + ".");
    }
    return value;
  }

  private static boolean areTexts(Collection<?> values) {
    return values.stream().allMatch(String.class::isInstance);
  }

  /** No format shows a locus's sample or strand. */
  private static @Nullable Locus locus(String text) {
    Matcher parts = LOCUS.matcher(text);
    return parts.matches()
        ? new Locus(
            "",
            parts.group(1),
            Long.parseLong(parts.group(2)) - 1,
            Long.parseLong(parts.group(3)),
            Strand.of("."))
        : null;
  }

  private static SeqshardException bad(String message) {
    return new SeqshardException(ErrorCode.BAD_INPUT, message);
  }
}
