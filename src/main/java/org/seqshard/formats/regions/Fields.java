package org.seqshard.formats.regions;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.seqshard.formats.text.Refusal;

/** Reads the values that the region formats have in common. */
final class Fields {
  static final Set<String> STRANDS = Set.of("+", "-", ".", "*", "?");

  private static final int MOST_DIGITS = 15;

  /** Each piece of a line takes some hundred bytes of heap, however short it is. */
  private static final int MOST_PIECES = 10_000;

  private static final Pattern LOCAL_NUMBER = Pattern.compile("(?U)-?\\d++([.,．，]\\d++)?");

  private Fields() {}

  /** The pieces of a line or a column, which an error calls by this name. */
  static List<String> split(Splitter splitter, String text, String pieces) {
    List<String> found = new ArrayList<>();
    for (String piece : splitter.split(text)) {
      found.add(piece);
      requireFew(found.size(), pieces);
    }
    return found;
  }

  static void requireFew(int count, String pieces) {
    if (count > MOST_PIECES) {
      throw new Refusal(
          "the row has more than the limit of %,d %s.".formatted(MOST_PIECES, pieces));
    }
  }

  static boolean isDigits(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < '0' || text.charAt(i) > '9') {
        return false;
      }
    }
    return !text.isEmpty();
  }

  /** Only plain digits will do, since an exponent may hide rounding. */
  static long position(String column, String text) {
    if (!isDigits(text)) {
      throw new Refusal(
          "%s %s is not a position. Write a whole number in plain digits."
              .formatted(column, Refusal.quote(text)));
    }
    if (text.length() > MOST_DIGITS) {
      throw new Refusal(
          "%s %s is past the limit of 15 digits.".formatted(column, Refusal.quote(text)));
    }
    return Long.parseLong(text);
  }

  /** Lets a negative position through, to be refused beside its contig's length. */
  static long signedPosition(String column, String text) {
    return text.startsWith("-") && isDigits(text.substring(1))
        ? -position(column, text.substring(1))
        : position(column, text);
  }

  /** Null for an empty or dotted column. */
  static @Nullable String optional(String text) {
    return text.isEmpty() || text.equals(".") ? null : text;
  }

  /** Null if the text is not a finite decimal number. */
  static @Nullable Double number(String text) {
    if (text.length() <= MOST_DIGITS && isDigits(text)) {
      return (double) Long.parseLong(text);
    }
    // Java's own syntax would take "3d" and "1f" for numbers.
    boolean endsAsNumber = !text.isEmpty() && text.charAt(text.length() - 1) <= '9';
    Double number = endsAsNumber ? Doubles.tryParse(text) : null;
    // Adding zero turns -0, which would be a group of its own, into 0.
    return number != null && Double.isFinite(number) ? number + 0.0 : null;
  }

  /** The score in a column. Whatever else stands there is kept as an attribute. */
  static @Nullable Double score(String text, String key, Map<String, String> attributes) {
    Double score = number(text);
    if (score == null) {
      if (LOCAL_NUMBER.matcher(text).matches()) {
        throw new Refusal(
            "score %s is ambiguous. Write it in plain digits, with a point for decimals."
                .formatted(Refusal.quote(text)));
      }
      keep(attributes, key, text);
    }
    return score;
  }

  static void keep(Map<String, String> attributes, String key, String text) {
    if (optional(text) != null) {
      attributes.putIfAbsent(key, text);
    }
  }
}
