package org.seqshard.common;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Finds the known name that a user most likely meant. */
public final class Suggestion {
  /** Edit distance is quadratic, and both names come from users. */
  private static final int COMPARED_CHARS = 100;

  private Suggestion() {}

  /** A sentence to append to an error, with its leading space; empty if no name is known. */
  public static String didYouMean(String typed, Collection<String> known) {
    return nearest(typed, known.stream()).map(name -> " Did you mean \"" + name + "\"?").orElse("");
  }

  public static Optional<String> nearest(String typed, Stream<String> known) {
    String wanted = comparable(typed);
    Comparator<String> byDistance =
        Comparator.comparingInt(name -> distance(wanted, comparable(name)));
    return known.min(byDistance.thenComparing(Comparator.naturalOrder()));
  }

  /**
   * A name that ends with the other, as "chr1" does with "1", beats any that is merely as close.
   */
  private static int distance(String a, String b) {
    int edits = LevenshteinDistance.getDefaultInstance().apply(a, b);
    return a.endsWith(b) || b.endsWith(a) ? edits : 4 * edits;
  }

  private static String comparable(String name) {
    return name.substring(0, Math.min(name.length(), COMPARED_CHARS)).toLowerCase(Locale.ROOT);
  }
}
