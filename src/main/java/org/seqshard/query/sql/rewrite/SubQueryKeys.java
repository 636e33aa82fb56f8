package org.seqshard.query.sql.rewrite;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The keys for which a plan works out its correlated subqueries: all that their own tables have, or
 * those that the outer rows ask for. Either may be the fewer, and a plan knows no table's size.
 */
public final class SubQueryKeys {
  /** All give the same rows, if they give any. */
  public enum Choice {
    /** All keys where that can fail for none, and else those asked for. */
    USUAL,
    ASKED,
    /** May fail for a key that no outer row asks for. */
    ALL
  }

  private final Choice choice;
  private final Set<Choice> others = EnumSet.noneOf(Choice.class);

  public SubQueryKeys(Choice choice) {
    this.choice = choice;
  }

  boolean are(Choice some) {
    return choice == some;
  }

  void noteOther(Choice other) {
    others.add(other);
  }

  /** The choices that would make another plan. */
  public List<Choice> others() {
    return List.copyOf(others);
  }
}
