package org.seqshard.query.sql.run;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;

/**
 * Functions of text for generated code. They count characters, and Calcite's count UTF-16 units.
 */
public final class Texts {
  private Texts() {}

  public static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  public static String left(String text, long count) {
    return text.substring(0, offset(text, count));
  }

  public static String right(String text, long count) {
    return text.substring(offset(text, length(text) - Math.max(0, count)));
  }

  public static String substring(String text, long from, long count) {
    if (count < 0) {
      throw new SeqshardException(
          ErrorCode.BAD_QUERY, "The length of a substring cannot be negative.");
    }
    long skipped = LongMath.saturatedSubtract(from, 1);
    return text.substring(
        offset(text, skipped), offset(text, LongMath.saturatedAdd(skipped, count)));
  }

  public static int position(String sought, String text) {
    int found = text.indexOf(sought);
    return found < 0 ? 0 : text.codePointCount(0, found) + 1;
  }

  public static String splitPart(String text, String separator, long part) {
    Iterable<String> parts =
        separator.isEmpty() ? List.of(text) : Splitter.on(separator).split(text);
    long index = part < 0 ? Iterables.size(parts) + part : part - 1;
    return index < 0 ? "" : Streams.stream(parts).skip(index).findFirst().orElse("");
  }

  /** Takes away all of the given characters, as PostgreSQL does. */
  public static String trim(String text, String characters, boolean leading, boolean trailing) {
    int start = 0;
    int end = text.length();
    while (leading && start < end && characters.indexOf(text.codePointAt(start)) >= 0) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (trailing && start < end && characters.indexOf(text.codePointBefore(end)) >= 0) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  /** A text that sorts as the list does, element by element, or as the map does by its keys. */
  public static String orderOfCollection(Object values) {
    Stream<?> elements =
        values instanceof Map<?, ?> map
            ? new TreeMap<>(map)
                .entrySet().stream().flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
            : ((List<?>) values).stream();
    return elements.map(element -> element + "\0").collect(Collectors.joining());
  }

  /** Where so many characters end, within the text. */
  private static int offset(String text, long characters) {
    int length = length(text);
    int within = Math.clamp(characters, 0, length);
    return length == text.length() ? within : text.offsetByCodePoints(0, within);
  }
}
