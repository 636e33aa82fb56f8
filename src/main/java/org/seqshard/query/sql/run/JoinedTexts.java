package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.DataContext;
import org.seqshard.common.MemoryBudget;

/**
 * {@code string_agg}, which charges for its result before building it. Calcite's copies all that it
 * has for each row, and its way of removing DISTINCT loses the ORDER BY.
 */
public final class JoinedTexts {
  private final MemoryBudget.Holding holding;

  /** The texts, with the separators between them. */
  private final List<String> parts = new ArrayList<>(1);

  private long chars;

  private JoinedTexts(DataContext root) {
    holding = Context.execution(root).aggregates();
  }

  public static JoinedTexts init(DataContext root) {
    return new JoinedTexts(root);
  }

  public static JoinedTexts add(JoinedTexts group, String text, String separator) {
    if (!group.parts.isEmpty()) {
      group.parts.add(separator);
      group.chars += separator.length();
    }
    group.parts.add(text);
    group.chars += text.length();
    return group;
  }

  public static String result(JoinedTexts group) {
    // The text, and one copy that a function or the answer's writer makes of it.
    group.holding.add(2 * group.chars);
    return String.join("", group.parts);
  }

  /** With DISTINCT. */
  public static final class DistinctTexts {
    private final Set<String> seen = new HashSet<>();
    private final JoinedTexts joined;

    private DistinctTexts(JoinedTexts joined) {
      this.joined = joined;
    }

    public static DistinctTexts init(DataContext root) {
      return new DistinctTexts(new JoinedTexts(root));
    }

    public static DistinctTexts add(DistinctTexts group, String text, String separator) {
      if (group.seen.add(text)) {
        JoinedTexts.add(group.joined, text, separator);
      }
      return group;
    }

    public static String result(DistinctTexts group) {
      return JoinedTexts.result(group.joined);
    }
  }
}
