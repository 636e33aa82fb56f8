package org.seqshard.cluster.catalog;

import java.util.Map;
import java.util.regex.Pattern;
import org.seqshard.common.ErrorCode;
import org.seqshard.common.SeqshardException;
import org.seqshard.common.Suggestion;

/** The names that operators give to nodes, users and pins. */
final class Names {
  /** The leading letter tells a pin from a version number. */
  private static final Pattern VALID = Pattern.compile("[A-Za-z][A-Za-z0-9._@-]{0,63}");

  private Names() {}

  static void requireValid(String kind, String name) {
    if (!VALID.matcher(name).matches()) {
      throw new SeqshardException(
          ErrorCode.BAD_INPUT,
          "A %s's name starts with a letter and has up to 64 letters, digits and . _ @ -"
              .formatted(kind));
    }
  }

  static <T> T known(String kind, String name, Map<String, T> values) {
    T value = values.get(name);
    if (value == null) {
      throw new SeqshardException(
          ErrorCode.UNKNOWN_NAME,
          "There is no %s \"%s\".%s"
              .formatted(kind, name, Suggestion.didYouMean(name, values.keySet())));
    }
    return value;
  }
}
