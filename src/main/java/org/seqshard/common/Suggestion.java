package org.seqshard.common;

import java.util.Collection;
import java.util.Iterator;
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
    String best = null;
    int least = Integer.MAX_VALUE;
    for (Iterator<String> names = known.iterator(); names.hasNext(); ) {
      String name = names.next();
      int distance = distance(wanted, comparable(name), least);
      if (distance >= 0 && (best == null || distance < least || name.compareTo(best) < 0)) {
        best = name;
        least = distance;
      }
    }
    return Optional.ofNullable(best);
  }

  /**
   * Negative if it is over the most, which is quick to see. A name that ends with the other, as
   * "chr1" does with "1", beats any that is merely as close.
   */
  private static int distance(String a, String b, int most) {
    int weight = a.endsWith(b) || b.endsWith(a) ? 1 : 4;
    return weight * new LevenshteinDistance(Math.min(COMPARED_CHARS, most / weight)).apply(a, b);
  }

  private static String comparable(String name) {
    return name.substring(0, Math.min(name.length(), COMPARED_CHARS)).toLowerCase(Locale.ROOT);
  }
}
