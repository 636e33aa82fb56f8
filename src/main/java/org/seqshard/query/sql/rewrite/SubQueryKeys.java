package org.seqshard.query.sql.rewrite;

/**
 * The keys for which a plan works out its correlated subqueries: all that their own tables have, or
 * those that the outer rows ask for. Either may be the fewer, and a plan knows no table's size.
 */
public final class SubQueryKeys {
  private final boolean onlyAsked;
  private boolean tookAll;

  public SubQueryKeys(boolean onlyAsked) {
    this.onlyAsked = onlyAsked;
  }

  boolean onlyAsked() {
    return onlyAsked;
  }

  void noteAllTaken() {
    tookAll = true;
  }

  /** Whether a plan for only the keys that are asked for would differ. */
  public boolean tookAll() {
    return tookAll;
  }
}
