package org.seqshard.query.sql.run;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * {@code string_agg(DISTINCT ...)}, because Calcite's way of removing DISTINCT loses the ORDER BY.
 * Calcite finds the three methods by their names.
 */
public final class DistinctTexts {
  private final Set<String> texts = new LinkedHashSet<>();
  private String separator = "";

  private DistinctTexts() {}

  public static DistinctTexts init() {
    return new DistinctTexts();
  }

  public static DistinctTexts add(DistinctTexts group, String text, String separator) {
    group.texts.add(text);
    group.separator = separator;
    return group;
  }

  public static String result(DistinctTexts group) {
    return String.join(group.separator, group.texts);
  }
}
