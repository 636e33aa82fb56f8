package org.seqshard.query.sql.run;

import java.util.Comparator;
import org.apache.calcite.DataContext;
import org.jspecify.annotations.Nullable;
import org.seqshard.common.MemoryBudget;

/** {@code min} and {@code max} of text, which charge for the text that a group keeps. */
public final class ExtremeText {
  private final MemoryBudget.Holding holding;
  private final Comparator<String> order;
  private @Nullable String kept;

  private ExtremeText(DataContext root, Comparator<String> order) {
    this.holding = Context.execution(root).aggregates();
    this.order = order;
  }

  /** Keeps the text that comes first in the order. */
  public abstract static class First {
    public static ExtremeText add(ExtremeText group, String text) {
      if (group.kept == null || group.order.compare(text, group.kept) < 0) {
        group.holding.add(
            ValueSizes.ofOwn(text) - (group.kept == null ? 0 : ValueSizes.ofOwn(group.kept)));
        group.kept = text;
      }
      return group;
    }

    public static @Nullable String result(ExtremeText group) {
      return group.kept;
    }
  }

  /** {@code min}. */
  public static final class LeastText extends First {
    public static ExtremeText init(DataContext root) {
      return new ExtremeText(root, Comparator.naturalOrder());
    }
  }

  /** {@code max}. */
  public static final class GreatestText extends First {
    public static ExtremeText init(DataContext root) {
      return new ExtremeText(root, Comparator.reverseOrder());
    }
  }
}
