package org.seqshard.server.admission;

/**
 * The user who sends most of the recent requests, if one does, by Boyer and Moore's vote. What a
 * user holds cannot tell, since refusals keep that small. Not thread-safe.
 */
final class Majority {
  private static final int LONGEST_LEAD = 256;
  private static final int CLEAR_LEAD = 16;

  private String leader = "";
  private int lead;

  void add(String user) {
    leader = lead == 0 ? user : leader;
    lead = Math.min(LONGEST_LEAD, lead + (leader.equals(user) ? 1 : -1));
  }

  boolean isAnotherThan(String user) {
    return lead >= CLEAR_LEAD && !leader.equals(user);
  }
}
